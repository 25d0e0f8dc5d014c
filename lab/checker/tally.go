package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// maxSteps bounds the length of the timeline.
const maxSteps = 600

// rejected is how a liar is named by a log entry, as opposed to a finding.
const rejected = "rejected"

// tally collects the results of the vaults that one goroutine judges.
type tally struct {
	violations []Violation
	judged     map[string]int
	gaps       []string
	forks      map[string]int
	named      map[record.Node][]naming
	audiences  map[batch]audience
	stride     time.Duration
	steps      []step

	toPeer                                    [record.Attachment + 1]samples
	toSynced, pathBack, pairing, dueToSaved   samples
	wakeInRun, wakeAtSettling, pathSurelyBack samples
	returns                                   []comeback

	editsDue, failedEdits, undelivered, rejections                          int
	bytes, emptyPeriods, emptyPeriodBytes, catchUpPeriodBytes, fetchedBytes int
	// Milliseconds in which pairs were both online, and in which they also had a path.
	together, connected int64
}

// naming is a finding or a log entry that names a server.
type naming struct {
	how    string
	device record.Node
	at     time.Duration
	count  int // of rejections
	// doubtful marks a rejection that may be of a removed device's data, which any server passes on.
	doubtful bool
}

type step struct {
	edits, online int
	took          []time.Duration
}

func newTally(w *world) *tally {
	stride := (w.end/maxSteps + time.Second).Truncate(time.Second)
	return &tally{judged: map[string]int{}, forks: map[string]int{}, named: map[record.Node][]naming{},
		audiences: map[batch]audience{}, stride: stride, steps: make([]step, (w.end+stride-1)/stride)}
}

func (t *tally) step(at time.Duration) *step {
	return &t.steps[min(int(max(at, 0)/t.stride), len(t.steps)-1)]
}

func (t *tally) violate(key string, n *node, at time.Duration, what string, args ...any) {
	v := Violation{Key: key, Vault: -1, Device: -1, AtS: max(at, 0).Seconds(), What: fmt.Sprintf(what, args...)}
	if n != nil && n.id.IsDevice() {
		v.Vault, v.Device = n.vault, n.id.Index()
	}
	t.violations = append(t.violations, v)
}

func (t *tally) name(server record.Node, n naming) {
	if server.IsServer() || server == record.Nobody && n.how == rejected {
		t.named[server] = append(t.named[server], n)
	}
}

func (t *tally) add(o *tally) {
	t.violations = append(t.violations, o.violations...)
	t.gaps = append(t.gaps, o.gaps...)
	for k, n := range o.judged {
		t.judged[k] += n
	}
	for k, n := range o.forks {
		t.forks[k] += n
	}
	for k, n := range o.named {
		t.named[k] = append(t.named[k], n...)
	}
	for k, a := range o.audiences {
		t.audiences[k] = audience{t.audiences[k].all + a.all, t.audiences[k].steady + a.steady}
	}
	for i, s := range o.steps {
		t.steps[i] = step{t.steps[i].edits + s.edits, t.steps[i].online + s.online, append(t.steps[i].took, s.took...)}
	}
	for i := range t.toPeer {
		t.toPeer[i].add(o.toPeer[i])
	}
	t.toSynced.add(o.toSynced)
	t.wakeInRun.add(o.wakeInRun)
	t.wakeAtSettling.add(o.wakeAtSettling)
	t.pathBack.add(o.pathBack)
	t.pathSurelyBack.add(o.pathSurelyBack)
	t.returns = append(t.returns, o.returns...)
	t.pairing.add(o.pairing)
	t.dueToSaved.add(o.dueToSaved)
	t.editsDue += o.editsDue
	t.failedEdits += o.failedEdits
	t.undelivered += o.undelivered
	t.rejections += o.rejections
	t.bytes += o.bytes
	t.emptyPeriods += o.emptyPeriods
	t.emptyPeriodBytes += o.emptyPeriodBytes
	t.catchUpPeriodBytes += o.catchUpPeriodBytes
	t.fetchedBytes += o.fetchedBytes
	t.together += o.together
	t.connected += o.connected
}

type samples struct {
	took                    []time.Duration
	unfinished, interrupted int
}

// wait records a wait from from to done. One that was overtaken by until, or by
// the end of the run, is still a sample: it counts for as long as it had lasted.
func (s *samples) wait(from, done, until, end time.Duration) time.Duration {
	switch {
	case done <= min(until, end):
	case until < end:
		s.interrupted++
	default:
		s.unfinished++
	}
	took := max(min(done, until, end)-from, 0)
	s.took = append(s.took, took)
	return took
}

func (s *samples) add(o samples) {
	*s = samples{append(s.took, o.took...), s.unfinished + o.unfinished, s.interrupted + o.interrupted}
}

func (s *samples) latency() Latency {
	l := Latency{N: len(s.took), Unfinished: s.unfinished, Interrupted: s.interrupted}
	if l.N == 0 {
		return l
	}
	slices.Sort(s.took)
	l.P50, l.P90, l.P99, l.Max = s.rank(0.5), s.rank(0.9), s.rank(0.99), s.rank(1)
	for _, share := range []float64{0.01, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.85, 0.9, 0.93, 0.95, 0.97,
		0.98, 0.99, 0.995, 0.998, 0.999, 0.9995, 0.9999, 1} {
		l.Curve = append(l.Curve, Point{share, s.rank(share)})
	}
	return l
}

// rank is the nearest-rank percentile of sorted samples, in milliseconds.
func (s *samples) rank(share float64) float64 {
	i := int(math.Ceil(share*float64(len(s.took))-1e-9)) - 1
	return float64(s.took[max(i, 0)].Microseconds()) / 1000
}

func earliest(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Device, b.Device), cmp.Compare(a.What, b.What))
}
