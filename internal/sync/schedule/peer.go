package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// presence is whether a peer can be reached by a live path.
type presence uint8

const (
	unsure presence = iota // it has yet to answer in this round, or has lost its path
	here
	away // it has left something unanswered
)

// peer is another paired device, with this device's timers for it.
type peer struct {
	known *replica.Peer

	presence presence
	spokeAt  time.Duration
	sources  []*source
	via      *source // by which it last spoke

	// askedAt is when it was sent something that it has yet to answer, and replyTime how long that has lately taken.
	askedAt, replyTime time.Duration
	calls              retry
	calledAt           time.Duration
	// stalledAt is when it will have lacked something for too long, unless it makes progress.
	stalledAt time.Duration
	// unconfirmedAt is when an acknowledgement that it has not confirmed goes to the mailboxes.
	unconfirmedAt time.Duration
	overdue       bool // one of those two has passed

	// staleAt is when it is warned of, if it stays overdue. New rounds do not put that off, or a clock that keeps jumping would.
	staleAt time.Duration

	owedAck     bool // it waits for this device's statement
	askedBack   bool // its greeting has been answered with one in this round
	owedReceipt bool // something was deposited for it, and it has not had the receipts by a live path
	// askedEdition says that a request for its edition of the server list has been left to the mailboxes.
	askedEdition bool
	// When it was last sent this device's statement, and last echoed one.
	toldAt, echoedAt time.Duration
	// calledOn holds the paths by which its calls have come. The next is answered at recallAt, unless it has echoed by then.
	calledOn                         []contact
	recallAt, recallGap, calledSince time.Duration
	// unread is the counter of its last statement that could not be expanded, and spellAskedAt when it was asked to spell one out.
	unread       uint64
	spellAskedAt time.Duration
	// requests is the latest request served of each purpose, and indulgedAt when an older one last was.
	requests   [format.PullRange + 1][2]uint64
	indulgedAt time.Duration
	repeats
	briefing

	pulls      [lanes]latePull
	offers     [lanes]*exchange.Offer // from the peer itself
	trip       gauge.Trip             // of a pull
	askedFor   map[format.Hash]bool   // the chunks that were missing at the last pull from it
	idleAt     time.Duration          // when its word of that last came so promptly that its link must be idle
	racedAt    time.Duration          // when it was last greeted by every path
	fullUntil  time.Duration          // it has said that its link is full
	saidFullAt time.Duration
	busyUntil  time.Duration // it is giving its attachments to another peer

	copiedAt    time.Duration // when it last said that a copy of it is running
	restoredAt  time.Duration // or that it was restored, as a copy does at first
	doubtedAt   time.Duration // when news last came in its name that may be a copy's
	elsewhereAt time.Duration // when it is told of that on its other paths
	confessedAt time.Duration // when a second branch in its statement raises the alarm
}

// contact is one connection in a channel, or with conn 0 all of them.
type contact struct {
	link *link
	conn uint32
}

func (s *Scheduler) sendTo(c contact, data []byte) {
	c.link.shown = c.link.shown || c.conn == 0 && !exchange.IsToken(data)
	s.send(c.link, &wire.Packet{Peer: c.conn, Data: data})
}

func (s *Scheduler) peer(id format.DeviceID) *peer {
	for _, p := range s.peers {
		if p.known.ID == id {
			return p
		}
	}
	return nil
}

func (s *Scheduler) anyPeer(pass func(*peer) bool) bool { return slices.ContainsFunc(s.peers, pass) }

