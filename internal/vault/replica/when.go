package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
)

// The owner names times by this device's clock, and an edit is stamped by its author's.

// MadeAt returns when an edit was made, by this device's clock, as well as that is known.
func (r *Replica) MadeAt(o records.Origin) int64 {
	// The author's clock may have been wrong by another amount then, but no edit arrives before it is made.
	_, stored := r.checkpoints.ArrivalOf(o)
	return min(r.peers.StampedAt(o), stored)
}

// MadeBy returns how late an edit may have been made. If that is after MadeAt, one of two readings of a clock
// was wrong, and nothing tells which.
func (r *Replica) MadeBy(o records.Origin) int64 {
	latest := r.peers.StampedAt(o)
	for _, s := range r.state.Slips {
		if o.Time >= s.From || s.Until <= latest {
			continue
		}
		if pos, _ := r.checkpoints.ArrivalOf(o); pos > s.Pos && r.trust.Roster().Folder(r.trust.Self())[o.Author] {
			latest = s.Until
		}
	}
	return latest
}

// A slip is a step back of this device's clock. Its own edits get both their times from that clock,
// so nothing else shows that those may be too early.
type slip struct {
	_ struct{} `cbor:",toarray"`
	// Pos and From are the position and the clock's reading before the step.
	Pos  uint64
	From int64
	// Until is the first reading that was no longer behind From, or zero.
	Until int64
	// Skews are the known ones before the step, for as long as Until is zero.
	Skews map[format.DeviceID]int64
}

const maxSlips = 16

// noteSlips compares the clock with its last reading.
func (r *Replica) noteSlips(last int64) {
	for i, s := range r.state.Slips {
		if s.Until == 0 && r.local.Wall >= s.From {
			r.state.Slips[i].Until, r.state.Slips[i].Skews = r.local.Wall, nil
			// The clock was wrong either before the step or since, and a skew that it measured then has that error in it.
			for id, p := range r.state.Peers {
				if before, measured := s.Skews[id]; isNearer(before, p.Skew) {
					p.Skew, p.Measured = before, measured
				}
			}
		}
	}
	if r.behind(last) > 0 {
		// One during which nothing was stored must not push out one that matters.
		slips := slices.DeleteFunc(r.state.Slips, func(s slip) bool { return s.Until != 0 && s.Pos == r.state.Pos })
		slips = append(slips, slip{Pos: r.state.Pos, From: last, Skews: r.knownSkews()})
		r.state.Slips = slips[max(len(slips)-maxSlips, 0):]
	}
}

func isNearer(skew, than int64) bool { return max(skew, -skew) < max(than, -than) }

// knownSkews has an entry for each device whose clock has been measured, also if that was right.
func (r *Replica) knownSkews() map[format.DeviceID]int64 {
	skews := map[format.DeviceID]int64{}
	for id, p := range r.state.Peers {
		if p.Measured || p.Skew != 0 {
			skews[id] = p.KnownSkew().Milliseconds()
		}
	}
	return skews
}

// behind returns how far the clock is behind a time, or zero if that is too little to report.
func (r *Replica) behind(then int64) time.Duration {
	if lag := time.UnixMilli(then).Sub(time.UnixMilli(r.local.Wall)); lag > peers.SkewLimit {
		return lag
	}
	return 0
}
