package checker

import (
	"cmp"
	"fmt"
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
	cutOff     []CutOff
	stranded   []Stranded
	forks      map[string]int
	named      map[record.Node][]naming
	stride     time.Duration
	steps      []step

	toPeer                                    [record.Attachment + 1]samples
	toSynced, pathBack, pairing, dueToSaved   samples
	wakeInRun, wakeAtSettling, pathSurelyBack samples
	relayBack, mailboxBack                    samples
	networkBack, removalToPeer                samples
	returns                                   []comeback

	editsDue, editsMetered, failedEdits, undelivered, rejections            int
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
		stride: stride, steps: make([]step, (w.end+stride-1)/stride)}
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
	if server.IsServer() {
		t.named[server] = append(t.named[server], n)
	}
}

func (t *tally) add(o *tally) {
	t.violations = append(t.violations, o.violations...)
	t.gaps = append(t.gaps, o.gaps...)
	t.cutOff = append(t.cutOff, o.cutOff...)
	t.stranded = append(t.stranded, o.stranded...)
	for k, n := range o.judged {
		t.judged[k] += n
	}
	for k, n := range o.forks {
		t.forks[k] += n
	}
	for k, n := range o.named {
		t.named[k] = append(t.named[k], n...)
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
	t.relayBack.add(o.relayBack)
	t.networkBack.add(o.networkBack)
	t.removalToPeer.add(o.removalToPeer)
	t.mailboxBack.add(o.mailboxBack)
	t.returns = append(t.returns, o.returns...)
	t.pairing.add(o.pairing)
	t.dueToSaved.add(o.dueToSaved)
	t.editsDue += o.editsDue
	t.editsMetered += o.editsMetered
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

func earliest(a, b Violation) int {
	return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Device, b.Device), cmp.Compare(a.What, b.What))
}
