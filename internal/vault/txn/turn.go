package txn

// Turn is how long work touches a device that goes on taking input. It runs f between two of the device's steps,
// and makes durable what f has changed. If it returns false, the work has been overtaken or the device closed, and must stop.
type Turn func(f func()) bool

// AtOnce is the Turn of work that is part of a step.
func AtOnce(f func()) bool {
	f()
	return true
}

// What one turn may read or write. Writing that much takes a few milliseconds.
const turnBytes, turnItems = 512 << 10, 256

// Portions divides some stored items into what one turn may handle.
func Portions[T any](items []T, size func(T) int) (portions [][]T) {
	for len(items) > 0 {
		n := 0
		for total := 0; n < min(len(items), turnItems) && total < turnBytes; n++ {
			total += size(items[n])
		}
		portions, items = append(portions, items[:n]), items[n:]
	}
	return portions
}
