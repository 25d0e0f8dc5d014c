package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/delivery"
)

// After "setup datagrams", the product's delivery client stands between each device's core and its routes,
// and each server has the product's UDP server. Without it, devices are on TCP alone.
type datagramSettings struct {
	datagrams bool
	rough     bool // the seed gives each device's network its faults
	gateways  bool // relays are
	dozing    bool // in the middle of a long wait
}

// dozeAfter is how much of each end of a long wait has leases. Between them all paths keep a connection,
// since days of asks would be most of a run's events.
const dozeAfter = 3 * time.Minute

// pass lets time go by.
func (w *world) pass(d time.Duration) {
	if !w.datagrams || d < 4*dozeAfter {
		w.env.Elapse(d)
		return
	}
	for _, span := range []time.Duration{dozeAfter, d - 2*dozeAfter} {
		w.env.Elapse(span)
		w.dozing = !w.dozing
		for _, d := range w.devices {
			if d.carrier != nil {
				d.carrier.steer()
			}
		}
	}
	w.env.Elapse(dozeAfter)
}

// tickets is a folder's file of them.
type tickets struct {
	key crypt.Secret
	delivery.Passes
}

func (t *tickets) clone() (twin tickets) {
	twin.key = t.key
	for _, pass := range t.All {
		twin.All = append(twin.All, new(*pass))
	}
	return twin
}

// carrier drives the delivery client of a running device, as package paths does.
type carrier struct {
	*delivery.Client
	d       *device
	lines   []*carried
	sockets map[wire.Path]udpSocket
	timer   int
	due     bool // a step follows at once
	leaving bool
}

// carried is a wanted path, whichever way it goes. Its conn and route only name it.
type carried struct {
	*conn
	open, up, failed bool
}

func (d *device) newCarrier() *carrier {
	h := d.hardware()
	if h.udp.random == nil {
		h.udp.source = d.w.env.Stream("datagrams of " + d.Name)
		if h.udp.random = rand.New(h.udp.source); d.w.rough {
			h.udp.roughen()
			h.udp.off = d.w.gateways && h.udp.random.IntN(2) == 0
		}
	}
	world := &delivery.World{Wall: d.Wall, Rand: h.udp.source, Mono: func() time.Duration {
		if d.asleep {
			return d.counted(d.sleptAt - d.slept)
		}
		return d.mono()
	}}
	return &carrier{Client: delivery.New(world, &d.tickets.Passes, delivery.Network(h.udp.network)), d: d, sockets: map[wire.Path]udpSocket{}}
}

// wanted returns a route for each path that the device wants, whether or not that has a connection.
func (d *device) wanted() (routes []*route) {
	if d.carrier == nil {
		return slices.Clone(d.routes)
	}
	for _, l := range d.carrier.lines {
		routes = append(routes, l.route)
	}
	return routes
}

func (c *carrier) line(path wire.Path) *carried {
	if i := slices.IndexFunc(c.lines, func(l *carried) bool { return l.path == path }); i >= 0 {
		return c.lines[i]
	}
	return &carried{conn: &conn{device: c.d, path: path, route: c.d.w.newRoute(path)}}
}

func (c *carrier) follow(out *core.Output) {
	if key := c.d.Core.Replica.TicketKey(); key != c.d.tickets.key {
		c.d.tickets.key = key
		c.tell(c.Forget)
	}
	if out.Moved {
		lines := make([]*carried, len(out.Want))
		for i, path := range out.Want {
			lines[i] = c.line(path)
		}
		c.lines = lines
		c.steer()
	}
}

func (c *carrier) steer() {
	var wants []delivery.Want
	for _, l := range c.lines {
		want := delivery.Want{Path: l.path}
		if c.d.w.dozing || c.d.Core.Scheduler.Holds(l.path) {
			want.Use = delivery.Hold
		}
		wants = append(wants, want)
	}
	c.tell(func() { c.Want(c.withGateways(wants)) })
}

