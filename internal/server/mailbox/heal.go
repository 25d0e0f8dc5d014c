package mailbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/wholefile"
)

// A life of the mailbox is one open store with one secret behind its incarnations. Damage
// to the store ends the life: all its files are set aside, and the next life starts empty.
// No receipt of one life can contradict a receipt of another.

const (
	// A disk that damages more than maxHeals stores within healWindow needs a person.
	maxHeals   = 3
	healWindow = time.Hour
	// closeWithin bounds the wait for a life's end, which a full or hung disk can hold up
	// for ever. Leaving a store open is safe: it is what a crash does.
	closeWithin = 4 * time.Second
	// stalledAfter is how long writes may make no progress before the health check fails.
	stalledAfter = 10 * time.Second
)

var (
	errHealing = errors.New("the store is damaged, and is being replaced")
	errFull    = errors.New("the disk or the store is full")
	errStalled = errors.New("writes to the disk are stalled")
	errHeldUp  = errors.New("the disk is full or stalled, so the store was left open; all that it signed for is on disk")
)

// Health returns why the mailbox cannot store what devices bring, or nil.
func (s *Service) Health() error {
	switch {
	case s.alive.Err() != nil:
		return context.Cause(s.alive)
	case s.healing.Load():
		return errHealing
	case !s.room().NewBox:
		return errFull
	case s.disk.commits.stalledFor() > stalledAfter:
		return errStalled
	}
	return nil
}

// Alive ends when the mailbox has met something that it cannot heal. Its owner should
// then stop serving. Close returns the cause, with the step that repairs it.
func (s *Service) Alive() context.Context { return s.alive }

// begin starts a life on the store that is there, or on an empty one if that is damaged.
func (s *Service) begin() error {
	err := s.openLife()
	if wholefile.NoSpace(err) { // as under a quota, which the free space does not show
		s.report(s.aside.tidy(true))
	}
	if err == nil || !isDamage(err) {
		return err
	}
	return s.startAfresh(err)
}

func (s *Service) startAfresh(damage error) error {
	s.failures.Add(1)
	err := s.aside.take(s.dir)
	s.log.Error("the mailbox's store is damaged, so it is set aside and an empty one is started; devices will refill it",
		"error", damage, "moved_to", s.aside.place())
	if err != nil {
		return err
	}
	s.resets.Add(1)
	s.usage.Store(new(usage))
	return s.openLife()
}

// openLife needs s.open, or that nothing else runs yet.
func (s *Service) openLife() error {
	s.tidyAside()
	s.disk.readOnly.Store(s.cramped())
	store, err := openDiskStore(s.disk, s.dir, s.config.Cache, s.report)
	if err != nil {
		return err
	}
	s.store = store
	var boxes *Boxes
	err = store.starting(func() (err error) {
		boxes, err = NewBoxes(store, s.config.Key, rand.Reader, s.config.Quota)
		return err
	})
	if err == nil {
		s.boxes, boxes.memory.limit = boxes, s.config.WakeCache
		err = s.measure()
	}
	if err != nil {
		s.store = nil
		if cause := context.Cause(store.broken); errors.Is(err, errLogWrite) || cause != nil && !isDamage(cause) {
			return err // The store is left open: Pebble cannot close after a failed write.
		}
		return errors.Join(err, store.close())
	}
	ctx, stop := context.WithCancel(context.Background())
	s.stopUpkeep = stop
	s.upkeep.Go(func() { s.watchDisk(ctx) })
	if s.disk.readOnly.Load() {
		s.upkeep.Go(func() { s.awaitRoom(ctx) })
	} else {
		s.upkeep.Go(func() { s.reclaim(ctx) })
		s.upkeep.Go(func() { s.sweep(ctx) })
	}
	first, err := boxes.List(nil, sweepStep)
	s.report(err)
	s.upkeep.Go(func() { s.warm(ctx, first) })
	return nil
}

// endLife waits for the requests in progress and closes the store. If it returns nil, the
// caller holds s.open. Otherwise the store is closed whenever the disk allows.
func (s *Service) endLife() error {
	s.stopUpkeep()
	s.disk.pacer.off.Store(true)
	ended, givenUp := make(chan struct{}), make(chan struct{})
	go func() {
		s.upkeep.Wait()
		s.open.Lock()
		s.report(s.store.close())
		s.store = nil
		select {
		case ended <- struct{}{}:
		case <-givenUp:
			s.open.Unlock()
		}
	}()
	select {
	case <-ended:
		s.disk.pacer.off.Store(false)
		return nil
	case <-time.After(cmp.Or(s.config.CloseWithin, closeWithin)):
		close(givenUp)
		return errHeldUp
	}
}

// supervise starts a new life whenever one is damaged, until the mailbox closes or fails.
func (s *Service) supervise() error {
	var heals []time.Time
	for {
		select {
		case <-s.closing:
			if err := s.endLife(); err != nil {
				return err
			}
			s.open.Unlock()
			return s.lock.Close()
		case <-s.store.broken.Done():
		}
		cause := context.Cause(s.store.broken)
		heals = slices.DeleteFunc(heals, func(t time.Time) bool { return time.Since(t) > healWindow })
		var err error
		switch {
		case errors.Is(cause, errRoomAgain):
			err = s.resume()
		case !isDamage(cause):
			err = cause
			s.stopUpkeep() // The store is left open: Pebble cannot close after a failed write.
		case len(heals) >= maxHeals:
			err = fmt.Errorf("it has been damaged %d times in an hour, so the disk or the memory is failing: %w", len(heals)+1, cause)
			s.stopUpkeep()
		default:
			heals = append(heals, time.Now())
			err = s.heal(cause)
		}
		if err != nil {
			err = withRepair(err, s.dir)
			s.fail(err)
			return err
		}
	}
}

// heal replaces the store. Requests wait meanwhile, and are answered by the new life.
func (s *Service) heal(damage error) error {
	s.healing.Store(true)
	defer s.healing.Store(false)
	if err := s.endLife(); err != nil {
		// The damage may be what holds it up, and must not do so again at the next start.
		return errors.Join(damage, err, s.aside.take(s.dir))
	}
	return s.admit(s.startAfresh(damage))
}

// admit lets in the requests that waited for a new life, whose start had the result err.
func (s *Service) admit(err error) error {
	s.open.Unlock()
	if err == nil && s.config.Emptied != nil {
		s.config.Emptied()
	}
	return err
}
