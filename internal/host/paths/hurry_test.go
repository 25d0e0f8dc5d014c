package paths

import (
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// capped has the first server refuse for its monthly cap until it has just been dialled, and then raises the cap.
func (w *world) capped(t *testing.T) {
	s := w.servers[0]
	s.refusal.Store(&wire.Refusal{Code: wire.RefusedBusy, Limit: wire.LimitMonth, RetryAfter: time.Hour})
	s.stop()
	s.down.Store(false)
	time.Sleep(5 * time.Minute)
	dials := s.dials.Load()
	within(t, 5*time.Minute, "a dial", func() bool { return s.dials.Load() > dials })
	s.refusal.Store(nil)
}

func TestAServerIsFoundInTimeOnceItsCapIsRaised(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.capped(t)
		within(t, MaxBackoff+TurnGap, "the return", func() bool { return w.up() == 2 })
	})
}

func TestASyncEndsTheWaitThatAServerAskedFor(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.capped(t)
		defer w.Hurry(time.Time{})()
		if synctest.Wait(); w.up() != 2 {
			t.Error(w.Info())
		}
	})
}

func TestOnlyAnAnswerIsARefusal(t *testing.T) {
	inWorld(t, 3, func(t *testing.T, w *world) {
		closed, silent, busy := w.servers[0], w.servers[1], w.servers[2]
		silent.unreachable.Store(true)
		busy.refusal.Store(&wire.Refusal{Code: wire.RefusedBusy})
		for _, s := range w.servers {
			s.stop()
		}
		busy.down.Store(false)
		time.Sleep(time.Minute)
		w.handling.Lock()
		defer w.handling.Unlock()
		refused := map[wire.Path]bool{}
		for _, e := range w.events {
			refused[e.Path] = refused[e.Path] || e.Refused
		}
		if !refused[closed.path] || refused[silent.path] || refused[busy.path] {
			t.Error(refused)
		}
	})
}

func TestAMailboxWhoseTransferStandsStillFailsItsCheck(t *testing.T) {
	const mailbox = 2
	inWorld(t, 3, func(t *testing.T, w *world) {
		w.Send(w.paths[mailbox], &wire.FetchRange{Length: 1})
		time.Sleep(10 * time.Second)
		w.Drop(w.paths[mailbox]) // as the sync core does
		time.Sleep(time.Second)
		if check := w.Diagnose(t.Context())[mailbox]; check.OK || check.Detail != errStalled.Error() {
			t.Errorf("%+v", check)
		}
		if time.Sleep(time.Minute); !w.Diagnose(t.Context())[mailbox].OK {
			t.Error("it still fails a minute later")
		}
	})
}
