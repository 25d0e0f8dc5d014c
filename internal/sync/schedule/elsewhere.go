package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A folder and its running copy are one peer, so what either says ends all retries to both. On a path that they share,
// each sees the other's letters. This file covers the rest: a statement goes wherever one of them may have missed out.
// It asks for no answer, so it costs one small letter where there is no copy.

// mindCopies follows news from a peer by a live path. A copy of that peer may be left behind if the news has brought
// revisions, or follows other signs of one.
func (sp *speaker) mindCopies(p *peer.Peer, m peer.Delivery) {
	s := sp.s
	if m.Progress && len(m.Acts)+len(m.Revisions) > 0 || s.peers.MayBeCopied(p) && p.Known.News == p.Known.Stated.Counter {
		p.DoubtedAt = s.clock.Now
		s.clock.Sooner(&p.ElsewhereAt, s.links.InCrowd(tuning.LiveFor, tuning.HolderWait)) // By then a single device has usually spoken on its other paths too.
	}
}

// elsewhereAt is when tellElsewhere must next run. Peers that have spoken at about the same time share one step.
func (sp *speaker) elsewhereAt() (at time.Duration) {
	var first time.Duration
	for _, p := range sp.s.peers.All {
		if p.ElsewhereAt > sp.s.clock.Now && (first == 0 || p.ElsewhereAt < first) {
			first = p.ElsewhereAt
		}
	}
	for _, p := range sp.s.peers.All {
		if p.ElsewhereAt <= first+tuning.LiveFor {
			at = max(at, p.ElsewhereAt)
		}
	}
	return at
}

// tellElsewhere sends this device's statement by the paths on which such a peer has been silent since.
// A copy there finds what it lacks, or an echo of a statement that it never made.
func (sp *speaker) tellElsewhere() {
	s := sp.s
	due := s.peers.That(func(p *peer.Peer) bool {
		return s.clock.Passed(p.ElsewhereAt) && !s.links.Jammed() || p.ElsewhereAt != 0 && s.links.Leaving
	})
	if len(due) == 0 {
		return
	}
	usual := s.peers.PushLinks()
	for _, l := range s.links.All {
		sp.stateOn(l, slices.DeleteFunc(slices.Clone(due), func(p *peer.Peer) bool { return !sp.mayLagOn(p, l, usual) }))
	}
	for _, p := range due {
		p.ElsewhereAt = 0
	}
}

// mayLagOn reports whether a link may lead to a copy that has not had the peer's latest news.
func (sp *speaker) mayLagOn(p *peer.Peer, l *link.Link, usual []*link.Link) bool {
	if !p.HeardBy(l) {
		// A peer answers on only one relay. But a copy on another would have answered a greeting that has just gone.
		return l.Role == wire.Relay && slices.Contains(usual, l) && p.DoubtedAt > sp.greeting.at+tuning.LiveFor
	}
	src := p.Source(l, false)
	if sp.s.peers.MayBeCopied(p) {
		return src.CarriedAt < p.DoubtedAt
	}
	return l.Box == nil && src.Written != p.Written() // No edit is pushed to a mailbox while a relay works.
}

func (sp *speaker) noteCarried(src *peer.Source) {
	src.CarriedAt, src.Written = sp.s.clock.Now, src.Peer.Written()
}

// showSelf speaks once on each relay, even if all peers had answered before it opened, since a copy may have spoken
// there meanwhile. For a copy that reaches no relay, it sends the first mailbox a call that names nobody.
func (sp *speaker) showSelf() {
	s := sp.s
	for _, l := range s.links.All {
		switch {
		case !l.Open || l.Shown || l.Greet || l.Standby || l.Connecting() || s.links.Jammed():
		case l.Role == wire.Relay && !l.Leased:
			if sp.stateOn(l, s.peers.All); l.Spare {
				s.calls.callNobody(l) // Peers that hold that statement take it for a replay.
			}
		case l == s.boxes.traceLink() && s.boxes.upkeepAt == 0:
			l.Shown = true
			s.calls.callNobody(l)
		}
	}
}

// takeOwnCall follows such a call in this device's name. The peers are asked once its sender has had time to greet them.
func (sp *speaker) takeOwnCall() {
	if r := &sp.s.rival; !r.hinted {
		r.hinted, r.hint.At = true, max(r.hint.At, sp.s.clock.Now+tuning.LiveFor)
	}
}

func (sp *speaker) stateOn(l *link.Link, readers []*peer.Peer) {
	s := sp.s
	if len(readers) > 0 {
		s.links.SendTo(link.Contact{Link: l}, s.peers.Seal(s.x.Letter(format.Tell), nil, peer.Known(readers...)...))
	}
}
