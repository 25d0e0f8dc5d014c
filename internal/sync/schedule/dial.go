package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/ramp"
	"keystead.example/keystead/internal/sync/reach"
	"keystead.example/keystead/internal/sync/routes"
)

// dialler decides, with the map, which servers are open.
type dialler struct {
	s *Scheduler

	routed     []*link // for each of the map's routes
	meet       [][32]byte
	sweepUntil time.Duration
	visitEnds  time.Duration // when the mailboxes of earlier lists are left again
	outage
}

// crowdFor leaves a stand-in time to keep the promise of 30 seconds, if the server that works is a liar.
const crowdFor = 25 * time.Second

// outage is what a device knows of outages since it last went online. When one ends every device returns
// at once, so each opens as few paths as it can, one at a time.
type outage struct {
	ramp            ramp.Ramp                  // since a total one, until all paths are open
	trustUntil      time.Duration              // how long the usual servers then have
	crowdUntil      time.Duration              // until then a server that fails is taken to be crowded, and gets no stand-in while another works
	retrusted       [wire.Direct]time.Duration // when one last ended, by role
	search          routes.Reach               // the roles whose every rank is tried, since that trust was in vain
	searchEnds      time.Duration
	relaysLost      time.Duration // since when no relay has worked
	relaylessAt     time.Duration // when one was last failing, and none had a connection
	cutOff          time.Duration // since when every server has been failing
	standingBy      bool          // the ranks that it does not use are open too
	standbyCalledAt time.Duration
	outer           reach.Visitor
	outerAt         time.Duration // when that was last asked in passing
}

func (dl *dialler) pathDeadlines() []time.Duration {
	return []time.Duration{dl.visitEnds, dl.sweepUntil, dl.searchEnds, dl.crowdUntil, dl.trustUntil, after(dl.trustUntil, tuning.roundLimit), after(dl.s.speaker.lateAt, tuning.lateFor), dl.calmAt(), dl.fourthMailboxAt(), dl.standbyAt(), dl.hedgeAt(), dl.outer.Deadline(), after(dl.cutOff, tuning.callSilent)}
}

// fourthMailboxAt is when a vault without relays adds a mailbox. Vaults are spread evenly.
func (dl *dialler) fourthMailboxAt() time.Duration {
	return after(dl.relaysLost, tuning.spareWait+tuning.stagger*time.Duration(dl.s.replica.Vault()[0])/256)
}

// noteReturn follows a server's welcome. If no connection could be made to servers of its role, or to any,
// the cause was probably at this end, or common to them all, so the usual ones are trusted again.
// Otherwise the device would open twice as many as it needs.
func (dl *dialler) noteReturn(l *link) {
	s := dl.s
	first := l.failing && !s.anyLink(func(o *link) bool { return o.welcomed && o.Role == l.Role })
	if !first || !s.throttle(&dl.retrusted[l.Role], 2*tuning.sweepFor) {
		return
	}
	total := !s.anyLink(func(o *link) bool { return o.welcomed && o.Role != wire.Direct })
	for _, o := range s.links {
		if total || o.Role == l.Role {
			o.failing, o.released, o.since = false, o.released && !total, s.now
		}
	}
	if total {
		dl.ramp, dl.crowdUntil = ramp.Begin(s.now, s.replica.Vault()[1]), s.now+crowdFor
	}
	dl.trustUntil, dl.standingBy = s.now+tuning.roundLimit, false
}

// endTrust bounds the calm after an outage. If by then a peer has not answered, and one of
// the usual servers has not done its job, all of that role are tried at once.
func (dl *dialler) endTrust() {
	s := dl.s
	extra := time.Duration(0)
	if s.crowded() {
		extra = tuning.callSilent
	} else if s.slow() || dl.crowdUntil > s.now && dl.roleWorks(wire.Relay) && dl.roleWorks(wire.Mailbox) {
		extra = tuning.roundLimit
	}
	if !s.passed(after(dl.trustUntil, extra)) {
		return
	}
	dl.trustUntil = 0
	if s.allAnswered() {
		return
	}
	depth := func(role wire.Role) uint8 {
		if s.anyLink(func(l *link) bool { return l.Role == role && l.unproved() }) {
			return math.MaxUint8
		}
		return 0
	}
	if search := (routes.Reach{Relays: depth(wire.Relay), Mailboxes: depth(wire.Mailbox)}); search != (routes.Reach{}) {
		dl.ramp, dl.search, dl.searchEnds = ramp.Ramp{}, search, s.now+tuning.sweepFor
	}
}

func (s *Scheduler) relayless() bool {
	return !s.relayOpen() && s.anyLink(func(l *link) bool { return l.Role == wire.Relay && l.failing })
}

func (dl *dialler) roleWorks(role wire.Role) bool {
	return dl.s.anyLink(func(l *link) bool { return l.Role == role && l.works() })
}

// unproved reports whether this is a usual server that has yet to do its job.
func (l *link) unproved() bool {
	return (l.wanted || l.failing) && !l.spare && (!l.works() || l.box != nil && !l.box.Answered())
}

