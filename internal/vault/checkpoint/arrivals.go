package checkpoint

import (
	"math"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Arrival says when a revision was stored.
type Arrival struct {
	_      struct{} `cbor:",toarray"`
	Ref    format.Ref
	Pos    uint64
	Stored int64
}

// ArrivalOf returns the position and the time by which an edit had come, or the greatest values if nothing says.
func (cs *Set) ArrivalOf(o records.Origin) (pos uint64, stored int64) {
	if n := cs.local.Graph.Get(o.Rev); n != nil {
		return n.Pos, n.Stored
	}
	pos, stored = math.MaxUint64, math.MaxInt64
	for _, k := range cs.all {
		for _, a := range k.Arrivals {
			if a.Ref.Author == o.Author && (a.Ref.Hash == o.Rev || a.Ref.Seq > o.Seq) {
				pos, stored = min(pos, a.Pos), min(stored, a.Stored)
			}
		}
	}
	return pos, stored
}
