package replica

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// The layers above may ask these of the packages below. They are not handed those, or they could change them.

// HashAt returns the hash of an author's tip or stored revision with a number, or zero.
func (r *Replica) HashAt(author format.DeviceID, seq uint64) format.Hash {
	return r.local.Graph.HashAt(author, seq)
}

// Since returns how long ago a time of day was, and is never negative.
func (r *Replica) Since(wall int64) time.Duration { return r.local.Since(wall) }
