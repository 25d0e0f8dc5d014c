package schedule

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/muster"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// mustering speaks for the device after an outage, as package muster decides. Mailboxes are read, and
// transfers go on, as at any other time.
type mustering struct {
	*muster.Muster
	s *Scheduler
	// greeting goes to each relay as the same bytes, so that a peer opens it once.
	greeting []byte
	// As they were at the beginning.
	wall   int64
	roster format.Digest
}

// newMustering returns nil unless the device can afford to wait.
func newMustering(s *Scheduler) *mustering {
	var peers []format.DeviceID
	for _, p := range s.peers {
		peers = append(peers, p.known.ID)
	}
	m := muster.Begin(s.now, peers)
	ordinary := s.replica.Self().Paired() && !s.replica.Joining()
	if m == nil || !ordinary || !s.anyLink(func(l *link) bool { return l.wanted && l.Role == wire.Relay }) {
		return nil
	}
	s.x.Muster = format.Mustering
	return &mustering{Muster: m, s: s, wall: s.wall, roster: s.replica.Roster().Digest}
}

func (m *mustering) facts() muster.Facts {
	s := m.s
	unusual := s.replica.Roster().Digest != m.roster || s.replica.IsRestored() || s.x.Copied
	return muster.Facts{
		Now: s.now, Patience: s.patience(), Behind: s.anyPeer(s.mustFetchFrom),
		Pressed: s.round.hurry || !s.online || unusual, Saved: len(s.speaker.fresh) > 0, Crowded: s.crowded(),
		// The first welcome gives the relays another chance.
		NoRelay: !s.relayOpen() && !s.relayHoped() && s.anyLink(func(l *link) bool { return l.box != nil && l.welcomed }),
	}
}

// heard follows a peer's letter by a live path. One that is older than its latest statement says nothing of where it is now.
func (m *mustering) heard(p *peer, letter mail) {
	if letter.Stated != nil && letter.Stated.Counter == p.known.Stated.Counter {
		m.Heard(muster.Letter{
			From: p.known.ID, Stage: letter.Muster,
			Request: letter.Purpose != format.Tell, Echo: m.s.answered(p), Direct: letter.link.Role == wire.Direct,
		}, m.s.now)
	}
}

// speak stands in for the scheduler's own speaking and calling.
func (m *mustering) speak() {
	s := m.s
	for _, l := range s.links {
		if l.greet && l.greetAt <= s.now && l.box == nil && !l.leased { // Those who met at a mailbox would have to meet again.
			l.greet = false
			m.greet(l)
		}
	}
	m.answer()
	for _, p := range s.peers {
		if p.owedAck && isHere(p) && p.via != nil && !m.Holds(p.known.ID) && !s.downloads.promising(pageLane) {
			s.speaker.acknowledge(p)
		}
		s.speaker.introduce(p)
		s.calls.answerCalls(p)
		p.askedAt = 0 // Nobody is taken to be away.
	}
}

func (m *mustering) greet(l *link) {
	s := m.s
	if l.Role != wire.Relay || l.standby {
		s.speaker.greet(l)
		return
	}
	if m.greeting == nil {
		s.speaker.freshen()
		letter, nodes := m.compose()
		s.speaker.greeting = greeting{s.now, s.replica.Statement().Counter, letter.Serial}
		m.greeting = s.seal(letter, nodes, facts(s.peers...)...)
	}
	m.Relayed(s.now, l.rank == 0)
	s.downloads.pullAt = s.now + s.inCrowd(0, tuning.liveFor) // Whoever came first sends what is missing, unasked.
	s.sendTo(contact{link: l}, m.greeting)
}

// compose puts this device's edits in its greeting: many, unless its link may be too poor for that.
func (m *mustering) compose() (*format.Letter, []*history.Node) {
	s := m.s
	acts := s.speaker.urgentActs(onChance, s.peers...)
	if s.tripsAreDear() {
		return s.x.LongGreeting(acts)
	}
	return s.x.Greeting(acts, true)
}

// answer deals with the greetings that do not wait for the closing statement.
func (m *mustering) answer() {
	s := m.s
	var held []request
	for _, r := range s.speaker.greetings {
		switch id := r.peer.known.ID; {
		case !s.answerable(r):
		case !m.Holds(id):
			s.speaker.answer(r)
		case r.link.Role != wire.Direct && m.Serve(id, m.facts()):
			m.serve(r)
		default:
			held = append(held, r)
		}
	}
	s.speaker.greetings = held
}

// serve gives a newcomer the revisions that it lacks, and the statements of those who came before it, so that it can echo them.
func (m *mustering) serve(r request) {
	s, p := m.s, r.peer
	letter := s.x.Letter(format.Tell)
	nodes := s.serving.encloseBacklog(letter, p, p.known)
	letter.Gossip = s.x.StatementsOf(func(o *replica.Peer) bool { return o.Arrived >= m.wall && o != p.known && !exchange.Echoes(p.known, o) })
	s.speaker.told(p, letter)
	s.sendTo(r.contact, s.seal(letter, nodes, p.known))
}

// review ends the muster if it is over.
func (m *mustering) review() {
	s := m.s
	if !m.Over(m.facts()) {
		return
	}
	// Peers have had their time to answer the greeting, unless they too were waiting.
	asked := s.speaker.greeting.at
	if m.HasCompany() && s.online {
		m.close()
		asked = min(s.now+s.patience(), s.round.roundAt+2*tuning.maxPatience)
		s.boxes.putOffChores()
	}
	if f := m.facts(); !f.Pressed && !f.Saved && !f.NoRelay {
		s.boxes.beginHush()
	}
	s.round.mustering, s.x.Muster = nil, format.NoMuster
	for _, p := range s.peers {
		if !s.answered(p) || m.Holds(p.known.ID) {
			p.askedAt = asked
		}
	}
	s.boxes.reviewBoxes(0)
}

// close says once what this device holds, also to those who came before it and whom it has yet to hear itself.
func (m *mustering) close() {
	s := m.s
	m.answer()
	for _, p := range s.peers {
		p.askedBack = true // Each closes by itself.
	}
	s.replica.Outdate()
	letter, _ := s.speaker.reply(s.speaker.greetings)
	s.replica.Enclose(letter, s.speaker.urgentActs(inReply, s.peersThat(isHere)...), nil)
	for _, p := range s.peers {
		if p.askedBack = p.known.Arrived >= m.wall; p.askedBack {
			s.speaker.told(p, nil)
		}
	}
	s.x.Muster, s.speaker.announce = format.MusterClosing, false
	links := s.pushLinks()
	for _, l := range links {
		l.greet = l.greet && l.Role == wire.Direct // Peers that muster answer with their own closing statements.
	}
	s.broadcast(links, s.seal(letter, nil, facts(s.peers...)...))
}
