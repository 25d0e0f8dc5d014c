// Package memory has the process let go of secrets that it no longer refers to.
package memory

import (
	"runtime"
	"runtime/debug"
)

// Release frees all that is unused, and hands it back to the system. Under the runtime's setting clobberfree, that also overwrites it.
func Release() {
	runtime.GC() // A pooled buffer, such as an encoder's, outlasts one collection.
	debug.FreeOSMemory()
}
