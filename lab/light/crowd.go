package light

import (
	"container/heap"
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/lab/workload"
)

// Crowd is the light devices of one process. One lock guards them all, since the limit on open files calls for more processes than there are cores.
type Crowd struct {
	*Fleet
	network Network
	keys    []ed25519.PrivateKey
	ctx     context.Context // of Run
	start   time.Time
	sooner  chan struct{} // the first of the timers has changed

	mu      sync.Mutex
	random  *rand.Rand
	world   delivery.World
	minters []*datagram.Responder // by server
	vaults  map[int]*vault
	timers  timers // of every device
	edits   []workload.LightEdit
	ports   ports
	tally   Tally

	unchecked []receipts // by server
	far       delayLine
}

// vault is what the devices of one share.
type vault struct {
	secret  [32]byte
	devices []*device
	places  []place
	// The indexes of those places, by rank.
	relays, mailboxes []int
	standing          bool
	// sent is the edits that have been put on their way to the other devices.
	sent holdings
}

// place is a vault's channel on one server.
type place struct {
	wire.Path
	server int // or ideal
	trip   time.Duration
	slots  []slotTruth // on a mailbox, by device
}

// NewCrowd prepares the vaults whose number is index modulo of, and opens their sockets.
func NewCrowd(f *Fleet, network Network, index, of int) (*Crowd, error) {
	var seed [32]byte
	datagram.Fill(crand.Reader, seed[:])
	source := rand.NewChaCha8(seed)
	c := &Crowd{
		Fleet: f, network: network, keys: f.slotKeys(), sooner: make(chan struct{}, 1), random: rand.New(source),
		vaults: map[int]*vault{}, ports: newPorts(network, index, of), tally: Tally{Counts: map[Count]int{}},
		unchecked: make([]receipts, len(f.Servers)), far: delayLine{sooner: make(chan struct{}, 1)},
	}
	c.world = delivery.World{Wall: time.Now, Mono: c.now, Rand: source}
	for i := range f.Servers {
		c.minters = append(c.minters, datagram.NewResponder(source))
		c.minters[i].SetKeys(f.ticketKeys(i), datagram.DayOf(time.Now()))
	}
	for n := index; n < f.Light.All(); n += of {
		if err := c.addVault(f.Light.Number(n)); err != nil {
			return nil, errors.Join(err, c.ports.close())
		}
	}
	for e := range f.LightEdits() {
		if c.vaults[e.Vault] != nil {
			c.edits = append(c.edits, e)
		}
	}
	return c, nil
}

func (c *Crowd) addVault(n int) error {
	plans := c.LightVault(n)
	v := &vault{secret: c.secret(n), sent: make(holdings, len(plans)), standing: workload.IsStanding(n)}
	for rank, server := range c.rank(v.secret) {
		p := place{Path: wire.Path{Role: wire.Relay, Channel: channel(v.secret, rank)}, server: server, trip: c.Distance.Least + c.upTo(max(c.Distance.Most-c.Distance.Least, 0))}
		if server != ideal {
			p.Server = c.List[server]
		}
		for i := 0; server >= c.Relays && i < len(plans); i++ {
			p.Role, p.slots = wire.Mailbox, append(p.slots, slotTruth{counter: firstStatement(plans, i).counter})
		}
		if p.Role == wire.Relay {
			v.relays = append(v.relays, rank)
		} else {
			v.mailboxes = append(v.mailboxes, rank)
		}
		v.places = append(v.places, p)
	}
	for i := range plans {
		d := newDevice(c, v, plans, i)
		v.sent.take(d.held)
		if v.devices = append(v.devices, d); d.neverComes() {
			continue
		}
		d.makePaths()
		if err := c.ports.assign(d); err != nil {
			return err
		}
		if !c.NoTickets || v.standing {
			d.mintTickets()
		}
	}
	c.vaults[n] = v
	return nil
}

