package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

var passphrase = []byte("the lab's passphrase")

func deviceName(i int) string { return fmt.Sprint("device-", i) }

// device drives one instance of the real library through its part of the plan.
type device struct {
	*worker
	faultLog faultLog
	plan     *workload.Device
	index    int
	node     record.Node
	net      *network
	past     *past

	attempts   int           // at pairing; for the goroutine that pairs it
	poke       chan struct{} // asks control to look at the wanted state again
	sponsoring atomic.Int32  // pairings for which it must stay online
	shownLinks record.Links  // for the worker's sampler alone
	killed     atomic.Bool   // the record says so, and it has not started since
	logged     atomic.Int64  // bytes of rejections in its log

	// For control alone.
	asleep    bool
	announced bool   // asleep is in this process's record
	stopJoin  func() // non-nil while it is pairing
	joined    chan *session
	paired    bool // it has, or had, a store
	failed    bool // its store would not open

	networkBack bool // and the device is still to be told

	mu       sync.Mutex
	session  *session
	changed  chan struct{}          // closed when session is set
	unsynced map[keystead.Edit]bool // its edits that it has not yet shown as synced
	findings map[string]repeat      // the last recorded of each
	warnings map[string]repeat      // those of silent peers that are not known to be withdrawn
}

// session is one life of a device's program, from opening to crash or close.
type session struct {
	*keystead.Vault
	hooks     *labhook.Hooks
	ctx       context.Context
	cancel    context.CancelFunc
	frontier  []record.Ref // as opened
	connected bool
	queue     atomic.Pointer[<-chan keystead.Event] // for notePublished; nil until the lab watches

	mu    sync.Mutex
	users int // who need it unlocked
}

func (w *worker) newDevice(i int) (*device, error) {
	node := record.DeviceNode(i)
	d := &device{
		worker: w, plan: &w.Devices[i], index: i, node: node, past: w.history.of(node),
		faultLog: faultLog{log: w.log, node: node, disk: w.share.deviceDisk(i)},
		net:      newNetwork(w, i),
		poke:     make(chan struct{}, 1), changed: make(chan struct{}),
		unsynced: map[keystead.Edit]bool{}, findings: map[string]repeat{}, warnings: map[string]repeat{},
	}
	d.killed.Store(w.share.Resume)
	for _, peer := range d.plan.Direct {
		addr, err := w.resolve(w.devices[peer])
		if err != nil {
			return nil, err
		}
		d.net.peers[addr] = record.DeviceNode(peer)
	}
	return d, nil
}

func (d disk) vault() string { return filepath.Join(string(d), "vault") }

// wallClock is the device's idea of the time.
func (d *device) wallClock() time.Time {
	d.net.hold()
	now := time.Now()
	return now.Round(0).Add(d.plan.Offset(now.Sub(d.log.start)))
}

func (d *device) options() keystead.Options {
	o := keystead.Options{
		Dir: d.faultLog.disk.vault(), StateDir: filepath.Join(string(d.faultLog.disk), "state"),
		AlwaysOn: d.plan.AlwaysOn, Now: d.wallClock, Logger: slog.New(deviceLog{device: d}),
		Network: keystead.Network{NoDiscovery: true, NoPunching: true, Dial: d.net.dial, DialUDP: d.net.dialUDP, ListenPacket: d.net.listenPacket},
	}
	for addr := range d.net.peers {
		o.Network.Listen = d.listenAddr(d.devices[d.index])
		o.Network.Peers = append(o.Network.Peers, addr.String())
	}
	return o
}

func (d *device) newSession(ctx context.Context) *session {
	s := &session{}
	s.hooks = &labhook.Hooks{CheapKDF: true, LocalAddrs: labhook.Stationary, NoSync: !d.share.Fsync, OnCommit: d.committed, OnStep: d.meter.stepped, OnOpen: func(c labhook.Commit) {
		s.frontier = refs(c.Frontier)
		d.recallUnsynced(c.Revisions)
	}}
	s.hooks.OnFlag = func() { d.notePublished(s) }
	seen := &arrivals{device: d, notices: map[wire.Path]*notices{}}
	s.hooks.OnReceive, s.hooks.OnSend = seen.received, seen.sent
	s.ctx, s.cancel = context.WithCancel(labhook.With(ctx, s.hooks))
	return s
}

// open starts the device's program from what is on its disk.
func (d *device) open(ctx context.Context) (*session, error) {
	s, at := d.newSession(ctx), d.log.now()
	var err error
	if s.Vault, err = keystead.Open(s.ctx, d.options()); err != nil {
		s.cancel()
		return nil, err
	}
	d.log.addAt(at, d.node, &record.Opened{Key: s.key(), Frontier: s.frontier})
	d.beginWatching(s)
	return s, nil
}

// adopt makes s the running program, or notes that none runs.
func (d *device) adopt(s *session) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.session = s; s != nil {
		d.killed.Store(false)
		d.faultLog.started()
	}
	close(d.changed)
	d.changed = make(chan struct{})
}

