package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
)

// link is one path, whether or not it is open.
type link struct {
	wire.Path
	place crypt.Secret
	leasing
	aloneAt time.Duration // when its server said that nobody else is in the channel

	wanted    bool
	open      bool // messages can be sent
	welcomed  bool // and the server has agreed to serve them
	failing   bool // it could not be reached, or stopped doing its job
	nearCap   bool // its server will soon stop for the rest of the month
	firstDial bool // since it was wanted
	lateDial  bool // that dial was reported as down for taking long, and may yet succeed
	rank      int
	spare     bool          // it is not one of the usual servers
	outer     bool          // it is open only for a visit
	standby   bool          // it is open only in case a peer can reach no other
	released  bool          // its turn after an outage has come
	since     time.Duration // when it was last wanted or unwanted, or a direct link came up
	rtt       time.Duration
	leastTrip time.Duration        // to its server, since it opened
	failedAt  [lanes]time.Duration // so that paths which brought nothing take turns
	promptAt  time.Duration        // when a peer last answered promptly by it
	trailedAt time.Duration        // when it last brought a letter long after another path had
	droppedAt time.Duration        // when this device last gave up on it
	heardAt   time.Duration        // when it last carried anything to this device

	shown   bool          // any copy of this device there has had a sign of it since it opened
	greet   bool          // it has yet to be greeted in this round
	greetAt time.Duration // before which that waits
	// calledBy says when each peer's call was last answered here, and hushed until when another device calls for each.
	calledBy, hushed map[format.DeviceID]time.Duration
	// After a costly failure, strangers' letters and their pages of admissions are not checked until these times.
	strangersAfter, pagesAfter time.Duration
	askedWho                   [8]time.Duration // when strangers were last asked here, by connection

	box      *box          // of an open mailbox
	patience time.Duration // how long its answers may take, after some have taken too long
	// When a peer's receipt of another incarnation was last looked into, and last showed a loss.
	recheckedAt, lossSeenAt time.Duration
	recheckedChanges        uint64
}

// dearness orders paths by what a message costs: a direct link, a relay, a mailbox.
func (l *link) dearness() int {
	return slices.Index([]wire.Role{wire.Direct, wire.Relay, wire.Mailbox}, l.Role)
}

func (l *link) works() bool { return l.welcomed && !l.failing }

// timePath follows a peer's answer by a link. A server can delay an answer, but cannot hasten one.
func (s *Scheduler) timePath(l *link, took time.Duration) {
	far := s.own.PeerDistance()
	if took < far+gauge.LateAfter/2 {
		s.answeredByPeer(took)
	}
	if took < min(max(tuning.liveFor/2, far*3/2), 2*s.peerTrip.Least(s.now)+tuning.minPatience) {
		l.promptAt = s.now
	}
}

// prompt reports whether a link has lately carried a prompt answer, and has not failed since.
func (s *Scheduler) prompt(l *link) bool {
	return s.within(l.promptAt, tuning.paceLife) && l.promptAt > slices.Max(l.failedAt[:])
}

func (s *Scheduler) anyLink(pass func(*link) bool) bool { return slices.ContainsFunc(s.links, pass) }

func (s *Scheduler) relayOpen() bool {
	return s.anyLink(func(l *link) bool { return l.open && !l.leased && l.Role == wire.Relay })
}

// relayHoped reports whether a relay is open, or may be soon.
func (s *Scheduler) relayHoped() bool {
	return s.anyLink(func(l *link) bool { return l.wanted && l.Role == wire.Relay && !l.failing })
}

// SetOnline says whether the driver keeps paths open. Going offline closes all of them.
func (s *Scheduler) SetOnline(online bool) {
	s.replica.Tick()
	if online == s.online {
		return
	}
	if !online && !s.round.busy() {
		s.dials.sweepUntil = 0 // Every rank has been asked.
	}
	s.dials.outage = outage{}
	for _, p := range s.peers {
		p.staleAt = 0
	}
	s.online, s.round.newRound, s.round.hurry, s.round.leaving, s.out.Moved = online, online, s.round.hurry && online, false, true
	for _, l := range slices.Clone(s.links) {
		s.lose(l)
		l.failing = false
	}
}

// Opening says that a server has proved its key, a round trip before Up. What is sent now travels with Hello.
func (s *Scheduler) Opening(path wire.Path, roundTrip time.Duration) {
	s.replica.Tick()
	if l := s.byPath[path]; l != nil && l.wanted {
		if l.firstDial {
			// The whole dial takes two round trips, and shows the wait for a busy processor too.
			roundTrip = max(roundTrip, (s.now-l.since)/2)
		}
		// A handshake that has waited for this device's own processor says nothing of its link.
		if s.Lag() < tuning.minPatience && !s.anyLink(func(o *link) bool { return o.open && o.rtt <= tuning.liveFor/2 }) {
			s.own.Connected(roundTrip, s.now)
		}
		s.openLink(l, roundTrip)
	}
}

