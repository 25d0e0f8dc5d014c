package light

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
	"keystead.example/keystead/internal/sync/ramp"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// dialler stands in for the scheduler's. The choice of ranks and the ramp are the product's own.
type dialler struct {
	ramp                               ramp.Ramp
	hunt                               ramp.Hunt
	cut, returning                     bool // the visit began as an outage ended; one has, and standby has yet to begin
	trustUntil, crowdUntil, searchEnds time.Duration
	retrusted                          [wire.Direct]time.Duration // when an outage last ended, by role
	relaysLost                         time.Duration
	search, reach                      routes.Reach
	asksDeadAt                         time.Duration
	standingBy                         bool

	// The choice stands until chooseAt, or until what it rests on has changed.
	chosen   bool
	chooseAt time.Duration
}

// choice is what a path is wanted for.
type choice struct {
	wanted, held, spare, standby, released bool
	rank                                   int
	since                                  time.Duration // when it was last wanted or unwanted
}

func (p *path) works() bool { return p.welcomed && !p.failing }

// unproved reports whether a usual server has yet to do its job.
func (p *path) unproved() bool {
	return p.wanted && !p.spare && (!p.works() || p.Role == wire.Mailbox && !p.answered)
}

func (d *device) roleWorks(role wire.Role) bool { return d.anyPath(role, (*path).works) }

func (d *device) relayOpen() bool {
	return d.anyPath(wire.Relay, func(p *path) bool { return p.open && !p.leased })
}

func (d *device) relayHoped() bool {
	return d.anyPath(wire.Relay, func(p *path) bool { return p.wanted && !p.failing })
}

// endCut begins a visit as a device stands when it is told that its network is back: it has been trying every rank.
func (d *device) endCut() {
	for i := range d.paths {
		p := &d.paths[i]
		if p.wanted, p.failing, p.since = true, true, d.roundAt; p.server == ideal {
			d.openIdeal(p)
		}
	}
	d.standingBy, d.cut = true, true
	d.beginMuster()
}

func (d *device) opening(p *path, trip time.Duration, leased bool) {
	if !p.wanted {
		return
	}
	d.lose(p)
	p.open, p.leased, p.rtt = true, leased, trip
	if !d.vault.standing || d.clock.Now > d.settledBy {
		d.visitPath(p)
	} else {
		p.answered = true
	}
}

// visitPath asks an open path for news.
func (d *device) visitPath(p *path) {
	p.greets, p.mustRead = true, true
	d.clock.Sooner(&p.readAt, 0)
}

func (d *device) up(p *path) {
	if !p.open {
		return
	}
	welcomed := func(p *path) bool { return p.welcomed }
	if p.failing && !d.anyPath(p.Role, welcomed) && d.clock.Throttle(&d.retrusted[p.Role], 2*tuning.SweepFor) {
		d.noteReturn(p.Role, !d.anyPath(wire.Relay, welcomed) && !d.anyPath(wire.Mailbox, welcomed))
	}
	p.welcomed, p.failing, p.review, d.chosen = true, p.failing && p.Role == wire.Mailbox, true, false
}

// noteReturn trusts the usual servers again after an outage, of one role or a total one.
func (d *device) noteReturn(role wire.Role, total bool) {
	d.endOutage()
	for i := range d.paths {
		if p := &d.paths[i]; total || p.Role == role {
			p.failing, p.released = false, p.released && !total
		}
	}
	if total {
		d.ramp, d.crowdUntil = ramp.Begin(d.clock.Now, d.vault.secret[1]), d.clock.Now+tuning.CrowdFor
		d.hunt, d.returning = ramp.BeginHunt(d.clock.Now), len(d.peers) > 1
	}
	d.trustUntil, d.standingBy = d.clock.Now+tuning.RoundLimit, false
}

func (d *device) down(p *path) {
	if p.request != nil && p.wanted {
		d.crowd.count(Unanswered)
	}
	p.failing = p.wanted
	d.lose(p)
}

// drop gives up on a server, so that another stands in.
func (d *device) drop(p *path) {
	d.delivery.Drop(p.Path)
	p.failing = true
	d.lose(p)
}

// lose forgets all that depended on a path being open.
func (d *device) lose(p *path) {
	p.open, p.welcomed, p.greets, p.rtt, p.hushedUntil, p.box, d.chosen = false, false, false, 0, 0, box{}, false
}

