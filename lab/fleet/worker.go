package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/seed"
)

var workerRole = child.Role{Name: "devices", Run: runWorker}

// assignment is a worker's first message. Its second is the start time.
type assignment struct {
	Share     Share
	Index, Of int // it has the share's devices whose vault is Index modulo Of
}

// bulletin is what a worker tells its supervisor, every second and at the end.
type bulletin struct {
	Ready                            bool // it has seeded, and waits for the start time; said once
	Seeded, Edits, Unmade, Inspected int
	Late                             gauge.Histogram
	Work                             *work        // nil until the run has settled
	Light                            *light.Tally // all that a process of light devices tells
}

// worker is a process that holds many devices.
type worker struct {
	*placement
	share    *Share
	number   int
	list     []byte // the server list
	serverAt map[string]record.Node
	local    map[int]*device
	history  history
	log      *recorder
	abort    context.CancelCauseFunc
	meter    meter

	seededCount, edits, unmade, inspected atomic.Int64
	sizes                                 atomic.Pointer[record.Sizes] // the largest so far

	tally sync.Mutex
	late  gauge.Histogram
	full  bool // it has run out of descriptors or ports
}

func runWorker(parent *child.Pipe) error {
	var job assignment
	if err := parent.Receive(&job); err != nil {
		return err
	}
	p, err := newPlacement(job.Share.Workload, job.Share.Layout)
	if err != nil {
		return err
	}
	w := &worker{
		placement: p, share: &job.Share, number: job.Index, list: p.serverList(),
		serverAt: map[string]record.Node{}, local: map[int]*device{},
	}
	for i, at := range p.servers {
		w.serverAt[p.addr(at)] = record.ServerNode(i)
	}
	var mine []int
	for i, at := range p.devices {
		if at.machine == job.Share.Index && p.workerOf(i, job.Of) == job.Index {
			mine = append(mine, i)
		}
	}
	go func() {
		for w.tell(parent, false) == nil {
			time.Sleep(time.Second)
		}
	}()
	if w.history, err = readHistory(w.share); err != nil {
		return err
	}
	if !w.share.Resume {
		if err := w.seed(mine); err != nil {
			return err
		}
	}
	if err := errors.Join(w.tell(parent, true), parent.Receive(&w.share.Start)); err != nil {
		return err
	}
	if err := w.run(mine); err != nil {
		return err
	}
	return w.tell(parent, false)
}

// workerOf keeps a vault's devices on one machine together, so that it is seeded once.
func (p *placement) workerOf(device, workers int) int {
	const scatter = 2654435761 // a machine's vaults may all be a multiple of workers apart
	return int(uint32(p.Devices[device].Vault)*scatter>>8) % workers
}

func (w *worker) tell(parent *child.Pipe, ready bool) error {
	w.tally.Lock()
	b := bulletin{ready, int(w.seededCount.Load()), int(w.edits.Load()), int(w.unmade.Load()), int(w.inspected.Load()), maps.Clone(w.late), w.meter.total.Load(), nil}
	w.tally.Unlock()
	return parent.Send(b)
}

// parallel runs f on each item with a few more goroutines than processors, since some wait for the disk.
func parallel[T any](items []T, f func(T) error) error {
	return gauge.Each(context.Background(), len(items), runtime.GOMAXPROCS(0)+1, func(i int) error { return f(items[i]) })
}

func (w *worker) seed(mine []int) error {
	vaults := slices.Compact(each(slices.DeleteFunc(slices.Clone(mine), func(i int) bool { return i >= w.Seeded }),
		func(i int) int { return w.Devices[i].Vault }))
	// The same on every machine, and long enough ago that no peer's word is fresh.
	at := cmp.Or(w.share.Start, time.Now()).Add(-time.Hour)
	return parallel(vaults, func(v int) error {
		var dirs, names []string
		for _, i := range w.Vaults[v].Devices[:w.Vaults[v].Seeded] {
			dir := ""
			if w.devices[i].machine == w.share.Index {
				dir = w.share.deviceDisk(i).vault()
				defer w.seededCount.Add(1)
			}
			dirs, names = append(dirs, dir), append(names, deviceName(i))
		}
		return seed.Vault(w.Secret("vault", v), at, dirs, names, passphrase, w.list, w.entries(v))
	})
}

