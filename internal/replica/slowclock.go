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
	// time and frontier are the statement's. heard is what Heard was until it came.
	time, heard int64
	frontier    []format.Ref
}

// maxLags is how many a device remembers of each peer. It needs them only until its next upkeep.
const maxLags = 16

// noteLag takes in the echo of a peer's latest statement, before that has advanced Heard. A clock that is
// not slow matters only while the peer's keys are new.
func (r *Replica) noteLag(p *Peer, echoTime int64) {
	heard := max(p.Heard, p.Known)
	renewed := heard <= p.Known && r.roster.Predecessor(p.Admission) != nil
	if p.Stated.Time <= 0 || echoTime <= 0 || echoTime > r.wall || p.Stated.Time >= echoTime && !renewed {
		return
	}
	l := lag{millis: echoTime - p.Stated.Time, time: p.Stated.Time, heard: heard, frontier: p.Frontier}
	p.lags = append(p.lags[max(len(p.lags)+1-maxLags, 0):], l)
	r.chores = r.chores || slices.ContainsFunc(r.roster.Of(format.Remove), func(a *format.Revision) bool { return r.dates(l, a) })
}

// dates reports whether a lag was measured between a removal and the first echo of anything that this device said
// after storing it. A clock that was wrong only before, or goes wrong later, must not make a thief's edits apply.
func (r *Replica) dates(l lag, removal *format.Revision) bool {
	return l.heard <= r.acts[removal.Hash].stored && l.time >= removal.Time && history.TopOf(l.frontier, removal.Author) >= removal.Seq
}

// provedAt returns the earliest time, by this device's clock, at which a peer's machine can have signed a removal, if its statements show that.
func (r *Replica) provedAt(p *Peer, removal *format.Revision) (made int64, proved bool) {
	for _, l := range p.lags {
		if r.dates(l, removal) && (!proved || removal.Time+l.millis > made) {
			made, proved = removal.Time+l.millis, true
		}
	}
	return made, proved
}

// madeAt returns a removal's time, put forward by what its signer's clock is proved to be slow.
func (r *Replica) madeAt(removal *format.Revision) int64 {
	if p := r.peer(removal.Author); p != nil {
		if made, proved := r.provedAt(p, removal); proved {
			return max(made, removal.Time)
		}
	}
	return removal.Time
}
