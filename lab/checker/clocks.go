package checker

import (
	"time"

	"keystead.example/keystead/lab/record"
)

// This file bounds what the lab did to wall clocks.

// jumped is how far every clock was advanced from from to to, inclusive.
func (w *world) jumped(from, to time.Duration) (by time.Duration) {
	for _, jump := range between(w.jumps, from, to) {
		by += jump.body
	}
	return by
}

// skew is the most by which the lab had set a node's clock behind, and ahead, by t.
func (n *node) skew(t time.Duration) (behind, ahead time.Duration) {
	for _, f := range n.faults {
		if f.kind == record.SkewClock && f.from <= t {
			behind, ahead = behind-min(f.by, 0), ahead+max(f.by, 0)
		}
	}
	return behind, ahead
}

// drift is the most by which skews can have moved a node's clock, either way, by t.
func (n *node) drift(t time.Duration) time.Duration {
	behind, ahead := n.skew(t)
	return behind + ahead
}

// heardAt is the earliest run time at which m can have had recent word that is age old by its clock at t.
func (v *vault) heardAt(m *member, age, t time.Duration) time.Duration {
	heard := t - age - clockSlack - v.Tolerance
	for _, f := range m.faults {
		if f.kind != record.SkewClock || f.from > t {
			continue
		}
		// A clock set back makes what came before look younger. A skew may undo an earlier one.
		_, ahead := m.skew(f.from - 1)
		if earlier := heard + min(f.by, 0) - ahead; earlier < f.from && t-earlier <= v.Fresh {
			heard = earlier
		}
	}
	for _, jump := range between(v.jumps, heard, t-lag) {
		if jump.body > age+m.drift(t) { // what came before it is older than that
			heard = jump.at - clockSlack - v.Tolerance
		}
	}
	return heard
}
