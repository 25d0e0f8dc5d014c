// Package startup tunes Go's memory for a command that lasts milliseconds.
package startup

import (
	"runtime"
	"runtime/debug"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
)

// firstCollection is the GOGC that puts the first collection at 16 MiB of heap, which
// most commands never reach.
const firstCollection = 400

// HeadStart takes work out of the way of a command that lasts only milliseconds.
func HeadStart(args []string) {
	runtime.AddCleanup(new(*int), func(usual int) { debug.SetGCPercent(usual) }, debug.SetGCPercent(firstCollection))
	crypt.BeforeHashing = makeRoom
	// This is a guess, made before the arguments are parsed. A wrong one costs 2 ms of another core.
	if slices.Contains(args, "sync") {
		crypt.Warm()
	}
}