func (w *worker) entries(vault int) iter.Seq[keystead.Entry] {
	return func(yield func(keystead.Entry) bool) {
		source := rand.NewChaCha8(w.Secret("entries", vault))
		for i, c := range w.Contents(vault) {
			entry := keystead.Entry{Path: recordPath(i), Fields: w.fields(source, "", c.Bytes, false)}
			if c.Attached {
				entry.Files = []keystead.File{{Name: "scan", Data: randomBytes(source, c.Attachment)}}
			}
			if !yield(entry) {
				return
			}
		}
	}
}

func (w *worker) run(mine []int) error {
	out, err := record.Create(w.share.Records(), w.share.Index)
	if err != nil {
		return err
	}
	w.log = &recorder{out: out, clock: newClock(w.share.Start), eager: !w.alone(), brief: w.brief}
	for _, i := range mine {
		if w.local[i], err = w.newDevice(i); err != nil {
			return err
		}
	}
	devices := each(mine, func(i int) *device { return w.local[i] })
	ctx, abort := context.WithCancelCause(context.Background())
	defer abort(nil)
	w.abort = abort
	go w.log.keepFlushing(ctx)
	w.live(ctx, devices)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	_ = parallel(devices, func(d *device) error { // what goes wrong there is recorded
		d.inspect(ctx)
		w.inspected.Add(1)
		return nil
	})
	return w.log.close()
}

// live runs the devices from the warm-up until the run has settled.
func (w *worker) live(ctx context.Context, devices []*device) {
	active, stop := context.WithDeadline(ctx, w.log.start.Add(w.End()))
	defer stop()
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { w.watch(active, devices) })
	all.Go(func() { w.countWork(active) })
	if w.share.Profile {
		all.Go(func() { w.fail(w.profile(active, w.log.clock, w.share.Out, fmt.Sprint(w.number))) })
	}
	// Devices connect over the first two thirds of the warm-up, or at once after a power loss.
	first := max(w.log.now(), -warmUp(w.placement))
	for n, d := range devices {
		at := first + max(0, -first)*2/3*time.Duration(n)/time.Duration(len(devices))
		all.Go(func() { w.fail(d.control(ctx, at)) })
		if len(d.plan.Edits) > 0 {
			all.Go(func() { d.makeEdits(active) })
		}
		if len(d.plan.Removals) > 0 {
			all.Go(func() { d.removeOthers(active) })
		}
		if v := w.Vaults[d.plan.Vault]; len(v.Devices) > v.Seeded {
			all.Go(func() { d.unlockToSettle(active) })
		}
	}
	<-active.Done()
}

// fail ends the run if the lab itself could not do its part.
func (w *worker) fail(err error) {
	if err != nil {
		w.abort(err)
	}
}

// watch samples links and traffic, and how late this process's timers fire.
func (w *worker) watch(ctx context.Context, devices []*device) {
	const beat, beatsPerSweep = 50 * time.Millisecond, 10
	var links record.Links
	for n := 0; ; n++ {
		due := w.log.now() + beat
		if !w.log.wait(ctx, due) {
			return
		}
		now := w.log.now()
		if due >= 0 {
			w.noteLate(now - due)
		}
		done := w.meter.forLab()
		for i := n % beatsPerSweep; i < len(devices); i += beatsPerSweep {
			devices[i].noteLinks(now, &links)
			if due > time.Second && n/beatsPerSweep%2 == 0 { // not before the set-up's bytes are written off
				devices[i].sampleTraffic()
			}
		}
		done()
	}
}

func (w *worker) noteLate(by time.Duration) {
	w.tally.Lock()
	defer w.tally.Unlock()
	w.late.Add(by)
}

func (w *worker) noteSizes(node record.Node, statement, state int) {
	if old := cmp.Or(w.sizes.Load(), &record.Sizes{}); statement > old.Statement || state > old.State {
		sizes := &record.Sizes{Statement: max(statement, old.Statement), State: max(state, old.State)}
		w.sizes.Store(sizes) // losing a race costs only another event
		w.log.add(node, sizes)
	}
}

// noteExhaustion records, once, that a socket could not be had for want of descriptors or ports.
func (w *worker) noteExhaustion(node record.Node, err error) {
	if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
		return
	}
	w.tally.Lock()
	defer w.tally.Unlock()
	if !w.full {
		w.full = true
		w.log.add(node, &record.Exit{Reason: err.Error()})
	}
}

func (l Layout) resolve(at place) (netip.AddrPort, error) {
	addr, err := net.ResolveUDPAddr("udp4", l.addr(at))
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("host %d: %w", at.machine, err)
	}
	return netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), addr.AddrPort().Port()), nil
}
