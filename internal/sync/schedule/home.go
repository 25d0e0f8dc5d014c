package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
)

// earlierListsFor is how long the mailboxes of earlier lists have, once the others at home have been read.
const earlierListsFor = 15 * time.Second

// hasMoved reports whether a link is at the vault's first address, and that is no longer its current one.
func (dp *depositor) hasMoved(l *link.Link) bool {
	if l.Place != dp.s.replica.Places.HomeSecret() {
		return false
	}
	_, removal := dp.s.replica.Places.Rendezvous()
	return removal != nil
}

// visitHome ends a visit to the mailboxes at home, once each has done its job or failed.
func (dp *depositor) visitHome() {
	s := dp.s
	// The links are chosen at the end of a Flush, so a visit that has only now fallen due has none yet.
	chosen := dp.visitingHome && s.atlas != nil && s.dials.ramp.Over()
	if dp.visitingHome = s.replica.Places.OwesHomeVisit(); !dp.visitingHome || !chosen {
		return
	}
	atHome := func(l *link.Link) bool {
		return l.Role == wire.Mailbox && l.Wanted && !l.Standby && l.Place == s.replica.Places.HomeSecret()
	}
	done := func(l *link.Link) bool {
		b := l.Box
		return atHome(l) && b != nil && b.Answered() && (!b.LacksDismissal() || b.Pause.At > s.clock.Now)
	}
	// An earlier list's servers may be gone for good, so the visit does not wait for them.
	awaited := func(l *link.Link) bool { return atHome(l) && !l.Failing && !done(l) && !s.OnlyVisits(l.Path) }
	if s.links.Any(done) && !s.links.Any(awaited) {
		s.replica.Places.NoteHomeVisit()
		if s.links.Any(func(l *link.Link) bool { return l.Wanted && s.OnlyVisits(l.Path) }) {
			s.dials.visitEnds = s.clock.Now + earlierListsFor
		}
	}
}

// forwarding returns the acts to leave in a mailbox of a list that the owner has replaced, or nil.
func (dp *depositor) forwarding(l *link.Link) []*format.Revision {
	s := dp.s
	if s.atlas == nil || len(s.peers.All) == 0 {
		return nil
	}
	if act := s.atlas.FormerList(l.Path); act != nil {
		return s.replica.Offers.ListsAfter(act)
	}
	return nil
}

// OnlyVisits reports whether a mailbox is on a list that the vault has left, so that its answer says nothing of peers' news.
func (s *Scheduler) OnlyVisits(path wire.Path) bool {
	return s.atlas != nil && s.atlas.OnlyVisited(path)
}
