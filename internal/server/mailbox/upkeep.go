package mailbox

import (
	"context"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	measureEvery = time.Second
	// The sweep visits sweepStep boxes a second and rests between passes. It
	// also rests after a start and after the wall clock has jumped, so that a
	// clock that is wrong for a few minutes deletes nothing.
	sweepStep = 256
	sweepRest = 30 * time.Minute
	// warmPause leaves a single core to requests for about half of the time that warming takes.
	warmPause = 2 * time.Millisecond
)

func (s *Service) measure() error {
	u, err := s.store.usage()
	if err == nil {
		s.usage.Store(&u)
	}
	return err
}

func (s *Service) watchDisk(ctx context.Context) {
	wasTight := false
	for {
		u, tight := s.usage.Load(), s.tight()
		sizes := []any{"used", u.used, "limit", s.config.MaxDisk, "free", u.free}
		switch {
		case tight && !wasTight:
			s.log.Warn("the mailbox is full or nearly so, and refuses bulk data", sizes...)
		case wasTight && !tight:
			s.log.Info("the mailbox has room again", sizes...)
		}
		if wasTight = tight; sleep.For(ctx, measureEvery) != nil {
			return
		}
		s.tidyAside()
		s.report(s.measure())
	}
}

// tidyAside lets a damaged store stay only while it and the live one together leave room.
func (s *Service) tidyAside() {
	size := s.aside.size.Load()
	if size == 0 {
		return
	}
	disk, err := s.disk.GetDiskUsage(s.dir)
	if err != nil { // The store's folder has just been moved.
		disk, err = s.disk.GetDiskUsage(s.config.Dir)
	}
	both := usage{used: s.usage.Load().used + size, free: int64(disk.AvailBytes), size: int64(disk.TotalBytes)}
	s.report(s.aside.tidy(err != nil || both.room(s.config.MaxDisk).Parts < wire.MaxData))
}

func (s *Service) tight() bool { return s.room().Parts < wire.MaxData }

// reclaim compacts the store whenever it is nearly full and a twentieth of it is garbage.
func (s *Service) reclaim(ctx context.Context) {
	for sleep.For(ctx, measureEvery) == nil {
		if !s.tight() || s.store.garbage.Load() <= s.usage.Load().used/20 {
			continue
		}
		s.store.garbage.Store(0)
		if err := s.store.reclaim(ctx); ctx.Err() == nil {
			s.report(err)
		}
	}
}

// warm brings the indexes into memory, from names on, since a crowd often follows a start. Without it the first wake of each box costs twice as much.
func (s *Service) warm(ctx context.Context, names []wire.Name) {
	for room := s.config.WakeCache / 2; len(names) > 0 && room > 0 && sleep.For(ctx, warmPause) == nil; {
		for _, box := range names {
			s.locks.with(box, func() {
				value, err := (&draft{Boxes: s.boxes}).get(indexKey(box))
				s.report(err)
				room -= weight(value)
			})
		}
		var err error
		names, err = s.boxes.List(&names[len(names)-1], sweepStep)
		s.report(err)
	}
}

func (s *Service) sweep(ctx context.Context) {
	var after *wire.Name
	for pause := sweepRest; ; {
		// Round(0) drops the monotonic reading, which would hide a jump.
		expected := s.config.Now().Round(0).Add(pause)
		if sleep.For(ctx, pause) != nil {
			return
		}
		now := s.config.Now().Round(0)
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
			if s.mend(box, err) && s.config.Discarded != nil {
				s.config.Discarded(box)
			}
			if wrote {
				s.metrics.swept.Inc()
			}
		})
	}
	if len(names) < sweepStep {
		return nil
	}
	return &names[len(names)-1]
}
