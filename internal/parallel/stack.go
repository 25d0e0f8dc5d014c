package parallel

// GrowStack gives a goroutine that has just begun a stack of 16 KiB, while there is little to copy.
// Go would otherwise double it several times from deep inside the work, and adjust every frame each time.
func GrowStack() { frame(0) }

//go:noinline
func frame(i int) byte {
	var bytes [10 << 10]byte
	return bytes[i]
}
