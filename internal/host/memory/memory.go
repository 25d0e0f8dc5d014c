// Package memory has the process let go of secrets that it no longer refers to.
package memory

import (
	"runtime"
	"runtime/debug"
	"time"
)

// Release frees all that is unused, and hands it back to the system. Under the runtime's setting clobberfree, that also overwrites it.
func Release() {
	collect()
	// Go's signing packages cache each key, and drop it in a cleanup that runs some time after a collection.
	time.AfterFunc(100*time.Millisecond, collect)
}

func collect() {
	runtime.GC() // A pooled buffer, such as an encoder's, outlasts one collection.
	debug.FreeOSMemory()
}

// WipeStack overwrites what earlier calls have left on this goroutine's stack, which no collection does.
// Call it before them too, or the stack may move as it grows, and leave a copy behind.
//
//go:noinline
func WipeStack() {
	var room [96 << 10]byte
	wipe(room[:])
}

//go:noinline
func wipe(b []byte) { clear(b) }
