package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// serving is what peers pull from this device.
type serving struct {
	pulls      []request
	servedAt   time.Duration
	lastServed *peer
	// An attachment or a backlog goes up once. While its author gives it to one reader, the others wait to get it from that one.
	reader     *peer
	readerAt   time.Duration
	readerRate int
	sampledAt  time.Duration // when the turn began, or another last got a window
}

func (s *Scheduler) serve() {
	for _, r := range s.pulls {
		switch {
		case !s.answerable(r):
		case !s.replica.Self().Paired():
			if r.Stated != nil {
				s.greetings, s.again = append(s.greetings, r), true
			}
		case r.Purpose == format.PullRange:
			s.serveRange(r)
		default:
			s.servePull(r)
		}
	}
	s.pulls = nil
	if s.servedAt != 0 && !s.within(s.servedAt, tuning.turnFor) {
		s.servedAt = 0
		s.x.Rest()
	}
}

func (s *Scheduler) servePull(r request) {
	x, p := s.x, r.peer
	letter := new(format.Letter)
	if row := r.Stated.Row(s.replica.ID()); row == nil || row.Echo != s.replica.Statement().Counter {
		letter = x.Letter(format.Tell)
	}
	letter.Purpose, letter.Serial = format.Answer, r.Serial
	var nodes []*history.Node
	if r.Purpose == format.Pull {
		nodes = s.encloseBacklog(letter, p, r.asker())
	} else {
		x.OfferChunks(letter, s.replica.Chunks().WantsOf(r.Letter), s.inlineLimit())
	}
	s.sendTo(r.contact, s.seal(letter, nodes, p.known))
}

// encloseBacklog adds what an asker lacks to an answer, or an offer of it. A peer that has just been sent much may
// only be waiting for that, so it is offered the next lot.
func (s *Scheduler) encloseBacklog(letter *format.Letter, p *peer, asker *replica.Peer) []*history.Node {
	room := s.inlineLimit()
	if s.within(p.enclosedAt, tuning.holderWait) && p.known.Echoed < p.enclosedWith {
		room = tuning.narrowInline
	}
	nodes := s.x.EncloseBacklog(letter, s.urgentActs(inReply, p), p.known, asker, room)
	if len(replica.Within(nodes, replica.NodeSize, 2*tuning.narrowInline)) < len(nodes) {
		p.enclosedAt, p.enclosedWith = s.now, s.replica.Statement().Counter
	}
	return nodes
}

// inlineLimit bounds what rides in an answer. Over a jammed link more than a little is offered, so that it goes up once.
func (s *Scheduler) inlineLimit() int {
	if s.narrow() && s.jammed() {
		return tuning.narrowInline
	}
	return exchange.InlineLimit
}

func (s *Scheduler) serveRange(r request) {
	p := r.peer
	p.stalledAt = 0
	piece := &format.Piece{ID: r.Range.ID, Offset: r.Range.Offset, Busy: true}
	queued := s.repeatsRange(p, r.Range) && s.jammed()
	switch {
	case r.Range.Idle || !queued && !s.crowded(p) && (r.Range.Brief || !s.x.Authored(p.known, r.Range.ID) || s.takeTurn(p, int(r.Range.Rate))):
		piece, s.servedAt, s.lastServed = s.x.Piece(p.known, r.Range), s.now, p
	case s.throttle(&p.refusedAt, tuning.gather):
		p.calls.at = s.now + tuning.presentGap // It will ask again.
	default:
		return // One refusal does for a window of requests.
	}
	s.sendTo(r.contact, s.x.SealFull(&format.Letter{Piece: piece}, p.known))
}

// crowded reports whether the link is narrow, and another reader has the use of it.
func (s *Scheduler) crowded(p *peer) bool {
	return s.lastServed != p && (s.jammed() || s.narrow()) && s.servedAt != 0 && !s.timedOut(s.servedAt+tuning.turnFor)
}

// takeTurn reports whether a peer may have part of what this device has written now. Those that wait get one
// window each, in turn, to measure their rate. A much quicker one takes over, since the first one's link must
// then be the slow one.
func (s *Scheduler) takeTurn(p *peer, rate int) bool {
	taken, sampled := s.within(s.readerAt, tuning.turnFor), s.within(p.sampledAt, tuning.paceLife)
	switch {
	case taken && s.reader == p:
		s.readerAt, s.readerRate = s.now, max(rate, s.readerRate*63/64)
	case s.within(p.sampledAt, tuning.gather/2) && taken:
	case !taken || sampled && rate > 2*s.readerRate:
		s.reader, s.readerAt, s.readerRate, s.sampledAt = p, s.now, rate, s.now
	case !sampled && s.throttle(&s.sampledAt, tuning.liveFor/2):
		p.sampledAt = s.now
	default:
		return s.readerRate > tuning.fastRate
	}
	return true
}
