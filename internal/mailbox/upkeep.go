package mailbox

import (
	"cmp"
	"context"
	"time"

	"keystead.example/keystead/internal/wire"
)

const (
	measureEvery = time.Second
	// The sweep visits sweepStep boxes a second and rests between passes. It
	// also rests after a start and after the wall clock has jumped, so that a
	// clock that is wrong for a few minutes deletes nothing.
	sweepStep = 256
	sweepRest = 30 * time.Minute
)

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (s *Service) measure() error {
	u, err := s.store.usage()
	if err == nil {
		s.usage.Store(&u)
	}
	return err
}

func (s *Service) watchDisk(ctx context.Context) {
	wasTight := false
	for sleep(ctx, measureEvery) {
		s.report(s.measure())
		u := s.usage.Load()
		tight := s.tight()
		if tight && !wasTight {
			s.log.Warn("mailbox is nearly full and takes no more parts", "used", u.used, "limit", s.maxDisk, "free", u.free)
		}
		wasTight = tight
	}
}

func (s *Service) tight() bool { return s.room().Parts < wire.MaxData }

// reclaim compacts the store whenever it is nearly full and a twentieth of it is garbage.
func (s *Service) reclaim(ctx context.Context) {
	for sleep(ctx, measureEvery) {
		if !s.tight() || s.store.garbage.Load() <= s.usage.Load().used/20 {
			continue
		}
		s.store.garbage.Store(0)
		if err := s.store.reclaim(ctx); ctx.Err() == nil {
			s.report(err)
		}
	}
}

func (s *Service) sweep(ctx context.Context) {
	var after *wire.Name
	for pause := sweepRest; ; {
		// Round(0) drops the monotonic reading, which would hide a jump.
		expected := s.now().Round(0).Add(pause)
		if !sleep(ctx, pause) {
			return
		}
		now := s.now().Round(0)
		if pause = sweepRest; now.Sub(expected).Abs() > time.Hour {
			continue
		}
		if after = s.sweepAfter(now, after); after != nil {
			pause = time.Second
		}
	}
}

// sweepAfter expires the next few boxes, and returns where to go on, or nil at the end.
func (s *Service) sweepAfter(now time.Time, after *wire.Name) *wire.Name {
	names, err := s.boxes.List(after, sweepStep)
	s.report(err)
	for _, box := range names {
		s.locks.with(box, func() {
			wrote, err := s.boxes.Expire(now, box)
			s.report(err)
			if wrote {
				s.metrics.swept.Inc()
			}
		})
	}
	last := cmp.Or(after, new(wire.Name))
	if len(names) > 0 {
		last = &names[len(names)-1]
	}
	switch {
	case len(names) == sweepStep:
		return last
	case err != nil && last[0] < 0xff: // feel for the end of a damaged block
		return &wire.Name{last[0] + 1}
	}
	return nil
}
