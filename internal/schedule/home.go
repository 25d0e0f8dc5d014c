package schedule

import "keystead.example/keystead/internal/wire"

// hasMoved reports whether a link is at the vault's first address, and that is no longer its current one.
func (s *Scheduler) hasMoved(l *link) bool {
	if l.place != s.x.HomeSecret() {
		return false
	}
	_, removal := s.x.Rendezvous()
	return removal != nil
}

// visitHome ends a visit to the mailboxes at home, once each has done its job or failed.
func (s *Scheduler) visitHome() {
	// The links are chosen at the end of a Flush, so a visit that has only now fallen due has none yet.
	chosen := s.visitingHome && s.atlas != nil && s.rampAt == 0
	if s.visitingHome = s.x.OwesHomeVisit(); !s.visitingHome || !chosen {
		return
	}
	atHome := func(l *link) bool { return l.Role == wire.Mailbox && l.wanted && l.place == s.x.HomeSecret() }
	done := func(l *link) bool {
		b := l.box
		return atHome(l) && b != nil && b.Answered() && (!b.LacksDismissal() || b.pause.at > s.now)
	}
	if s.anyLink(done) && !s.anyLink(func(l *link) bool { return atHome(l) && !l.failing && !done(l) }) {
		s.x.NoteHomeVisit()
	}
}
