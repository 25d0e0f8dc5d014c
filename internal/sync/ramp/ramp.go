// Package ramp decides when a device that returns from an outage opens each of its paths.
//
// When an outage ends every device returns at once, and whatever one does that nobody waits for delays another's edits.
// So paths open one at a time, best first, each when the others have done their work. And in a crowd, a device that has
// met its peers on a relay needs no mailbox: it rests, and opens the remaining paths together when others have had their turn.
//
// A ramp has no clock, and dials nothing itself.
package ramp

import (
	"slices"
	"time"
)

const (
	// step is the longest that one path holds up the next. While answers are prompt, one that takes quickStep is probably dead.
	step, quickStep = 3 * time.Second, 600 * time.Millisecond
	// In a crowd the first relay is judged from when it opens, but not before peers can have redialled, nor much later.
	earliestJudged, latestJudged = time.Second, 4 * time.Second
	// A letter then takes half a wait for an answer to cross it, within these bounds.
	shortestHop, longestHop = 1500 * time.Millisecond, 2500 * time.Millisecond
	// A rest ends between shortestRest and longestRest after the outage, depending on the vault. The relays may begin to
	// lie at any moment, so it must leave the mailboxes time to keep the promise of 30 seconds.
	shortestRest, longestRest = 12 * time.Second, 22 * time.Second
	// A cheap path waits only for cheapAfter, by when most peers have met.
	cheapAfter = 5 * time.Second
)

// Ramp is one device's return. All times are on a clock that never goes back, and is above zero. The zero Ramp is over.
type Ramp struct {
	began      time.Duration
	openedAt   time.Duration // when a path last had its turn
	judgedFrom time.Duration
	restUntil  time.Duration
	rested     bool
}

// Path is one that the device wants.
type Path struct {
	Relay bool
	// Cheap says that it will open by datagram. That costs its server no handshake, so it takes no rest.
	Cheap bool
	// Waits says that it is closed, and that its turn has not come.
	Waits bool
	// Working says that it has had its turn, and has neither answered nor failed.
	Working bool
}

// Facts is what the device knows when it asks.
type Facts struct {
	Now time.Duration
	// Patience is how long a peer's answer may take.
	Patience time.Duration
	// Slow says that answers take long, and Crowded that this is not for distance alone.
	Slow, Crowded bool
	// Pressed says that the owner waits, or that a peer is to be served by mailbox.
	Pressed bool
	// Fetching says that a transfer is under way.
	Fetching  bool
	Mustering bool
	// Relayed says that a relay has a connection, and Met that a peer has spoken by a live path, though that may have closed since.
	Relayed, Met bool
	// Missing says that a peer has not spoken since the outage.
	Missing bool
	// Unheard says that one has yet to show that it has heard this device.
	Unheard bool
	// Behind says that a peer has shown something that this device lacks.
	Behind bool
}

// Begin starts a ramp. Vaults' turns should be spread evenly.
func Begin(now time.Duration, turn uint8) Ramp {
	return Ramp{began: now, openedAt: now, judgedFrom: now + latestJudged, restUntil: now + shortestRest + (longestRest-shortestRest)*time.Duration(turn)/256}
}

// Over reports whether every path may be open.
func (r *Ramp) Over() bool { return r.began == 0 }

// Open clears Waits for the paths whose turn has come. They are in order, best first.
func (r *Ramp) Open(paths []Path, f Facts) {
	if f.Relayed {
		r.judgedFrom = min(r.judgedFrom, max(f.Now, r.began+earliestJudged))
	}
	rests := r.rests(f)
	r.rested = r.rested || rests
	all := r.rested && !rests
	relays := r.doubtsFirstRelay(f)
	for i, p := range paths {
		if p.Waits && (all || relays && p.Relay || rests && p.Cheap && f.Now >= r.began+cheapAfter) {
			paths[i].Waits, paths[i].Working = false, true
		}
	}
	next := slices.IndexFunc(paths, func(p Path) bool { return p.Waits })
	first := !slices.ContainsFunc(paths[:max(next, 0)], func(p Path) bool { return p.Relay })
	idle := (first || !f.Relayed || !f.Mustering || !f.Crowded) && !f.Fetching && !slices.ContainsFunc(paths, func(p Path) bool { return p.Working })
	switch {
	case next < 0:
		*r = Ramp{}
	case !rests && (idle || f.Now >= r.stepAt(f)):
		paths[next].Waits, r.openedAt = false, f.Now
	}
}

// afterHops returns when so many letters could have crossed the first relay, one after another.
func (r *Ramp) afterHops(n int, f Facts) time.Duration {
	return r.judgedFrom + time.Duration(n)*min(max(f.Patience/2, shortestHop), longestHop)
}

// stepAt is when the next path opens, whatever the others have done. In a crowd the relays go first.
func (r *Ramp) stepAt(f Facts) time.Duration {
	if f.Mustering && f.Crowded {
		return max(r.openedAt+step, r.afterHops(2, f))
	}
	if f.Crowded || f.Slow || f.Fetching {
		return r.openedAt + step
	}
	return r.openedAt + quickStep
}

// doubtsFirstRelay reports whether that may be a liar, so that the second should not wait behind the mailboxes.
func (r *Ramp) doubtsFirstRelay(f Facts) bool {
	if !f.Crowded && !r.rested {
		return f.Mustering && f.Relayed && !f.Met
	}
	return !f.Met && f.Now >= r.afterHops(1, f) || (f.Missing || f.Behind) && f.Now >= r.afterHops(2, f) || f.Unheard && f.Now >= r.afterHops(3, f)
}

func (r *Ramp) rests(f Facts) bool {
	needless := f.Relayed && f.Met && (f.Mustering && (f.Crowded || r.rested) || !f.Missing && (f.Slow || r.rested))
	return needless && !f.Pressed && f.Now < r.restUntil && (!f.Behind || f.Now < r.began+shortestRest)
}

// Deadlines returns the times at which to ask again. Some may have passed.
func (r *Ramp) Deadlines(patience time.Duration) []time.Duration {
	if r.Over() {
		return nil
	}
	f := Facts{Patience: patience}
	return []time.Duration{r.openedAt + quickStep, r.openedAt + step, r.afterHops(1, f), r.afterHops(2, f), r.afterHops(3, f), r.began + cheapAfter, r.began + shortestRest, r.restUntil}
}
