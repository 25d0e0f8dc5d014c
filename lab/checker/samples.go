package checker

import (
	"maps"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// outcome is how a wait ended.
type outcome uint8

const (
	finished outcome = iota
	interrupted
	unfinished
)

type sample struct {
	from, took time.Duration
	outcome
}

// samples are the waits of one kind. Those that spanned a time with no possible path are kept apart.
type samples struct{ usual, pathless []sample }

// newSample is a wait from from to done. One that was overtaken by until, or by
// the end of the run, is still a sample: it counts for as long as it had lasted.
func newSample(from, done, until, end time.Duration) sample {
	s := sample{from: from, took: max(min(done, until, end)-from, 0)}
	switch {
	case done <= min(until, end):
	case until < end:
		s.outcome = interrupted
	default:
		s.outcome = unfinished
	}
	return s
}

func (s *samples) wait(from, done, until, end time.Duration) {
	s.usual = append(s.usual, newSample(from, done, until, end))
}

// waitOn is wait for something that could come only at the possible times. It returns the whole wait.
// The part before the path was lost is a usual sample too, so that a later outage hides no slowness.
func (s *samples) waitOn(possible spans, from, done, until, end time.Duration) time.Duration {
	whole := newSample(from, done, until, end)
	lost := from
	if path, ok := possible.around(from); ok {
		lost = path.to
	}
	// What came while no path seemed possible had one after all, through a liar.
	cameAnyway := whole.outcome == finished && !possible.touches(lost, done)
	if from+whole.took <= lost || cameAnyway {
		s.usual = append(s.usual, whole)
		return whole.took
	}
	if s.pathless = append(s.pathless, whole); lost > from {
		s.wait(from, done, lost, end)
	}
	return whole.took
}

func (s *samples) add(o samples) {
	s.usual, s.pathless = append(s.usual, o.usual...), append(s.pathless, o.pathless...)
}

func (s *samples) latency() Latency { return s.latencyIn(span{always, never}) }

// latencyIn covers the waits that began within a span.
func (s *samples) latencyIn(when span) Latency {
	l := summarize(s.usual, when)
	if apart := summarize(s.pathless, when); apart.N > 0 {
		l.WithoutPath = &apart
	}
	return l
}

func summarize(all []sample, when span) Latency {
	var took []time.Duration
	var outcomes [unfinished + 1]int
	for _, s := range all {
		if when.from <= s.from && s.from < when.to {
			took = append(took, s.took)
			outcomes[s.outcome]++
		}
	}
	l := distribution(took)
	l.Unfinished, l.Interrupted = outcomes[unfinished], outcomes[interrupted]
	return l
}

// distribution gives nearest-rank percentiles. It sorts took.
func distribution(took []time.Duration) Latency {
	if len(took) == 0 {
		return Latency{}
	}
	slices.Sort(took)
	rank := func(share float64) float64 {
		i := int(math.Ceil(share*float64(len(took))-1e-9)) - 1
		return float64(took[max(i, 0)].Microseconds()) / 1000
	}
	l := Latency{N: len(took), P50: rank(0.5), P90: rank(0.9), P99: rank(0.99), Max: rank(1)}
	for _, share := range []float64{0.01, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.85, 0.9, 0.93, 0.95, 0.97,
		0.98, 0.99, 0.995, 0.998, 0.999, 0.9995, 0.9999, 1} {
		l.Curve = append(l.Curve, Point{share, rank(share)})
	}
	return l
}

// phases splits the run wherever every server of a role has gone, or the first is back.
func (w *world) phases(t *tally) (phases []Phase) {
	// Changes this close together are one event, which reached the machines at different moments.
	const together = 5 * time.Second
	var changes []time.Duration
	for _, running := range w.running {
		for _, outage := range running.not().within(0, w.end) {
			changes = append(changes, outage.from, outage.to)
		}
	}
	if len(changes) == 0 {
		return nil
	}
	slices.Sort(changes)
	from := time.Duration(0)
	for _, to := range append(changes, w.end) {
		if to-from >= together {
			phases = append(phases, w.phase(t, span{from, to}))
			from = to
		}
	}
	return phases
}

func (w *world) phase(t *tally, when span) Phase {
	p := Phase{
		FromS: when.from.Seconds(), UntilS: when.to.Seconds(), Down: []string{},
		EditToPeer: t.toPeer[record.Single].latencyIn(when), PathBackToCurrent: t.pathBack.latencyIn(when),
		RelayBackToConnected: t.relayBack.latencyIn(when), MailboxBackToConnected: t.mailboxBack.latencyIn(when),
	}
	for _, role := range slices.Sorted(maps.Keys(w.running)) {
		if _, up := w.running[role].around(when.to - 1); !up {
			p.Down = append(p.Down, role)
		}
	}
	return p
}