func (c *Crowd) now() time.Duration { return time.Since(c.start) }

func (c *Crowd) count(what Count) { c.tally.Counts[what]++ }

func (c *Crowd) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d) + 1))
}

// Tally returns what has happened so far.
func (c *Crowd) Tally() *Tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := new(Tally)
	t.Add(&c.tally)
	return t
}

// LeastWarmUp spreads the standing devices over the time from one ask of their leases to the next, so that the asks come evenly.
func LeastWarmUp(l workload.Light) time.Duration {
	if l.StandingVaults == 0 {
		return 0
	}
	return tuning.AwayGap * 10 / 9
}

// Run plays the devices until ctx ends. Those that are online at the start come vault by vault, from warmUp before it.
// Afterwards they stand still until Close.
func (c *Crowd) Run(ctx context.Context, start time.Time, warmUp time.Duration) {
	c.mu.Lock()
	c.ctx, c.start = ctx, start
	for _, v := range c.vaults {
		at := c.upTo(warmUp*9/10) - warmUp
		for _, d := range v.devices {
			if !d.neverComes() {
				d.planFirstArrival(at)
				heap.Push(&c.timers, d)
			}
		}
	}
	c.mu.Unlock()
	c.ports.serve(c)
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { c.far.run(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		if wait := c.runNext(); wait <= 0 {
			runtime.Gosched() // As in a real device, answers that wait to be read go before the timers that would take them for lost.
		} else {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-c.sooner:
			case <-ctx.Done():
			}
		}
	}
	c.noteUnfinished()
}

// runNext does the first thing that is due, or else returns how long that will be.
func (c *Crowd) runNext() (wait time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	due := now + time.Hour
	if len(c.timers) > 0 {
		due = min(due, c.timers[0].wakeAt)
	}
	edit := len(c.edits) > 0 && c.edits[0].Due < due
	if edit {
		due = c.edits[0].Due
	}
	if due > now {
		return due - now
	}
	if due >= 0 {
		c.tally.Late.Add(now - due)
	}
	if edit {
		c.edit(c.edits[0])
		c.edits = c.edits[1:]
	} else {
		c.timers[0].step()
	}
	return 0
}

// edit goes to a device that is online, if there is one.
func (c *Crowd) edit(e workload.LightEdit) {
	devices := c.vaults[e.Vault].devices
	first := c.random.IntN(len(devices))
	d := devices[first]
	for i := 1; i < len(devices) && d.visit == nil; i++ {
		d = devices[(first+i)%len(devices)]
	}
	if !d.neverComes() {
		d.edit(e.Bytes)
		d.step()
	}
}

func (c *Crowd) noteUnfinished() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range c.timers {
		if d.visit != nil && d.missed != nil {
			c.count(Behind)
			d.endWait()
		}
		if d.visit != nil && d.storing {
			c.count(Unstored)
			d.noteStored()
		}
		for d.visit != nil && len(d.ahead) > 0 {
			d.endPhase(d.ahead[0])
		}
	}
}

// Close ends the connections, and completes the Tally.
func (c *Crowd) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range c.timers {
		if d.visit != nil {
			d.endVisit()
		}
	}
	c.checkSignatures()
	c.far.flush()
	return c.ports.close()
}

// wake has a device step at a time, in place of any other.
func (c *Crowd) wake(d *device, at time.Duration) {
	if at < c.timers[0].wakeAt && len(c.sooner) == 0 {
		c.sooner <- struct{}{}
	}
	d.wakeAt = at
	heap.Fix(&c.timers, d.timerIndex)
}

// timers is a heap of devices, by when they next step.
type timers []*device

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].wakeAt < t[j].wakeAt }
func (t timers) Pop() any           { panic("a device keeps its timer") }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].timerIndex, t[j].timerIndex = i, j
}

func (t *timers) Push(d any) {
	d.(*device).timerIndex = len(*t)
	*t = append(*t, d.(*device))
}
