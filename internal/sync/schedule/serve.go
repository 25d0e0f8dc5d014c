package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/replica"
)

// serving is what peers pull from this device.
type serving struct {
	s *Scheduler

	pulls      []peer.Request
	servedAt   time.Duration
	lastServed *peer.Peer
	turns      gauge.Turns
}

func (sv *serving) serve() {
	s := sv.s
	for _, r := range sv.pulls {
		switch {
		case !s.peers.Answerable(r):
		case !s.replica.Self().Paired():
			if r.Stated != nil {
				s.speaker.greetings, s.clock.Again = append(s.speaker.greetings, r), true
			}
		case r.Purpose == format.PullRange:
			sv.serveRange(r)
		default:
			sv.servePull(r)
		}
	}
	sv.pulls = nil
	if sv.servedAt == 0 {
		return
	}
	// Uploads wait for readers, and for the link to drain. Both are over once those have said that they have all.
	reading := s.peers.Any(func(p *peer.Peer) bool { return (p == sv.lastServed || p.Presence == peer.Here) && s.peers.Owes(p) })
	if !reading {
		s.links.Own.Confirmed(sv.servedAt, s.clock.Now)
	}
	if !reading || !s.clock.Within(sv.servedAt, gauge.TurnFor) {
		sv.servedAt = 0
		s.x.Rest()
	}
}

func (sv *serving) servePull(r peer.Request) {
	s := sv.s
	x, p := s.x, r.Peer
	letter := new(format.Letter)
	if row := r.Stated.Row(s.replica.ID()); row == nil || row.Echo != s.replica.Statement().Counter {
		letter = x.Letter(format.Tell)
	}
	letter.Purpose, letter.Serial = format.Answer, r.Serial
	var nodes []*history.Node
	switch {
	case r.Purpose == format.Pull:
		nodes = sv.encloseBacklog(letter, p, r.Asker())
	case s.peers.Repeated(r):
		x.OfferChunks(letter, s.replica.Chunks.WantsOf(r.Letter), 0) // The last answer may have been too large for its path.
	default:
		x.OfferChunks(letter, s.replica.Chunks.WantsOf(r.Letter), min(sv.inlineLimit(p), exchange.InlineLimit)) // An edit cannot pass a letter.
	}
	s.links.SendTo(r.Contact, s.peers.Seal(letter, nodes, p.Known))
}

// encloseBacklog adds what an asker lacks to an answer, or an offer of it. A peer that has just been sent much may
// only be waiting for that, so it is offered the next lot.
func (sv *serving) encloseBacklog(letter *format.Letter, p *peer.Peer, asker *replica.Peer) []*history.Node {
	s := sv.s
	room := sv.inlineLimit(p)
	if s.clock.Within(p.EnclosedAt, tuning.HolderWait) && p.Known.Echoed < p.EnclosedWith {
		room = tuning.NarrowInline
	}
	// The last answer may have been too large for its path. An offer is small, and lets the peer look for a better one.
	if s.clock.Within(p.InlinedAt, tuning.HolderWait) && !s.replica.Graph().Cover(p.Inlined.Author, asker.Frontier, history.Likely).HasRef(p.Inlined) {
		room = 0
	}
	nodes := s.x.EncloseBacklog(letter, s.peers.UrgentActs(peer.InReply, p), p.Known, asker, room)
	if len(nodes) > 0 {
		p.Inlined, p.InlinedAt = nodes[0].Ref, s.clock.Now
	}
	if len(letters.Within(nodes, letters.NodeSize, 2*tuning.NarrowInline)) < len(nodes) {
		p.EnclosedLast = nodes[len(nodes)-1].Ref
		p.EnclosedAt, p.EnclosedWith = s.clock.Now, s.replica.Statement().Counter
	}
	return nodes
}

// inlineLimit bounds what rides in an answer. Over a jammed link more than a little is offered, so that it goes up once.
func (sv *serving) inlineLimit(p *peer.Peer) int {
	s := sv.s
	if s.links.Narrow() && s.links.Jammed() {
		return tuning.NarrowInline
	}
	if s.links.TripsAreDear() && !sv.mayBeNarrow(p) {
		return exchange.PageLimit
	}
	return exchange.InlineLimit
}

// mayBeNarrow reports whether a peer's link may be unfit for a whole page in one letter, which cannot be resumed. One peer on
// a narrow link answers as late as a crowd does. One with other acts may be too new to know its link, and is sent those too.
func (sv *serving) mayBeNarrow(p *peer.Peer) bool {
	s, last := sv.s, p.EnclosedLast
	missedLast := last.Seq != 0 && !s.replica.Graph().Cover(last.Author, p.Known.Frontier, history.Likely).HasRef(last)
	return missedLast || s.clock.Within(p.SaidFullAt, tuning.FocusFor) || p.Known.Stated.Roster != s.replica.Roster().Digest
}

func (sv *serving) serveRange(r peer.Request) {
	s := sv.s
	p := r.Peer
	p.StalledAt = 0
	piece := &format.Piece{ID: r.Range.ID, Offset: r.Range.Offset, Busy: true}
	queued := s.peers.RepeatsRange(p, r.Range) && s.links.Jammed()
	switch {
	case r.Range.Idle || !queued && !sv.crowded(p) && (!s.x.Authored(p.Known, r.Range.ID) || sv.turns.Admit(p.Known.ID, r.Range, s.links.Own.PeerDistance(), s.clock.Now)):
		piece, sv.servedAt, sv.lastServed = s.x.Piece(p.Known, r.Range), s.clock.Now, p
	case s.clock.Throttle(&p.Source(r.Link, false).RefusedAt, tuning.Gather):
		p.Calls.At = s.clock.Now + tuning.PresentGap // It will ask again.
	default:
		return // One refusal does for a window of requests.
	}
	s.links.SendTo(r.Contact, s.x.SealFull(&format.Letter{Piece: piece, Full: s.links.Narrow() && s.links.Full()}, p.Known))
}

// crowded reports whether the link is narrow, and another reader has the use of it.
func (sv *serving) crowded(p *peer.Peer) bool {
	s := sv.s
	return sv.lastServed != p && (s.links.Jammed() || s.links.Narrow()) && sv.servedAt != 0 && !s.links.TimedOut(sv.servedAt+gauge.TurnFor)
}
