package light

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/lab/workload"
)

// home is the one network that a light device knows.
const home delivery.Network = 1

// device drives one delivery client through the device's times online.
type device struct {
	crowd  *Crowd
	vault  *vault
	index  uint8
	plan   workload.LightDevice // Away has only what is still to come
	addr   netip.Addr           // zero unless on loopback
	paths  []path
	doors  []path // to its gateways
	passes delivery.Passes

	held     holdings
	counters []uint32 // of its own latest statement, and of the latest that it has dealt with of each peer
	peers    []peer   // by index, with a place for itself
	unsent   int      // bytes of its own edits that have yet to be pushed
	arrived  bool     // at least once

	*visit                   // nil while it is away
	turnAt     time.Duration // when it next comes or goes
	wakeAt     time.Duration
	timerIndex int
}

// visit is one time online.
type visit struct {
	delivery   *delivery.Client
	budget     paths.Budget
	since      time.Duration // when it was due
	missed     holdings      // what had been sent by then, until it has that
	storing    bool          // it came with an edit, which no mailbox has confirmed
	ahead      []Phase       // those that a return from a storm has yet to end
	clock      clock.Clock   // as a scheduler's: it is never zero, which means no time
	forwarding []*route      // those with datagrams gathered
	dialler
	talk
	depositor
}

// path is one device's use of a place.
type path struct {
	*place
	device *device
	socket int
	slot
	standing
}

// standing is what a path forgets at the end of a visit.
type standing struct {
	route *route // while the delivery client wants a connection
	choice
	open, welcomed, leased, failing bool
	rtt                             time.Duration
	greets                          bool          // it has yet to be greeted
	hushedUntil                     time.Duration // until then another device calls the absent peers here
	box
}

func newDevice(c *Crowd, v *vault, plans []workload.LightDevice, index int) *device {
	first := firstStatement(plans, index)
	d := &device{crowd: c, vault: v, index: uint8(index), plan: plans[index], held: first.held, counters: slices.Repeat([]uint32{seededCounter}, len(plans))}
	d.counters[index] = first.counter
	return d
}

// neverComes reports whether a device sleeps through the whole run. It then needs no paths.
func (d *device) neverComes() bool {
	return !d.arrived && len(d.plan.Away) > 0 && d.plan.Away[0] == workload.Span{Until: workload.Never}
}

func (d *device) makePaths() {
	d.paths, d.peers = make([]path, len(d.vault.places)), make([]peer, len(d.held))
	for i := range d.paths {
		d.paths[i] = path{place: &d.vault.places[i], device: d}
	}
	d.makeDoors()
}

// mintTickets gives a device those that its last handshakes, an hour ago, would have brought.
func (d *device) mintTickets() {
	const trip, renewIn = 50 * time.Millisecond, 20 * 24 * time.Hour
	c, then := d.crowd, time.Now().Add(-time.Hour)
	for _, p := range d.vault.places {
		if p.server == ideal {
			continue
		}
		sealed := datagram.Pass{Device: c.random.Uint64(), Channel: p.Channel, Born: datagram.DayOf(then)}
		datagram.Fill(c.world.Rand, sealed.Secret[:])
		pass := &delivery.Pass{Trip: cmp.Or(p.trip, trip), RenewAt: then.Add(renewIn).Unix(), Network: home, UsedAt: then.Unix(), TestedAt: then.Unix()}
		if d.plan.NoUDP {
			pass.Doubt = delivery.NonePass
		}
		if sealed.Origin = datagram.NetworkOf(c.network.Source); d.addr.IsValid() {
			sealed.Origin = datagram.NetworkOf(d.addr)
		}
		sealed.SentTo(sealed.Origin, then)
		d.sentThrough(&sealed, pass, then)
		pass.Ticket = datagram.Ticket{Sealed: [datagram.TicketSize]byte(c.minters[p.server].Seal(&sealed)), Secret: sealed.Secret, Stamp: uint64(then.UnixMilli())}
		d.passes.Put(p.Path, pass)
	}
}

func (d *device) planFirstArrival(at time.Duration) {
	if away := d.plan.Away; len(away) > 0 && away[0].From == 0 {
		at, d.plan.Away = away[0].Until, away[1:]
	}
	d.planArrival(at)
	d.wakeAt = d.turnAt
}

// planArrival leaves a sleeper asleep when the run settles, since all would wake in one instant.
func (d *device) planArrival(at time.Duration) {
	if d.turnAt = at; at >= d.crowd.Duration.D() {
		d.turnAt = workload.Never
	}
}

func (d *device) arrive(now time.Duration) {
	c := d.crowd
	fromStorm := c.Storm != nil && !d.arrived && !d.vault.standing
	if c.count(Arrivals); !d.arrived {
		if d.vault.standing {
			c.count(Standing)
		}
		if c.count(Devices); d.plan.NoUDP {
			c.count(WithoutUDP)
		}
		if d.arrived = true; d.plan.Brings > 0 {
			d.edit(d.plan.Brings)
		}
	}
	d.visit = &visit{delivery: delivery.New(&c.world, &d.passes, home), since: d.turnAt, storing: fromStorm && d.plan.Brings > 0}
	d.clock.Now = now + epoch
	if d.held.lacks(d.vault.sent) > 0 {
		d.missed = slices.Clone(d.vault.sent)
	}
	if d.turnAt = workload.Never; len(d.plan.Away) > 0 {
		d.turnAt = d.plan.Away[0].From
	}
	if d.beginRound(); fromStorm {
		d.beginPhases()
		d.endCut()
	} else if d.vault.standing {
		d.settle()
	}
}

