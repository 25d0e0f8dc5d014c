package schedule

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
)

// A folder and its running copy are one peer, so what either says ends all retries to both. On a path that they share,
// each sees the other's letters. This file covers the rest: a statement goes wherever one of them may have missed out.
// It asks for no answer, so it costs one small letter where there is no copy.

// mindCopies follows news from a peer by a live path. A copy of that peer may be left behind if the news has brought
// revisions, or follows other signs of one.
func (sp *speaker) mindCopies(p *peer, m mail) {
	s := sp.s
	if m.Progress && len(m.Acts)+len(m.Revisions) > 0 || s.mayBeCopied(p) && p.known.News == p.known.Stated.Counter {
		p.doubtedAt = s.now
		s.sooner(&p.elsewhereAt, s.inCrowd(tuning.liveFor, tuning.holderWait)) // By then a single device has usually spoken on its other paths too.
	}
}

// tellElsewhere sends this device's statement by the paths on which such a peer has been silent since.
// A copy there finds what it lacks, or an echo of a statement that it never made.
func (sp *speaker) tellElsewhere() {
	s := sp.s
	due := s.peersThat(func(p *peer) bool {
		return s.passed(p.elsewhereAt) && !s.jammed() || p.elsewhereAt != 0 && s.round.leaving
	})
	if len(due) == 0 {
		return
	}
	usual := s.pushLinks()
	for _, l := range s.links {
		sp.stateOn(l, slices.DeleteFunc(slices.Clone(due), func(p *peer) bool { return !sp.mayLagOn(p, l, usual) }))
	}
	for _, p := range due {
		p.elsewhereAt = 0
	}
}

// mayLagOn reports whether a link may lead to a copy that has not had the peer's latest news.
func (sp *speaker) mayLagOn(p *peer, l *link, usual []*link) bool {
	if !p.heardBy(l) {
		// A peer answers on only one relay. But a copy on another would have answered a greeting that has just gone.
		return l.Role == wire.Relay && slices.Contains(usual, l) && p.doubtedAt > sp.greeting.at+tuning.liveFor
	}
	src := p.source(l, false)
	if sp.s.mayBeCopied(p) {
		return src.carriedAt < p.doubtedAt
	}
	return l.box == nil && src.written != p.written() // No edit is pushed to a mailbox while a relay works.
}

func (sp *speaker) noteCarried(src *source) {
	src.carriedAt, src.written = sp.s.now, src.peer.written()
}

// written returns the number of a peer's latest revision, by its own word.
func (p *peer) written() uint64 { return history.TopOf(p.known.Frontier, p.known.ID) }

// showSelf speaks once on each relay, even if all peers had answered before it opened, since a copy may have spoken
// there meanwhile. For a copy that reaches no relay, it sends the first mailbox a call that names nobody.
func (sp *speaker) showSelf() {
	s := sp.s
	for _, l := range s.links {
		switch {
		case !l.open || l.shown || l.greet || l.standby || l.connecting() || s.jammed():
		case l.Role == wire.Relay && !l.leased:
			if sp.stateOn(l, s.peers); l.spare {
				s.calls.callNobody(l) // Peers that hold that statement take it for a replay.
			}
		case l == s.boxes.traceLink() && s.boxes.choresAt == 0:
			l.shown = true
			s.calls.callNobody(l)
		}
	}
}

// takeOwnCall follows such a call in this device's name. The peers are asked once its sender has had time to greet them.
func (sp *speaker) takeOwnCall() {
	if r := &sp.s.rival; !r.hinted {
		r.hinted, r.hint.at = true, max(r.hint.at, sp.s.now+tuning.liveFor)
	}
}

func (sp *speaker) stateOn(l *link, readers []*peer) {
	s := sp.s
	if len(readers) > 0 {
		s.sendTo(contact{link: l}, s.seal(s.x.Letter(format.Tell), nil, facts(readers...)...))
	}
}
