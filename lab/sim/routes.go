package sim

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/links"
)

// After parkAfter of failed dials, no more are simulated until one would succeed.
// Days of them would be most of a run's events.
const parkAfter = 20 * time.Second

// route is a server path that a device wants open. It is redialled by the rules of package paths.
type route struct {
	path   wire.Path
	server *server
	conn   *conn

	backoff         paths.Backoff
	attempt         int           // tells the latest planned dial from those that it replaced
	due             time.Duration // of that dial; zero once it has begun
	dialled, failed time.Duration // when the latest dial began, and the first of those that have failed in a row
	failing         bool
	parked, slept   bool
	unwanted        bool
}

func (w *world) newRoute(path wire.Path) *route {
	return &route{path: path, server: w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.entry == path.Server })]}
}

// tell gives an event of a route to the device's delivery client, and reports false if there is none.
func (d *device) tell(r *route, event func(*carrier)) bool {
	c := d.carrier
	if c != nil && r != nil && !r.unwanted {
		c.tell(func() { event(c) })
	}
	return c != nil && r != nil
}

func (r *route) up() bool { return r.conn != nil && r.conn.welcomed }

func (d *device) reaches(s *server) bool { return !d.offline && !d.asleep && !s.down && !d.cut[s] }

func (d *device) want(wanted []wire.Path) {
	var left []*route
	d.routes = slices.DeleteFunc(d.routes, func(r *route) bool {
		if r.unwanted = !slices.Contains(wanted, r.path); r.unwanted && r.conn != nil {
			left = append(left, r)
		}
		return r.unwanted
	})
	for _, r := range left {
		r.conn.close()
	}
	for _, path := range wanted {
		if !slices.ContainsFunc(d.routes, func(r *route) bool { return r.path == path }) {
			r := d.w.newRoute(path)
			d.routes = append(d.routes, r)
			d.dialIn(r, 0)
		}
	}
}

// plan replaces whatever the route was waiting for.
func (d *device) plan(r *route, delay time.Duration, then func()) {
	r.attempt++
	r.due, r.parked = d.w.env.Now+delay, false
	attempt := r.attempt
	d.afterCounted(delay, func() bool { return r.attempt == attempt && !r.unwanted }, then)
}

// dialIn plans the route's next dial.
func (d *device) dialIn(r *route, delay time.Duration) { d.plan(r, delay, func() { d.dial(r) }) }

// redialIn plans a dial that must also wait for its turn. since is when the last began, or the connection ended.
func (d *device) redialIn(r *route, delay, since time.Duration) {
	d.plan(r, delay, func() {
		now := env.Epoch.Add(d.w.env.Now)
		d.dialIn(r, d.hardware().budget.Turn(now, env.Epoch.Add(since), d.w.env.UpTo).Sub(now))
	})
}

// roundTrip is to a server and back, behind whatever is now queued on the link.
func (d *device) roundTrip(s *server) time.Duration {
	h := d.hardware()
	return 3*s.latency + h.up.Trip(d.w.env.Now) + h.down.Trip(d.w.env.Now)
}

// dial takes a round trip for TCP, and goes on to the handshake.
func (d *device) dial(r *route) {
	w, budget := d.w, &d.hardware().budget
	if r.due, r.dialled = 0, w.env.Now; d.carrier != nil {
		d.carrier.Dialling(r.path)
	}
	trip, limit := d.roundTrip(r.server), budget.ConnectWithin(env.Epoch.Add(w.env.Now), &r.backoff)
	w.env.After(min(trip, limit), func() {
		if trip >= limit {
			d.dialFailed(r)
			return
		}
		budget.Answered(env.Epoch.Add(r.dialled+limit), trip)
		var wait time.Duration
		if d.carrier != nil && !r.unwanted && d.reaches(r.server) {
			wait = d.carrier.Reached(r.path, trip)
		}
		if wait == 0 {
			d.handshake(r)
			return
		}
		d.carrier.tell(func() {})
		d.plan(r, wait, func() {
			r.due = 0
			d.handshake(r)
		})
	})
}

// handshake takes another round trip, for TLS, and the processor's time.
func (d *device) handshake(r *route) {
	w, h := d.w, d.hardware()
	trip, spent := d.roundTrip(r.server), w.env.Now-r.dialled
	if spent+trip > paths.LateDial {
		w.env.After(max(paths.LateDial-spent, 0), func() { d.reportDown(r, (*carrier).Late) })
	}
	w.env.After(min(trip, paths.LongestDial-spent), func() {
		if !d.reaches(r.server) {
			d.dialFailed(r)
			return
		}
		h.up.Bytes += links.ConnectionBytes / 2
		h.down.Bytes += links.ConnectionBytes / 2
		w.env.Stats["bytes"] += links.ConnectionBytes
		w.env.Stats["handshakes"]++
		d.processHandshake(r, func() {
			if w.env.Now-r.dialled >= paths.LongestDial || !d.reaches(r.server) {
				d.dialFailed(r)
			} else if !r.unwanted {
				d.connect(r, min(trip, paths.LateDial))
			}
		})
	})
}