func (d *device) leave() {
	d.delivery.Leave()
	d.flush()
	d.endVisit()
	d.planArrival(d.plan.Away[0].Until)
	d.plan.Away = d.plan.Away[1:]
}

// endVisit counts a wait that has not ended as lasting until now.
func (d *device) endVisit() {
	if d.missed != nil {
		d.endWait()
	}
	for i := range d.paths {
		d.paths[i].hangUp()
		d.paths[i].standing = standing{}
	}
	for i := range d.doors {
		d.doors[i].hangUp()
	}
	d.visit = nil
}

// take follows the arrival of edits.
func (d *device) take(edits holdings) {
	if d.held.lacks(edits) == 0 {
		return
	}
	d.noteNews(edits)
	if d.held.take(edits); d.missed != nil && d.held.lacks(d.missed) == 0 {
		d.endWait()
	}
}

func (d *device) endWait() {
	d.missed = nil
	d.endPhase(Current)
	took := d.crowd.now() - d.since
	if d.crowd.tally.ToCurrent.Add(took); d.plan.NoUDP {
		d.crowd.tally.ToCurrentNoUDP.Add(took)
	}
}

func (d *device) noteStored() {
	if d.storing {
		d.storing = false
		d.endPhase(Stored)
		d.crowd.tally.ToStored.Add(d.crowd.now() - d.since)
	}
}

// epoch keeps a visit's clock above zero during the warm-up.
const epoch = 24 * time.Hour

// step does all that is due. It follows every event.
func (d *device) step() {
	now := d.crowd.now()
	if d.turnAt <= now && d.visit == nil {
		d.arrive(now)
	} else if d.turnAt <= now {
		d.leave()
	}
	wakeAt := d.turnAt
	for again := d.visit != nil; again; {
		d.clock.Now, d.clock.WakeAt, d.clock.Again = now+epoch, now+epoch+time.Hour, false
		d.speak()
		d.tendBoxes()
		d.choosePaths()
		wake, news := d.flush()
		again, wakeAt = news || d.clock.Again, min(d.turnAt, d.clock.WakeAt-epoch, now+wake)
	}
	d.crowd.wake(d, wakeAt)
}

// due reports whether a deadline is set and has come, and otherwise has the device step then.
func (d *device) due(at time.Duration) bool {
	if at > d.clock.Now {
		d.clock.WakeAt = min(d.clock.WakeAt, at)
	}
	return d.clock.Passed(at)
}

// passed is due for a deadline that is then cleared.
func (d *device) passed(at *time.Duration) bool {
	due := d.due(*at)
	if due {
		*at = 0
	}
	return due
}

// flush does what the delivery client asks, and reports whether it had news.
func (d *device) flush() (wake time.Duration, news bool) {
	actions, wake := d.delivery.Flush()
	for i := range actions {
		a := &actions[i]
		p := d.pathOf(&a.Path)
		switch news = news || a.Verb >= delivery.Opening; a.Verb {
		case delivery.Transmit:
			d.crowd.count(Datagrams)
			d.crowd.ports.send(p, a.Datagram)
		case delivery.Connect:
			p.connect()
		case delivery.Hangup:
			p.hangUp()
		case delivery.Write:
			p.route.write(a.Message)
		case delivery.Break:
			p.route.drop()
		default:
			d.hear(p, a)
		}
	}
	d.sendForwards()
	return wake, news
}

// hear takes what the delivery client would tell a scheduler.
func (d *device) hear(p *path, a *delivery.Action) {
	switch a.Verb {
	case delivery.Opening:
		d.opening(p, a.Trip, a.Leased)
	case delivery.Moved:
		if p.leased = a.Leased; !p.leased && p.held {
			p.greets = true
		}
	case delivery.Up:
		d.noteWelcome(p)
		d.up(p)
	case delivery.Down:
		d.down(p)
	case delivery.Missed:
		p.greets = p.greets || !p.standby || d.clock.Within(d.changedAt, tuning.CallLagging)
		p.mustRead = true
		d.clock.Sooner(&p.readAt, 0)
	case delivery.Deafened:
		p.greets = true
	case delivery.Receive:
		d.receive(p, a.Message)
	}
}

func (d *device) receive(p *path, m wire.Message) {
	switch m := m.(type) {
	case *wire.Packet:
		d.takePacket(p, m)
	case *wire.Changed:
		d.takeNotice(p, m.Position)
	case *wire.CheckedIn:
		d.takeAnswer(p, m)
	case *wire.Range:
		d.takeRange(p, m)
	case *wire.Refusal:
		d.takeRefusal(p, m)
	}
}

func (d *device) pathOf(wanted *wire.Path) *path {
	for _, paths := range [][]path{d.paths, d.doors} {
		for i := range paths {
			if paths[i].Channel == wanted.Channel {
				return &paths[i]
			}
		}
	}
	panic("the delivery client names a path that it was not given")
}

func (d *device) anyPath(role wire.Role, pass func(*path) bool) bool {
	for i := range d.paths {
		if p := &d.paths[i]; p.Role == role && pass(p) {
			return true
		}
	}
	return false
}