// Up says that a path has opened. A direct link has no welcome.
func (s *Scheduler) Up(path wire.Path, welcome *wire.Welcome) {
	s.replica.Tick()
	l := s.byPath[path]
	if path.Role == wire.Direct && l == nil && s.online {
		l = s.addLink(path, s.replica.Places.HomeSecret())
		l.since = s.now
	} else if l == nil || !l.wanted {
		return
	}
	if !l.open || l.welcomed {
		s.openLink(l, 0)
	}
	if !s.within(l.droppedAt, tuning.maxStall) { // One that is back at once was never out of reach, and ends no outage.
		s.dials.noteReturn(l)
	}
	l.welcomed, s.out.StatusChanged = true, true
	l.nearCap = welcome != nil && welcome.NearCap
	s.round.noteAlone(l, welcome)
	if l.box == nil {
		l.failing = false
	} else if welcome != nil {
		l.box.Quota = int(min(welcome.Quota, 1<<30))
		s.sooner(&l.box.reviewAt, 0)
		if s.isAnswering(l) && l.box.backlogBy != 0 {
			l.box.backlogBy = l.box.sentAt + tuning.liveFor
		}
	}
}

func (s *Scheduler) openLink(l *link, roundTrip time.Duration) {
	s.lose(l)
	alone := !s.anyLink(func(o *link) bool { return o.open && o.Role != wire.Direct })
	if alone && l.failing && s.throttle(&s.round.reopenedAt, tuning.roundLimit) {
		s.round.newRound = true
	}
	l.open, l.rtt, l.firstDial, l.lateDial, l.shown, l.leased = true, roundTrip, false, false, false, false
	if l.leastTrip, l.remembered = 0, false; roundTrip != 0 {
		s.timeServer(l, roundTrip)
	}
	l.calledBy, l.hushed = map[format.DeviceID]time.Duration{}, map[format.DeviceID]time.Duration{}
	if l.greetAt = 0; l.Role == wire.Mailbox && roundTrip > tuning.liveFor/2 && s.relayOpen() {
		l.greetAt = s.now + tuning.maxStall // Peers' answers by relay are probably just as late.
	}
	if l.Role == wire.Mailbox {
		l.box = &box{Mailbox: s.x.Mailbox(l.Path, l.place)}
	}
	s.round.visit(l)
}

// Down says that a path has closed, or could not be opened.
func (s *Scheduler) Down(path wire.Path) {
	s.replica.Tick()
	if l := s.byPath[path]; l != nil {
		s.quiet = l.failing && l.wanted && !l.open && !l.firstDial && !l.lateDial // Only one more redial has failed.
		l.lateDial = l.firstDial && !s.within(l.since, tuning.mailboxLate)
		l.failing, l.firstDial = l.wanted, false
		s.lose(l)
	}
}

// drop gives up on a connection. The server counts as failing, so that another stands in for it.
func (s *Scheduler) drop(l *link) {
	s.out.Drop = append(s.out.Drop, l.Path)
	l.failing, l.droppedAt = true, s.now
	s.lose(l)
}

func (s *Scheduler) addLink(path wire.Path, place crypt.Secret) *link {
	l := &link{Path: path, place: place}
	s.links, s.byPath[path] = append(s.links, l), l
	return l
}

// lose forgets all that depended on a link being open.
func (s *Scheduler) lose(l *link) {
	if !l.open {
		return
	}
	s.out.StatusChanged = true
	l.open, l.welcomed, l.box, l.greet, l.rtt, l.calledBy, l.hushed = false, false, nil, false, 0, nil, nil
	for _, p := range s.peers {
		s.loseSources(p, l)
	}
	for i := range s.downloads.lanes {
		if lane := &s.downloads.lanes[i]; lane.source != nil && lane.source.link == l {
			lane.release()
		}
	}
	if s.uploads.uploadTo == l {
		s.uploads.endUpload()
	}
	s.uploads.passTurn(l)
	if l.Role == wire.Direct {
		s.forget(l)
	}
}

func (s *Scheduler) forget(l *link) {
	s.links = slices.DeleteFunc(s.links, func(o *link) bool { return o == l })
	delete(s.byPath, l.Path)
}

// roundTrip goes by the quickest server, so that a slow one cannot set the pace. Only mailboxes' answers
// keep the measure fresh, so relays count while no mailbox does.
func (s *Scheduler) roundTrip() time.Duration {
	var mailbox, relay time.Duration
	for _, l := range s.links {
		quickest, rtt := &relay, l.rtt
		if b := l.box; b != nil {
			quickest = &mailbox
			if b.Outstanding() && !b.heavy {
				rtt = max(rtt, s.now-b.sentAt)
			}
		}
		if rtt > 0 && (*quickest == 0 || rtt < *quickest) {
			*quickest = rtt
		}
	}
	return cmp.Or(mailbox, relay)
}

// noteLate follows an answer, or a timer, that came after so long.
func (s *Scheduler) noteLate(took time.Duration) {
	if !s.strained() {
		s.speaker.late = 0
	}
	s.speaker.late, s.speaker.lateAt = max(2*took, s.speaker.late*7/8), s.now
}

// strained reports whether something has lately come late. What has not come yet may then be only late too.
func (s *Scheduler) strained() bool { return s.within(s.speaker.lateAt, tuning.lateFor) }

// slow reports whether answers take so long that more requests, or more servers, would only add to the load.
func (s *Scheduler) slow() bool { return s.patience() > tuning.liveFor/2 }

// patience is how long to wait for an answer before also asking elsewhere. When answers have lately been late,
// asking again sooner would only add to the load.
func (s *Scheduler) patience() time.Duration {
	wait := max(tuning.minPatience, time.Duration(tuning.patienceTrips)*s.roundTrip())
	if s.strained() {
		wait = max(wait, s.speaker.late)
	}
	return min(wait, tuning.maxPatience)
}