// endTrust tries every rank of a role whose usual servers have not done their job since the outage.
func (d *device) endTrust() {
	var extra time.Duration
	if d.crowded() {
		extra = tuning.CallSilent
	} else if d.slow() || d.crowdUntil > d.clock.Now && d.roleWorks(wire.Relay) && d.roleWorks(wire.Mailbox) {
		extra = tuning.RoundLimit
	}
	if !d.due(d.trustUntil) || !d.due(d.trustUntil+extra) {
		return
	}
	depth := func(role wire.Role) uint8 {
		if d.anyPath(role, (*path).unproved) {
			return math.MaxUint8
		}
		return 0
	}
	d.trustUntil = 0
	if search := (routes.Reach{Relays: depth(wire.Relay), Mailboxes: depth(wire.Mailbox)}); search != (routes.Reach{}) && !d.allAnswered() {
		d.ramp, d.search, d.searchEnds = ramp.Ramp{}, search, d.clock.Now+tuning.SweepFor
	}
}

// startStandby opens the further ranks when the round has had its time, or sooner if it lacks a peer.
func (d *device) startStandby() {
	if d.standingBy || len(d.peers) == 1 || !d.ramp.Over() || d.trustUntil != 0 {
		return
	}
	lacks := !d.allAnswered() && (d.anyPeer(isAway) || d.due(d.roundAt+tuning.HedgeAfter))
	d.standingBy = (lacks || d.due(d.roundAt+tuning.RoundLimit)) && (!d.crowded() || d.due(d.lateAt+tuning.CalmAfter) || d.hedgesLate())
}

// hedgesLate reports whether a device that has woken to no peer has waited long enough for a crowd to go.
func (d *device) hedgesLate() bool {
	if d.anyPeer(isHere) || d.clock.Within(d.crowdUntil, tuning.CallSilent) {
		return false
	}
	unheard := d.anyPath(wire.Mailbox, func(p *path) bool { return p.wanted && !p.answered && !p.failing })
	return unheard && d.due(d.roundAt+tuning.LateHedgeAfter) || d.due(d.roundAt+2*tuning.RoundLimit)
}

// needsRelay reports whether a further relay goes on standby ahead of the mailboxes.
func (d *device) needsRelay(p *path) bool {
	wait := tuning.RoundLimit
	if d.heard == 0 {
		wait = tuning.MuteRelaysWait
	}
	return p.Role == wire.Relay && d.due(d.roundAt+tuning.RoundLimit+wait) && (p.wanted || !d.allAnswered() || d.behind() || d.anyPeer(d.owes))
}

func (d *device) conditions() routes.Conditions {
	c := routes.Conditions{Health: make([]routes.Health, len(d.paths)), Follow: d.search, Standby: d.standingBy || d.returning}
	c.Slow = d.patience() > tuning.LiveFor || d.slow() && d.strained() || d.crowdUntil != 0 && !d.due(d.crowdUntil)
	for i := range d.paths {
		p := &d.paths[i]
		c.Health[i] = routes.Health{Open: p.welcomed && !d.outruns(p), Failing: p.failing}
	}
	for i := range d.peers {
		c.Follow = c.Follow.Max(routes.ParseReach(d.peers[i].reach))
	}
	if d.roleWorks(wire.Relay) || !d.anyPath(wire.Relay, func(p *path) bool { return p.failing }) {
		d.relaysLost = 0
	} else {
		d.relaysLost = cmp.Or(d.relaysLost, d.clock.Now)
	}
	c.NoRelays = d.due(clock.After(d.relaysLost, tuning.SpareWait+tuning.Stagger*time.Duration(d.vault.secret[0])/256))
	return c
}

// outruns reports whether a spare path is up before a usual one only because it needs no handshake.
func (d *device) outruns(p *path) bool {
	unused := p.standby || p.spare && p.Role == wire.Relay && !p.held && d.trustUntil != 0
	return unused && p.leased && d.anyPath(p.Role, func(o *path) bool { return o.wanted && !o.spare && !o.welcomed && !o.failing })
}

// choosePaths tells the delivery client which paths to keep open.
func (d *device) choosePaths() {
	if d.chosen && d.ramp.Over() && !d.due(d.chooseAt) {
		return
	}
	wakeAt := d.clock.WakeAt
	d.clock.WakeAt = d.clock.Now + time.Hour
	if d.passed(&d.searchEnds) {
		d.search = routes.Reach{}
	}
	d.endTrust()
	d.startStandby()
	d.reviewHunt()
	conditions := d.conditions()
	choices, reach := conditions.ChooseCurrent(nil, d.vault.relays, d.vault.mailboxes)
	choices = slices.DeleteFunc(choices, func(c routes.Choice) bool {
		p := &d.paths[c.Route]
		hunted := d.hunts(c) && d.anyPeer(func(p *peer) bool { return !isHere(p) })
		early := p.Role == wire.Mailbox && (p.open && p.leased && (p.answered || d.hunt.Deadline() != 0) || hunted)
		return c.Standby && !d.standingBy && !early && !d.needsRelay(p)
	})
	if reach != d.reach && (d.muster == nil || d.ramp.Over()) {
		d.stateReach(reach)
	}
	d.want(d.inTurn(choices))
	d.chosen, d.chooseAt, d.clock.WakeAt = true, d.clock.WakeAt, min(d.clock.WakeAt, wakeAt)
}

