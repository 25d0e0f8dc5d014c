package records

import (
	"math"

	"keystead.example/keystead/internal/proto/format"
)

// Some held edits copy no revision, and are only inferred from a checkpoint. Their originals have numbers that no chain
// reaches. A real one will not do, since a copy is left out once a checkpoint has seen its original.

// SomeEditOf is the original of one that a device is said to have made.
func SomeEditOf(author format.DeviceID) format.Ref {
	return format.Ref{Author: author, Seq: math.MaxInt64}
}

// UntoldBy is the original of one that shows in a device's checkpoint, which does not tell who made it.
func UntoldBy(author format.DeviceID) format.Ref {
	return format.Ref{Author: author, Seq: math.MaxInt64 - 1}
}

func (c *Change) untold() bool { return !c.Applied() && c.src.original == UntoldBy(c.writer()) }