// drawMap follows a change of members or servers.
func (dl *dialler) drawMap() {
	s := dl.s
	s.atlas, dl.routed = routes.New(s.replica, s.cfg.NoServers, dl.outer.Need() != reach.None), nil
	if !slices.Equal(s.atlas.Meet, dl.meet) {
		dl.meet, s.out.Moved = s.atlas.Meet, true
	}
	for _, route := range s.atlas.Routes {
		l := s.byPath[route.Path]
		if l == nil {
			l = s.addLink(route.Path, route.Secret)
		}
		dl.routed = append(dl.routed, l)
	}
	if !s.cfg.NoServers {
		s.replica.Boxes.KeepBoxes(s.atlas.Boxes)
	}
	for _, l := range slices.Clone(s.links) {
		if l.Role != wire.Direct && !slices.Contains(dl.routed, l) {
			s.out.Moved = true
			s.lose(l)
			s.forget(l)
		}
	}
}

func (dl *dialler) health(l *link) routes.Health {
	s := dl.s
	return routes.Health{Open: l.welcomed && !s.outruns(l), Failing: l.failing || l.nearCap || l.Role == wire.Mailbox && s.replica.Findings.Unreliable(l.Server)}
}

func (dl *dialler) conditions() routes.Conditions {
	s := dl.s
	c := routes.Conditions{Health: make([]routes.Health, len(dl.routed)), Sweep: dl.sweepUntil != 0, Slow: s.patience() > tuning.liveFor || s.slow() && s.strained()}
	for i, l := range dl.routed {
		c.Health[i] = dl.health(l)
	}
	c.Slow = c.Slow || dl.crowdUntil > s.now
	c.Follow = dl.search
	for _, p := range s.peers {
		c.Follow = c.Follow.Max(routes.ParseReach(p.known.Stated.Reach))
	}
	c.Standby, c.Listen = dl.standingBy, dl.standingBy && s.round.hurry && !s.round.leaving && !s.allAnswered()
	if c.Listen = c.Listen || dl.outer.Need() >= reach.Write; dl.outer.Need() == reach.WriteAll {
		c.Follow.Mailboxes = math.MaxUint8
	}
	if s.atlas.CutOff(c.Health) {
		dl.cutOff = cmp.Or(dl.cutOff, s.now)
		c.Search = s.round.hurry || s.passed(dl.cutOff+tuning.callSilent)
	} else {
		dl.cutOff = 0
	}
	if s.relayless() {
		dl.relaylessAt = s.now
	}
	if s.atlas.RelaysLost(c.Health) {
		dl.relaysLost = cmp.Or(dl.relaysLost, s.now)
		c.NoRelays = s.round.hurry || s.passed(dl.fourthMailboxAt())
	} else {
		dl.relaysLost = 0
	}
	return c
}

func (dl *dialler) wantedLinks() (want []*link) {
	s := dl.s
	if s.atlas == nil || s.atlas.Outdated() || s.atlas.Wide != (dl.outer.Need() != reach.None) {
		dl.drawMap()
		s.round.reviewAnswers()
	}
	if s.passed(dl.sweepUntil) {
		dl.sweepUntil = 0
	}
	if s.passed(dl.searchEnds) {
		dl.search, dl.searchEnds = routes.Reach{}, 0
	}
	dl.endTrust()
	choices, depth := s.atlas.Choose(dl.conditions())
	want = make([]*link, 0, len(choices))
	for _, choice := range choices {
		l := dl.routed[choice.Route]
		if choice.Visit && s.OnlyVisits(l.Path) && !s.replica.Places.OwesHomeVisit() && s.now >= dl.visitEnds {
			continue
		}
		// Two places may share a route, and it is on standby only if neither uses it.
		if choice.Standby && slices.ContainsFunc(choices, func(c routes.Choice) bool { return c.Route == choice.Route && !c.Standby }) {
			continue
		}
		l.rank, l.spare, l.outer = choice.Rank, choice.Spare, choice.Outer()
		dl.setStandby(l, choice.Standby)
		want = append(want, l)
	}
	if s.round.mustering != nil && !dl.ramp.Over() {
		return dl.inTurn(want) // A spare server that only happens to be back first is no reason for peers to follow.
	}
	if said := s.replica.LastStatement(); depth.Byte() != s.replica.Reach && said != nil && depth.Byte() != said.Reach {
		s.replica.Outdate()
		// Peers that followed can come back.
		s.speaker.announce = s.speaker.announce || depth.Byte() == 0
		s.again = s.again || s.speaker.announce
	}
	if depth.Mailboxes > routes.ParseReach(s.replica.Reach).Mailboxes {
		s.round.askToFollow()
	}
	s.replica.Reach = depth.Byte()
	return dl.inTurn(want)
}

// choosePaths decides which server paths to keep open.
func (dl *dialler) choosePaths() {
	s := dl.s
	var want []*link
	if s.online {
		want = s.focusPaths(dl.wantedLinks())
	}
	for _, l := range s.links {
		if wanted := slices.Contains(want, l); wanted != l.wanted {
			l.wanted, l.since, l.failing, l.firstDial, s.out.Moved = wanted, s.now, false, true, true
			s.lose(l)
		}
	}
	if s.chooseHeld(); !s.out.Moved || !s.online {
		return
	}
	s.out.Meet = dl.meet
	for _, l := range s.links {
		if l.wanted {
			s.out.Want = append(s.out.Want, l.Path)
		}
	}
}
