package replica

import (
	"time"

	"keystead.example/keystead/internal/records"
)

// The owner names times by this device's clock, and an edit is stamped by its author's.

// knownSkew returns how far a peer's clock is ahead, if that is more than a slow link could explain.
func (p *Peer) knownSkew() time.Duration {
	if skew := time.Duration(min(max(p.Skew, -1<<42), 1<<42)) * time.Millisecond; skew.Abs() > skewLimit {
		return skew
	}
	return 0
}

// StampedAt returns an edit's own time, by this device's clock. If that is after MadeAt, either its author's clock
// was fast or this device's was slow when it arrived, and nothing tells which.
func (r *Replica) StampedAt(o records.Origin) int64 {
	if p := r.peer(o.Author); p != nil {
		return o.Time - p.knownSkew().Milliseconds()
	}
	return o.Time
}

// MadeAt returns when an edit was made, by this device's clock, as well as that is known.
func (r *Replica) MadeAt(o records.Origin) int64 {
	made := r.StampedAt(o)
	// The author's clock may have been wrong by another amount then, but no edit arrives before it is made.
	if n := r.graph.Get(o.Rev); n != nil {
		return min(made, n.Stored)
	}
	for _, k := range r.checkpoints {
		for _, a := range k.Arrivals {
			if a.Ref.Author == o.Author && (a.Ref.Hash == o.Rev || a.Ref.Seq > o.Seq) {
				made = min(made, a.Stored)
			}
		}
	}
	return made
}
