package schedule

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/muster"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// mustering speaks for the device after an outage, as package muster decides. Mailboxes are read, and
// transfers go on, as at any other time.
type mustering struct {
	*muster.Muster
	s *Scheduler
	// greeting goes to each relay as the same bytes, so that a peer opens it once.
	greeting  []byte
	greetedOn []*link.Link
	// As they were at the beginning.
	wall   int64
	roster format.Digest
}

// newMustering returns nil unless the device can afford to wait.
func newMustering(s *Scheduler) *mustering {
	var peers []format.DeviceID
	for _, p := range s.peers.All {
		peers = append(peers, p.Known.ID)
	}
	m := muster.Begin(s.clock.Now, peers)
	ordinary := s.replica.Self().Paired() && !s.replica.Joining()
	if m == nil || !ordinary || !s.links.Any(func(l *link.Link) bool { return l.Wanted && l.Role == wire.Relay }) {
		return nil
	}
	s.x.Muster = format.Mustering
	return &mustering{Muster: m, s: s, wall: s.clock.Wall, roster: s.replica.Roster().Digest}
}

func (m *mustering) facts() muster.Facts {
	s := m.s
	unusual := s.replica.Roster().Digest != m.roster || s.replica.IsRestored() || s.x.Copied()
	return muster.Facts{
		Now: s.clock.Now, Patience: s.links.Patience(), Behind: s.peers.Any(s.peers.MustFetchFrom),
		Pressed: s.round.hurry || !s.online || unusual, Saved: len(s.speaker.fresh) > 0, Crowded: s.links.Crowded(),
		// The first welcome gives the relays another chance.
		NoRelay: !s.links.RelayOpen() && !s.links.RelayHoped() && s.links.Any(func(l *link.Link) bool { return l.Box != nil && l.Welcomed }),
	}
}

// heard follows a peer's letter by a live path. One that is older than its latest statement says nothing of where it is now.
func (m *mustering) heard(p *peer.Peer, letter peer.Delivery) {
	if letter.Stated != nil && letter.Stated.Counter == p.Known.Stated.Counter {
		m.Heard(muster.Letter{
			From: p.Known.ID, Stage: letter.Muster,
			Request: letter.Purpose != format.Tell, Echo: m.s.answered(p), Direct: letter.Link.Role == wire.Direct,
		}, m.s.clock.Now)
	}
}

// speak stands in for the scheduler's own speaking and calling.
func (m *mustering) speak() {
	s := m.s
	for _, l := range s.links.All {
		if l.Greet && l.GreetAt <= s.clock.Now && l.Box == nil && !l.Leased { // Those who met at a mailbox would have to meet again.
			l.Greet = false
			m.greet(l)
		}
	}
	m.answer()
	for _, p := range s.peers.All {
		if p.OwedAck && peer.IsHere(p) && p.Via != nil && !m.Holds(p.Known.ID) && !s.downloads.Promising(link.PageLane) {
			s.speaker.acknowledge(p)
		}
		s.speaker.introduce(p)
		s.calls.answerCalls(p)
		p.AskedAt = 0 // Nobody is taken to be away.
	}
}

func (m *mustering) greet(l *link.Link) {
	s := m.s
	if l.Role != wire.Relay || l.Standby {
		s.speaker.greet(l)
		return
	}
	// Peers answer a greeting once. If they may have done so on a link that has closed since, they need a new one.
	lost := slices.ContainsFunc(m.greetedOn, func(o *link.Link) bool { return !o.Open || o == l })
	if m.greeting == nil || lost {
		m.greetedOn = nil
		s.speaker.freshen()
		letter, nodes := m.compose()
		s.speaker.greeting = greeting{s.clock.Now, s.replica.Statement().Counter, letter.Serial}
		m.greeting = s.peers.Seal(letter, nodes, peer.Known(s.peers.All...)...)
	}
	m.greetedOn = append(m.greetedOn, l)
	m.Relayed(s.clock.Now, l.Rank == 0)
	s.downloads.PullAt = s.clock.Now + s.links.InCrowd(0, tuning.LiveFor) // Whoever came first sends what is missing, unasked.
	s.links.SendTo(link.Contact{Link: l}, m.greeting)
}

// compose puts this device's edits in its greeting: many, unless its link may be too poor for that.
func (m *mustering) compose() (*format.Letter, []*history.Node) {
	s := m.s
	acts := s.peers.UrgentActs(peer.OnChance, s.peers.All...)
	if s.links.TripsAreDear() {
		return s.x.LongGreeting(acts)
	}
	return s.x.Greeting(acts, true)
}

// answer deals with the greetings that do not wait for the closing statement.
func (m *mustering) answer() {
	s := m.s
	var held []peer.Request
	for _, r := range s.speaker.greetings {
		switch id := r.Peer.Known.ID; {
		case !s.peers.Answerable(r):
		case !m.Holds(id):
			s.speaker.answer(r)
		case r.Link.Role != wire.Direct && m.Serve(id, m.facts()):
			m.serve(r)
		default:
			held = append(held, r)
		}
	}
	s.speaker.greetings = held
}

// serve gives a newcomer the revisions that it lacks, and the statements of those who came before it, so that it can echo them.
func (m *mustering) serve(r peer.Request) {
	s, p := m.s, r.Peer
	letter := s.x.Letter(format.Tell)
	nodes := s.serving.encloseBacklog(letter, p, p.Known)
	letter.Gossip = s.x.StatementsOf(func(o *replica.Peer) bool { return o.Arrived >= m.wall && o != p.Known && !exchange.Echoes(p.Known, o) })
	s.speaker.told(p, letter)
	s.links.SendTo(r.Contact, s.peers.Seal(letter, nodes, p.Known))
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
		asked = min(s.clock.Now+s.links.Patience(), s.round.roundAt+2*tuning.MaxPatience)
		s.boxes.deferUpkeep()
	}
	if f := m.facts(); !f.Pressed && !f.Saved && !f.NoRelay {
		s.boxes.beginHush()
	}
	s.round.mustering, s.x.Muster = nil, format.NoMuster
	for _, p := range s.peers.All {
		if !s.answered(p) || m.Holds(p.Known.ID) {
			p.AskedAt = asked
		}
	}
	s.links.ReviewBoxes(0)
}

// close says once what this device holds, also to those who came before it and whom it has yet to hear itself.
func (m *mustering) close() {
	s := m.s
	m.answer()
	for _, p := range s.peers.All {
		p.AskedBack = true // Each closes by itself.
	}
	s.replica.Statements.Outdate()
	letter, _ := s.speaker.reply(s.speaker.greetings)
	s.replica.Enclose(letter, s.peers.UrgentActs(peer.InReply, s.peers.That(peer.IsHere)...), nil)
	for _, p := range s.peers.All {
		if p.AskedBack = p.Known.Arrived >= m.wall; p.AskedBack {
			s.speaker.told(p, nil)
		}
	}
	s.x.Muster, s.speaker.announce = format.MusterClosing, false
	links := s.peers.PushLinks()
	for _, l := range links {
		l.Greet = l.Greet && l.Role == wire.Direct // Peers that muster answer with their own closing statements.
	}
	s.links.Broadcast(links, s.peers.Seal(letter, nil, peer.Known(s.peers.All...)...))
}