// tell gives the delivery client an event. What follows from it waits until the core's step, if one is under way, is over.
func (c *carrier) tell(event func()) {
	event()
	if !c.due {
		c.due = true
		c.stepIn(0)
	}
}

func (c *carrier) stepIn(delay time.Duration) {
	c.timer++
	timer := c.timer
	c.d.afterCounted(delay, func() bool { return c.timer == timer && c.d.carrier == c }, func() {
		if c.due = false; !c.d.asleep {
			c.step()
		}
	})
}

func (c *carrier) step() {
	actions, wake := c.Flush()
	c.stepIn(wake)
	for _, a := range actions {
		c.act(a)
	}
}

// finish gives a leaving device's deposits their time, as the library does. Its core does no more meanwhile.
func (c *carrier) finish() {
	if c == nil {
		return
	}
	c.leaving, c.d.flushing = true, true
	c.d.timer++
	c.d.w.pass(0)
	for end := c.d.w.env.Now + 2*time.Second; c.Delivering() && c.d.w.env.Now < end; {
		c.d.w.pass(10 * time.Millisecond)
	}
}

// end sends what the core has just handed over, which the library would not have kept waiting.
func (c *carrier) end() {
	if c == nil {
		return
	}
	if c.leaving = true; c.due {
		c.step()
	}
	c.d.carrier = nil
}

func (c *carrier) networkChanged() {
	clear(c.sockets)
	c.tell(func() { c.NetworkChanged(delivery.Network(c.d.hardware().udp.network)) })
}

func (c *carrier) act(a delivery.Action) {
	d := c.d
	switch conn := d.connected(a.Path); {
	case a.Verb == delivery.Transmit:
		c.transmit(c.line(a.Path).route, a.Datagram)
	case a.Verb == delivery.Connect || a.Verb == delivery.Hangup:
		var paths []wire.Path
		for _, r := range d.routes {
			if r.path != a.Path {
				paths = append(paths, r.path)
			}
		}
		if a.Verb == delivery.Connect {
			paths = append(paths, a.Path)
		}
		d.want(paths)
	case a.Verb == delivery.Write && conn != nil:
		conn.write(a.Message)
	case a.Verb == delivery.Break:
		d.drop(a.Path)
	case a.Verb >= delivery.Opening && !c.leaving:
		d.input(func(k *core.Core) { c.report(k, a) })
	}
}

// report tells the core what the library's driver does.
func (c *carrier) report(k *core.Core, a delivery.Action) {
	switch l := c.line(a.Path); a.Verb {
	case delivery.Opening:
		l.open = true
		opening(k, a.Path, a.Trip)
		k.Scheduler.Leased(a.Path, a.Leased)
	case delivery.Up:
		if c.has(a.Path.Role, func(l *carried) bool { return l.failed }) {
			c.d.mayEndOutage(a.Path)
		}
		l.up, l.failed = true, false
		welcomed(k, a.Path, a.Message.(*wire.Welcome))
	case delivery.Down:
		c.d.w.env.Logf("%s takes %s to be down", c.d.Name, l.conn)
		l.open, l.up, l.failed = false, false, true
		k.Scheduler.Down(a.Path)
	case delivery.Receive:
		l.receive(k, a.Message)
	case delivery.Moved:
		k.Scheduler.Leased(a.Path, a.Leased)
	case delivery.Missed:
		c.d.w.env.Logf("%s may have missed something on %s", c.d.Name, l.conn)
		c.d.w.env.Stats["gaps in leases"]++
		k.Scheduler.Missed(a.Path)
	case delivery.Deafened:
		k.Scheduler.Deafened(a.Path)
	}
}

func (c *carrier) has(role wire.Role, test func(*carried) bool) bool {
	return slices.ContainsFunc(c.lines, func(l *carried) bool { return l.path.Role == role && test(l) })
}