// running waits until the device's program runs, and returns nil if ctx ends first.
func (d *device) running(ctx context.Context) *session {
	for {
		d.mu.Lock()
		s, changed := d.session, d.changed
		d.mu.Unlock()
		if s != nil && s.ctx.Err() == nil {
			return s
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// unlock keeps the vault unlocked until the last user has called release.
func (s *session) unlock() (release func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.users == 0 {
		if err := s.Unlock(passphrase); err != nil {
			return func() {}, err
		}
	}
	s.users++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.users--; s.users == 0 {
			s.Lock()
		}
	}, nil
}

// control follows the device's script from time first until the run has settled.
func (d *device) control(ctx context.Context, first time.Duration) error {
	looks := []time.Duration{d.plan.Born, d.End()}
	for _, s := range d.plan.Asleep {
		looks = append(looks, s.From, s.Until)
	}
	defer d.stop(false)
	d.log.wait(ctx, first)
	state := min(d.log.now(), -1) // the planned moment that the device is in
	groups := script(&d.plan.Node, d.past.last, append(looks, 0)...)
	for ; d.share.Resume && len(groups) > 1 && groups[0][0].at < d.log.now(); groups = groups[1:] {
		if err := d.perform(groups[0]); err != nil { // missed while the machine was off
			return err
		}
	}
	if d.share.Resume {
		state = d.log.now()
	}
	for len(groups) > 0 {
		d.reconcile(ctx, state)
		select {
		case <-ctx.Done():
			return nil
		case <-d.poke:
		case s := <-d.joined:
			d.finishJoin(s)
		case <-time.After(groups[0][0].at - d.log.now()):
			if err := d.perform(groups[0]); err != nil {
				return err
			}
			state, groups = groups[0][0].at, groups[1:]
		}
	}
	return nil
}

func (d *device) perform(steps []step) error {
	if at := steps[0].at; at == 0 || at == d.End() {
		d.noteTraffic()
	}
	for _, s := range steps {
		var err error
		switch s.kind {
		case takeCopy:
			if d.plan.Sponsor < 0 || d.paired { // otherwise once it has
				err = d.takeCopy(s.fault)
			}
		case strike:
			if s.fault.Do == workload.Offline {
				d.net.cut(true) // at once, since recording the fault may wait for the disk
			}
			if d.faultLog.struck(s.fault); crashes(s.fault) {
				d.killed.Store(true)
				d.stop(true)
				err = d.faultLog.disk.strike(s.fault)
			}
		case heal:
			d.faultLog.healed(s.fault)
			d.networkBack = s.fault.Told
		case look:
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *device) takeCopy(f workload.Fault) error {
	paused := d.net.thaw.Load() != nil
	return d.faultLog.takeCopy(f, func(frozen bool) { d.net.freeze(frozen || paused) })
}

// reconcile brings the device to the state that the plan gives it at time t.
func (d *device) reconcile(ctx context.Context, t time.Duration) {
	frozen := d.plan.Under(t, workload.Pause)
	d.net.cut(d.plan.Under(t, workload.Offline))
	if d.net.freeze(frozen); frozen || d.failed || d.plan.Down(t) || d.stopJoin != nil || d.plan.Sponsor >= 0 && t < d.plan.Born {
		return
	}
	if d.session == nil {
		s, err := d.open(ctx)
		switch {
		case errors.Is(err, keystead.ErrNoVault) && d.plan.Sponsor >= 0:
			d.startJoin(ctx)
			return
		case err != nil:
			d.failed = true
			d.log.add(d.node, &record.Exit{Reason: "its store would not open: " + err.Error()})
			return
		}
		d.paired = true
		d.adopt(s)
	}
	awake := d.plan.Awake(max(t, 0)) || d.sponsoring.Load() > 0
	s := d.session
	if !awake && s.connected {
		d.noteTraffic()
		s.Disconnect() // first, since its last words belong to the time online
	}
	if awake == d.asleep || !d.announced {
		if d.announced && d.plan.Awake(max(t, 0)) {
			d.log.add(d.node, &record.Overdue{By: d.log.now() - t})
		}
		d.asleep, d.announced = !awake, true
		d.noteTraffic()
		d.log.add(d.node, &record.Presence{Online: awake})
	}
	if awake && !s.connected {
		s.Connect()
	} else if d.networkBack {
		s.NetworkChanged()
	}
	s.connected, d.networkBack = awake, false
}

// stop ends the device's program, if it runs.
func (d *device) stop(crash bool) {
	if d.net.thaw.Load() != nil {
		d.net.cut(true) // it has to thaw to die, and must say nothing more
		d.net.freeze(false)
	}
	if d.stopJoin != nil {
		d.stopJoin()
		d.finishJoin(<-d.joined)
	}
	s := d.session
	if s == nil {
		return
	}
	if !crash {
		d.noteClaims(s)
	}
	s.cancel()
	if crash {
		s.hooks.Crash()
	} else if err := s.Close(); err != nil {
		d.log.add(d.node, &record.Exit{Reason: "its store would not close: " + err.Error()})
	}
	d.adopt(nil)
}

// sampleTraffic records the bytes so far, unless they are few enough to wait for the next.
func (d *device) sampleTraffic() {
	const few = 256
	if d.net.bytes.Load() >= few {
		d.noteTraffic()
	}
}

func (d *device) noteTraffic() { d.log.add(d.node, &record.Traffic{Bytes: int(d.net.bytes.Swap(0))}) }
