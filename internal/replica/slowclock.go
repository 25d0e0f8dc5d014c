package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// A removal's time is by its signer's clock. If that is slow, edits that were stored long before would seem late.
// A statement is made after one that it echoes, so an earlier time on it shows how slow the clock is, at least.

// lag is what one statement has shown of its signer's clock.
type lag struct {
	millis int64
	// time and top are the statement's time and its signer's own number in it. heard is what Heard was until it came.
	time, heard int64
	top         uint64
}

// maxLags is how many a device remembers of each peer. It needs them only until its next upkeep.
const maxLags = 16

// noteLag takes in the echo of a peer's latest statement, before that has advanced Heard.
func (r *Replica) noteLag(p *Peer, echoTime int64) {
	if p.Stated.Time <= 0 || p.Stated.Time >= echoTime || echoTime > r.wall {
		return
	}
	l := lag{millis: echoTime - p.Stated.Time, time: p.Stated.Time, heard: max(p.Heard, p.Known), top: history.TopOf(p.Frontier, p.ID)}
	p.lags = append(p.lags[max(len(p.lags)+1-maxLags, 0):], l)
	r.chores = r.chores || slices.ContainsFunc(r.roster.Of(format.Remove), func(a *format.Revision) bool { return a.Author == p.ID && r.dates(l, a) })
}

// dates reports whether a lag was measured between a removal and the first echo of anything that this device said
// after storing it. A clock that was wrong only before, or goes wrong later, must not make a thief's edits apply.
func (r *Replica) dates(l lag, removal *format.Revision) bool {
	return l.top >= removal.Seq && l.time >= removal.Time && l.heard <= r.acts[removal.Hash].stored
}

// madeAt returns the earliest time at which a removal can have been made, by this device's clock.
func (r *Replica) madeAt(removal *format.Revision) int64 {
	made := removal.Time
	if p := r.peer(removal.Author); p != nil {
		for _, l := range p.lags {
			if r.dates(l, removal) {
				made = max(made, removal.Time+l.millis)
			}
		}
	}
	return made
}
