package fleet

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/signature"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

// The kinds of work, as report.Work describes them. Times are in nanoseconds.
const (
	processTime = iota
	labTime
	stepsTaken
	emptySteps
	commitsMade
	messagesSent
	envelopesSealed
	envelopesOpened
	signaturesMade
	signaturesChecked
	kindsOfWork
)

// work is what some devices have done, by kind.
type work [kindsOfWork]int64

func (w *work) add(other work, times int64) {
	for kind, n := range other {
		w[kind] += times * n
	}
}

// meter counts the work of one process.
type meter struct {
	counts [kindsOfWork]atomic.Int64
	total  atomic.Pointer[work] // once the run has settled
}

func (m *meter) stepped(step labhook.Commit, wrote bool, sent int) {
	m.counts[stepsTaken].Add(1)
	if wrote {
		m.counts[commitsMade].Add(1)
	} else if sent == 0 {
		m.counts[emptySteps].Add(1)
	}
	m.counts[messagesSent].Add(int64(sent))
	m.counts[envelopesSealed].Add(int64(step.Sealed))
	m.counts[envelopesOpened].Add(int64(step.Opened))
}

// forLab charges the caller's processor time to the lab, until it calls done.
func (m *meter) forLab() (done func()) {
	runtime.LockOSThread()
	before := threadTime()
	return func() {
		m.counts[labTime].Add(int64(threadTime() - before))
		runtime.UnlockOSThread()
	}
}

func (m *meter) read() (w work) {
	for kind := range w {
		w[kind] = m.counts[kind].Load()
	}
	made, checked := signature.Counts()
	w[signaturesMade], w[signaturesChecked] = int64(made), int64(checked)
	if usage := measureProcess(os.Getpid()); usage != nil {
		w[processTime] = int64(usage.CPU)
	}
	return w
}

// workFrom returns when the counting of work, and the devices' profile, begin.
func workFrom(w *workload.Workload) (from time.Duration) {
	if w.Storm != nil {
		from = w.Storm.Begins()
	}
	for _, e := range w.Events {
		if back := e.At.D() + e.For.D(); e.Do == workload.Offline && e.Target == workload.Devices && e.Fraction == 1 && back < w.Duration.D() {
			from = max(from, back)
		}
	}
	return from
}

// countWork returns once ctx ends, which is when the run has settled.
func (w *worker) countWork(ctx context.Context) {
	w.log.wait(ctx, workFrom(w.Workload))
	before := w.meter.read()
	<-ctx.Done()
	total := w.meter.read()
	total.add(before, -1)
	w.meter.total.Store(&total)
}

// serverTime adds up the servers' processor time since a moment. One that is restarted begins again at zero.
func serverTime(files []*record.File, from time.Duration) (sum time.Duration) {
	last := map[record.Node]time.Duration{}
	for _, file := range files {
		for _, e := range file.Events {
			if usage, ok := e.Body.(*record.Usage); ok && e.Node.IsServer() && usage.CPU > 0 {
				if e.At > from {
					sum += max(0, usage.CPU-last[e.Node])
				}
				last[e.Node] = usage.CPU
			}
		}
	}
	return sum
}

// serverUses gives each server's use of its machine.
func (r recorded) serverUses(servers []workload.Server) []report.ServerUse {
	uses, last := make([]report.ServerUse, len(servers)), make([]record.Event, len(servers))
	for i, s := range servers {
		uses[i] = report.ServerUse{Role: s.Role, Liar: len(s.Lies) > 0}
	}
	for _, file := range r.files {
		for _, e := range file.Events {
			usage, ok := e.Body.(*record.Usage)
			if !ok || !e.Node.IsServer() || e.Node.Index() >= len(servers) {
				continue
			}
			use, before := &uses[e.Node.Index()], &last[e.Node.Index()]
			use.PeakRSSBytes, use.PeakConnections = max(use.PeakRSSBytes, usage.RSS), max(use.PeakConnections, usage.Connections)
			if earlier, ok := before.Body.(*record.Usage); ok && e.At > 0 {
				spent := max(usage.CPU-earlier.CPU, 0).Seconds()
				use.CPUSeconds, use.PeakCores = use.CPUSeconds+spent, max(use.PeakCores, spent/max(e.At-before.At, time.Second).Seconds())
			}
			*before = e
		}
	}
	return uses
}

func (r recorded) work(devices int) report.Work {
	var sum work
	for _, m := range r.shares {
		sum.add(m.Load.Work, 1)
	}
	from := workFrom(r.shares[0].Workload)
	share := func(n int64) float64 { return float64(n) / float64(max(devices, 1)) }
	ms := func(ns int64) float64 { return share(ns) / float64(time.Millisecond) }
	servers := ms(int64(serverTime(r.files, from)))
	if l := judgeLight(r.shares); l != nil {
		servers *= float64(devices) / float64(devices+l.Counts[light.Devices])
	}
	return report.Work{
		FromS:    from.Seconds(),
		DeviceMS: ms(sum[processTime] - sum[labTime]), ServerMS: servers, LabMS: ms(sum[labTime]),
		Steps: share(sum[stepsTaken]), EmptySteps: share(sum[emptySteps]), Commits: share(sum[commitsMade]), Sent: share(sum[messagesSent]),
		Sealed: share(sum[envelopesSealed]), Opened: share(sum[envelopesOpened]),
		Signed: share(sum[signaturesMade]), Checked: share(sum[signaturesChecked]),
	}
}
