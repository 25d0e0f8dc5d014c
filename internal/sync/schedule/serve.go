package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/replica"
)

// serving is what peers pull from this device.
type serving struct {
	s *Scheduler

	pulls      []request
	servedAt   time.Duration
	lastServed *peer
	turns      gauge.Turns
}

func (sv *serving) serve() {
	s := sv.s
	for _, r := range sv.pulls {
		switch {
		case !s.answerable(r):
		case !s.replica.Self().Paired():
			if r.Stated != nil {
				s.speaker.greetings, s.again = append(s.speaker.greetings, r), true
			}
		case r.Purpose == format.PullRange:
			sv.serveRange(r)
		default:
			sv.servePull(r)
		}
	}
	sv.pulls = nil
	if sv.servedAt != 0 && !s.within(sv.servedAt, gauge.TurnFor) {
		sv.servedAt = 0
		s.x.Rest()
	}
}

func (sv *serving) servePull(r request) {
	s := sv.s
	x, p := s.x, r.peer
	letter := new(format.Letter)
	if row := r.Stated.Row(s.replica.ID()); row == nil || row.Echo != s.replica.Statement().Counter {
		letter = x.Letter(format.Tell)
	}
	letter.Purpose, letter.Serial = format.Answer, r.Serial
	var nodes []*history.Node
	if r.Purpose == format.Pull {
		nodes = sv.encloseBacklog(letter, p, r.asker())
	} else {
		x.OfferChunks(letter, s.replica.Chunks().WantsOf(r.Letter), sv.inlineLimit())
	}
	s.sendTo(r.contact, s.seal(letter, nodes, p.known))
}

// encloseBacklog adds what an asker lacks to an answer, or an offer of it. A peer that has just been sent much may
// only be waiting for that, so it is offered the next lot.
func (sv *serving) encloseBacklog(letter *format.Letter, p *peer, asker *replica.Peer) []*history.Node {
	s := sv.s
	room := sv.inlineLimit()
	if s.within(p.enclosedAt, tuning.holderWait) && p.known.Echoed < p.enclosedWith {
		room = tuning.narrowInline
	}
	nodes := s.x.EncloseBacklog(letter, s.speaker.urgentActs(inReply, p), p.known, asker, room)
	if len(offers.Within(nodes, offers.NodeSize, 2*tuning.narrowInline)) < len(nodes) {
		p.enclosedAt, p.enclosedWith = s.now, s.replica.Statement().Counter
	}
	return nodes
}

// inlineLimit bounds what rides in an answer. Over a jammed link more than a little is offered, so that it goes up once.
func (sv *serving) inlineLimit() int {
	if sv.s.narrow() && sv.s.jammed() {
		return tuning.narrowInline
	}
	if sv.s.tripsAreDear() {
		return exchange.PageLimit
	}
	return exchange.InlineLimit
}

func (sv *serving) serveRange(r request) {
	s := sv.s
	p := r.peer
	p.stalledAt = 0
	piece := &format.Piece{ID: r.Range.ID, Offset: r.Range.Offset, Busy: true}
	queued := s.repeatsRange(p, r.Range) && s.jammed()
	switch {
	case r.Range.Idle || !queued && !sv.crowded(p) && (!s.x.Authored(p.known, r.Range.ID) || sv.turns.Admit(p.known.ID, r.Range, s.own.PeerDistance(), s.now)):
		piece, sv.servedAt, sv.lastServed = s.x.Piece(p.known, r.Range), s.now, p
	case s.throttle(&p.source(r.link, false).refusedAt, tuning.gather):
		p.calls.at = s.now + tuning.presentGap // It will ask again.
	default:
		return // One refusal does for a window of requests.
	}
	s.sendTo(r.contact, s.x.SealFull(&format.Letter{Piece: piece, Full: s.narrow() && s.full()}, p.known))
}

// crowded reports whether the link is narrow, and another reader has the use of it.
func (sv *serving) crowded(p *peer) bool {
	s := sv.s
	return sv.lastServed != p && (s.jammed() || s.narrow()) && sv.servedAt != 0 && !s.timedOut(sv.servedAt+gauge.TurnFor)
}