// inTurn returns those of the choices whose turn has come after an outage.
func (d *device) inTurn(choices []routes.Choice) []routes.Choice {
	if d.ramp.Over() {
		return choices
	}
	waits := func(c routes.Choice) bool {
		p := &d.paths[c.Route]
		return !p.released && (!p.open || p.Role == wire.Relay && !c.Spare && p.leased && !p.held && d.crowded())
	}
	slices.SortStableFunc(choices, func(a, b routes.Choice) int { return a.Rank - b.Rank })
	turns := make([]ramp.Path, len(choices))
	for i, c := range choices {
		p := &d.paths[c.Route]
		turns[i] = ramp.Path{Relay: p.Role == wire.Relay, Cheap: p.Role == wire.Mailbox && p.leased, Waits: waits(c), Working: p.released && !p.failing && (!p.welcomed || p.Role == wire.Mailbox && !p.answered)}
	}
	d.ramp.Open(turns, ramp.Facts{
		Now: d.clock.Now, Patience: d.patience(), Slow: d.slow(), Crowded: d.crowded(), Mustering: d.muster != nil,
		Fetching: d.fetching(), Relayed: d.anyPath(wire.Relay, func(p *path) bool { return p.works() && !p.leased }),
		Met: d.heard != 0, Unheard: !d.allAnswered(), Pressed: d.anyPeer(isAway), Missing: d.anyPeer(func(p *peer) bool { return p.presence != here }), Behind: d.behind(),
	})
	for _, at := range d.ramp.Deadlines(d.patience()) {
		d.due(at)
	}
	for i, c := range choices {
		d.paths[c.Route].released = d.paths[c.Route].released || waits(c) && !turns[i].Waits
	}
	return slices.DeleteFunc(choices, func(c routes.Choice) bool {
		return waits(c) && (d.paths[c.Route].Role != wire.Mailbox || !d.hunts(c))
	})
}

func (d *device) hunts(c routes.Choice) bool {
	p := &d.paths[c.Route]
	return d.hunt.Opens(c.Rank) && (p.open || p.leased || !d.crowded())
}

func (d *device) reviewHunt() {
	if !d.due(d.hunt.Deadline()) {
		return
	}
	q := ramp.Quarry{
		Now: d.clock.Now, Patience: d.patience(), Ranks: len(d.vault.mailboxes), Missing: d.anyPeer(func(p *peer) bool { return !isHere(p) }),
		Behind: d.anyPeer(func(p *peer) bool { return !isHere(p) && d.held.lacks(p.held) > 0 }),
	}
	for _, i := range d.vault.mailboxes {
		if d.paths[i].answered {
			q.Answers++
		}
	}
	d.hunt.Step(q)
	d.due(d.hunt.Deadline())
}

func (d *device) want(choices []routes.Choice) {
	choices = d.withoutStandby(choices)
	wants := make([]delivery.Want, 0, len(choices))
	cutOff := !slices.ContainsFunc(d.paths, func(p path) bool { return !p.failing })
	for i := range d.paths {
		p := &d.paths[i]
		at := slices.IndexFunc(choices, func(c routes.Choice) bool { return c.Route == i })
		if wanted := at >= 0; wanted != p.wanted {
			p.wanted, p.since, p.failing = wanted, d.clock.Now, false
			if d.lose(p); wanted && p.server == ideal {
				d.openIdeal(p)
			}
		}
		if !p.wanted || p.server == ideal {
			p.held = p.wanted
			continue
		}
		c := choices[at]
		if p.spare, p.standby = c.Spare, p.standby || c.Standby; d.seemsAlive(p) {
			continue
		}
		if p.standby && !c.Standby && p.open {
			if p.greets, p.review = true, true; !p.answered {
				d.visitPath(p)
			}
		}
		p.rank, p.standby = c.Rank, c.Standby
		probes := p.spare && (p.failing || !p.held && (d.muster != nil || d.outruns(p))) || p.rank > 0 && p.failing && cutOff
		p.held = !p.standby && (p.Role == wire.Relay && !probes || len(d.vault.relays) == 0)
		want := delivery.Want{Path: p.Path}
		if p.held {
			want.Use = delivery.Hold
		}
		wants = append(wants, want)
	}
	d.delivery.Want(d.withGateways(wants))
}

// seemsAlive reports whether a path is to one of a list's dead mailboxes, and the device has yet to find that out.
// It had a lease there until the start, which nothing in the run can give it.
func (d *device) seemsAlive(p *path) bool {
	if p.server != d.crowd.Relays+1 || d.asksDeadAt == 0 || d.due(d.asksDeadAt) {
		return false
	}
	p.open, p.leased, p.welcomed, p.answered = true, true, true, true
	return true
}
