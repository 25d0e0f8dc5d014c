package record

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// ClockWindow is the time from which one comparison of clocks is kept: that with the shortest round trip.
const ClockWindow = 10 * time.Second

// Clocks gives each machine's Offsets. The reference machine has none.
type Clocks map[int]Offsets

// Offsets are the trusted comparisons of one machine's clock, in order of time.
type Offsets []comparison

type comparison struct {
	at time.Duration
	Clock
}

// Align puts every file's times on the reference clock, and says how.
func Align(files []*File) Clocks {
	clocks := Clocks{}
	for _, f := range files {
		for _, e := range f.Events {
			if c, ok := e.Body.(*Clock); ok {
				clocks[f.Machine] = append(clocks[f.Machine], comparison{e.At, *c})
			}
		}
	}
	for machine, all := range clocks {
		clocks[machine] = all.trusted()
	}
	for _, f := range files {
		for i := range f.Events {
			clocks[f.Machine].correctEvent(&f.Events[i])
		}
	}
	return clocks
}

// trusted drops the comparisons that waited in some queue, since a wait one way looks like an offset.
func (o Offsets) trusted() (kept Offsets) {
	slices.SortFunc(o, func(a, b comparison) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	longest := o[0].RoundTrip + o[0].RoundTrip/50 + 2*time.Millisecond
	for _, c := range o {
		crowded := func(k comparison) bool { return (k.at - c.at).Abs() < ClockWindow/2 }
		if c.RoundTrip <= longest && !slices.ContainsFunc(kept, crowded) {
			kept = append(kept, c)
		}
	}
	slices.SortFunc(kept, func(a, b comparison) int { return cmp.Compare(a.at, b.at) })
	return kept
}

// Correct gives the reference clock's reading at the machine's time t. Between two comparisons the drift is taken as even.
func (o Offsets) Correct(t time.Duration) time.Duration {
	next := sort.Search(len(o), func(i int) bool { return o[i].at > t })
	switch {
	case len(o) == 0:
		return t
	case next == 0:
		return t + o[0].Offset
	case next == len(o):
		return t + o[next-1].Offset
	}
	a, b := o[next-1], o[next]
	return t + a.Offset + time.Duration(float64(b.Offset-a.Offset)*float64(t-a.at)/float64(b.at-a.at))
}

func (o Offsets) correctEvent(e *Event) {
	e.At = o.Correct(e.At)
	switch body := e.Body.(type) {
	case *Edit:
		body.Due = o.Correct(body.Due)
	case *Fault:
		if body.Kind == Restore {
			body.By = o.Correct(body.By)
		}
	}
}

// Spread is the furthest that any clock was from the reference.
func (c Clocks) Spread() (spread time.Duration) {
	for _, offsets := range c {
		for _, o := range offsets {
			spread = max(spread, o.Offset.Abs())
		}
	}
	return spread
}

// Tolerance bounds the difference between two corrected clocks, however unevenly a round trip was
// split between its two ways.
func (c Clocks) Tolerance() time.Duration {
	// Machines follow the schedule, and run their devices' wall clocks, uncorrected. The checker
	// allows a second for such things, so a larger spread has to be allowed for here.
	const harmlessSpread, rounding = 500 * time.Millisecond, time.Millisecond
	errs := []time.Duration{0, 0}
	for _, offsets := range c {
		errs = append(errs, slices.MaxFunc(offsets, func(a, b comparison) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) }).RoundTrip/2)
	}
	slices.Sort(errs)
	return errs[len(errs)-1] + errs[len(errs)-2] + rounding + 2*max(0, c.Spread()-harmlessSpread)
}