func (d *device) reportDown(r *route, how func(*carrier, wire.Path)) {
	if r.unwanted {
		return
	}
	if !d.tell(r, func(c *carrier) { how(c, r.path) }) {
		d.input(func(c *core.Core) { c.Scheduler.Down(r.path) })
	}
	if !r.failing {
		r.failing, r.failed = true, d.w.env.Now
	}
}

func (d *device) dialFailed(r *route) {
	if r.unwanted {
		return
	}
	d.reportDown(r, (*carrier).Closed)
	// A dial that timed out has done its waiting, so the delay counts from its start.
	r.due = r.dialled + d.nextBackoff(r, r.dialled, false)
	if r.parked = !d.reaches(r.server) && d.w.env.Now-r.failed > parkAfter; !r.parked {
		d.redialIn(r, max(r.due-d.w.env.Now, 0), r.dialled)
	}
}

// lost plans the dial that follows the end of a connection.
func (d *device) lost(r *route, dropped bool) {
	if r.conn = nil; r.unwanted {
		return
	}
	if r.backoff.Lasted(d.w.env.Now-r.dialled) && !dropped {
		d.tell(r, (*carrier).Suspect)
	}
	r.failing, r.failed = true, d.w.env.Now
	d.redialIn(r, d.nextBackoff(r, d.w.env.Now, dropped), d.w.env.Now)
}

func (d *device) nextBackoff(r *route, at time.Duration, dropped bool) time.Duration {
	f := paths.Failure{At: env.Epoch.Add(at), Dropped: dropped, Spare: d.otherUp(r.path)}
	return r.backoff.Next(f, d.w.env.UpTo)
}

// otherUp reports whether another path of the same role is up.
func (d *device) otherUp(than wire.Path) bool {
	if d.carrier != nil {
		return d.carrier.has(than.Role, func(l *carried) bool { return l.up && l.path != than })
	}
	return slices.ContainsFunc(d.routes, func(r *route) bool { return r.up() && r.path.Role == than.Role })
}

// unpark goes through the last minutes of the dials that were left out, to find the next.
// It comes no sooner than the route's place in the round of turns of all that are down.
func (d *device) unpark(r *route) {
	due := max(r.due, d.w.env.Now-2*time.Minute)
	for due < d.w.env.Now {
		due += d.nextBackoff(r, due, false)
	}
	down := slices.DeleteFunc(slices.Clone(d.routes), (*route).up)
	gap := min(paths.TurnGap, paths.MaxBackoff/time.Duration(len(down)))
	round := gap * time.Duration(len(down))
	turn := round - (d.w.env.Now-r.dialled%gap+gap*time.Duration(len(down)-slices.Index(down, r)))%round
	r.failed = d.w.env.Now
	d.dialIn(r, max(due-d.w.env.Now, turn))
}

// hurry starts the route's back-off afresh, and brings its next dial forward.
func (d *device) hurry(r *route, within time.Duration) {
	r.backoff, r.failed = paths.Backoff{}, d.w.env.Now
	if delay := d.w.env.UpTo(within); r.parked || r.due > d.w.env.Now+delay {
		d.dialIn(r, delay)
	}
}

// cameUp hurries the other routes if this one ends an outage.
func (d *device) cameUp(r *route) {
	failed := slices.ContainsFunc(d.routes, func(o *route) bool { return o.failing && o.path.Role == r.path.Role })
	if failed {
		d.mayEndOutage(r.path)
	}
	r.failing = false
}

func (d *device) mayEndOutage(first wire.Path) {
	if d.otherUp(first) || !d.hardware().budget.EndsOutage(d.w.env.Time()) {
		return
	}
	for _, o := range d.routes {
		if o.path != first {
			d.hurry(o, paths.AfterOutage)
		}
	}
	if c := d.carrier; c != nil {
		c.tell(c.Suspect)
	}
}

// reroute brings a route in line with whether the device can reach its server.
func (d *device) reroute(r *route) {
	woke := r.slept && !d.asleep
	switch r.slept = d.asleep; {
	case r.conn != nil && !d.reaches(r.server):
		r.conn.sever()
	case woke:
		d.hardware().budget.Renew()
		d.hurry(r, paths.AfterNetworkChange)
	case r.parked && d.reaches(r.server):
		d.unpark(r)
	}
}