func (s *Scheduler) peersThat(pass func(*peer) bool) (peers []*peer) {
	for _, p := range s.peers {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}

func facts(peers ...*peer) []*replica.Peer {
	all := make([]*replica.Peer, len(peers))
	for i, p := range peers {
		all[i] = p.known
	}
	return all
}

func isHere(p *peer) bool { return p.presence == here }

func (s *Scheduler) mustFetchFrom(p *peer) bool { return s.replica.Contact.MustFetchFrom(p.known) }

func (s *Scheduler) owes(p *peer) bool { return s.x.Owes(p.known) }

// lacksOwn reports whether a peer lacks revisions that this device has written.
func (s *Scheduler) lacksOwn(p *peer) bool {
	return len(s.replica.Graph().Outside(s.replica.ID(), p.known.Frontier, history.Likely)) > 0
}

// absent reports whether a peer is to be served by mailbox. A device that is about to go cannot wait to be sure.
func (s *Scheduler) absent(p *peer) bool {
	return p.presence == away || p.presence == unsure && s.round.hurry
}

// outstanding reports whether this device and a peer have yet to agree.
func (s *Scheduler) outstanding(p *peer) bool {
	if s.replica.IsRestored() || p.known.Stated.Restored || p.unread > p.known.Stated.Counter {
		return true
	}
	return s.owes(p) || s.mustFetchFrom(p) || len(s.replica.Stock.MissingChunks()) > 0 && s.replica.Stock.HasChunksFor(p.known)
}

// spoke notes that something which cannot be a replay has come from a peer by a live path.
func (s *Scheduler) spoke(p *peer, from contact) {
	if !s.within(p.spokeAt, tuning.briefFor) {
		p.sent[inReply] = nil
	}
	relayed := p.via != nil && p.via.link.box == nil && s.within(p.spokeAt, tuning.liveFor) && !s.trails(p.via.link)
	slower := p.via != nil && s.prompt(p.via.link) && s.within(p.via.link.promptAt, tuning.partnerFor) && !s.prompt(from.link) && from.link.Role != wire.Direct
	if src := s.heardOn(p, from); (from.link.box == nil || !relayed) && !slower && !s.holdsBack(from.link, p) {
		p.via = src
	}
	if p.known.Route == "" || !s.within(p.spokeAt, tuning.liveFor) || from.link.Role == wire.Direct {
		p.known.Route = from.link.Role.String()
	}
	if p.presence != here {
		p.stalledAt = 0
		s.uploads.reviewUploads()
	}
	p.presence, p.spokeAt, p.askedAt = here, s.now, 0
	p.calls.at = 0 // One that is speaking is probably just busy.
}

// heardOn notes the connection that a peer seems to be on. It may be a replay's.
func (s *Scheduler) heardOn(p *peer, from contact) *source {
	src := p.source(from.link, false)
	// The statement may have come by another link first.
	if src.conn != 0 && src.conn != from.conn && p.known.Stated.Counter > src.counter && !s.mayBeCopied(p) {
		s.reconnected(src)
	}
	src.conn, src.counter, src.heard, src.outlived = from.conn, p.known.Stated.Counter, true, false
	return src
}

func (p *peer) heardBy(l *link) bool {
	return slices.ContainsFunc(p.sources, func(src *source) bool { return src.heard && src.link == l })
}

// preferRelay moves a peer that has just spoken through a mailbox to a relay that has carried the same, and reports whether it did.
func (s *Scheduler) preferRelay(p *peer, from contact) bool {
	moves := from.link.Role == wire.Relay && p.via != nil && p.via.link.box != nil && s.within(p.spokeAt, tuning.liveFor) && !s.holdsBack(from.link, p)
	if moves {
		p.via = s.heardOn(p, from)
	}
	return moves
}

// loseSources forgets the ways to a peer that a link gave.
func (s *Scheduler) loseSources(p *peer, l *link) {
	p.sources = slices.DeleteFunc(p.sources, func(src *source) bool { return src.link == l })
	if p.via == nil || p.via.link != l {
		return
	}
	p.via = nil
	if i := slices.IndexFunc(p.sources, func(src *source) bool { return src.heard }); i >= 0 {
		p.via = p.sources[i]
	} else if p.presence == here {
		p.presence = unsure
	}
}

// Route names the best open path on which a peer has been heard, or else the last.
func (s *Scheduler) Route(id format.DeviceID) string {
	p := s.peer(id)
	if p == nil {
		return "none"
	}
	for _, role := range []wire.Role{wire.Direct, wire.Relay} {
		if slices.ContainsFunc(p.sources, func(src *source) bool { return src.heard && src.link.Role == role }) {
			return role.String()
		}
	}
	if p.known.Route == "" || s.online && p.known.Route == wire.Direct.String() {
		return "none"
	}
	return p.known.Route
}

// Spared reports whether authors have said that a peer holds all that its own statement lacks.
func (s *Scheduler) Spared(id format.DeviceID) bool {
	p := s.peer(id)
	return p != nil && !s.owes(p)
}
