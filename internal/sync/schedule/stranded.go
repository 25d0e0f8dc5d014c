package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/sync/tally"
)

// Stranded reports whether a later edition of the list may be the cure: many of the vault's servers are failing, or a lost device was on one.
func (s *Scheduler) Stranded() bool {
	if s.atlas == nil || !s.online {
		return false
	}
	// A server that hangs fails its dial only after the sync that needs it has ended.
	overdue := s.round.inquiries > 0 && s.clock.Passed(s.round.inquiredAt+max(tuning.LiveFor, 2*s.links.Patience())) && !s.links.Slow()
	failing := func(route int) bool {
		l := s.dials.routed[route]
		return l.Failing || overdue && l.Wanted && !l.Welcomed && l.Since <= s.round.inquiredAt+tuning.HedgeAfter
	}
	short := func(site routes.Site) bool {
		counted := slices.DeleteFunc(slices.Clone(site.Mailboxes), func(route int) bool { return !site.Counts(route) })
		works := func(routes []int) int { return len(slices.DeleteFunc(slices.Clone(routes), failing)) }
		enough := works(counted) >= max(tally.ToRead(len(counted)), tally.ToWrite(len(counted))) && works(site.Six()) >= tally.ToRead(len(site.Six()))
		return !site.Ended && !site.Own && !enough
	}
	return s.dials.cutOff != 0 || s.replica.Places.AwaitsEdition() || len(s.atlas.Sites(short)) > 0
}

// InquiredAt returns when the latest inquiry began, or zero if none is under way.
func (s *Scheduler) InquiredAt() time.Duration {
	if s.round.inquiries == 0 {
		return 0
	}
	return s.round.inquiredAt
}
