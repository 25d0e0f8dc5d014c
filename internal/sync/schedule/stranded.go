package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/tally"
)

// Stranded reports whether so many of the vault's servers are failing that a later edition of its list may be the cure.
func (s *Scheduler) Stranded() bool {
	if s.atlas == nil || !s.online {
		return false
	}
	failing := func(route int) bool { return s.dials.routed[route].Failing }
	anchors := s.atlas.CountedHere().Anchors
	working := slices.DeleteFunc(slices.Clone(anchors), failing)
	return s.dials.cutOff != 0 || len(working) < tally.ToRead(len(anchors)) || s.atlas.Working(failing) < tally.ToRead(len(s.atlas.Current()))
}

// InquiredAt returns when the latest inquiry began, or zero if none is under way.
func (s *Scheduler) InquiredAt() time.Duration {
	if s.round.inquiries == 0 {
		return 0
	}
	return s.round.inquiredAt
}
