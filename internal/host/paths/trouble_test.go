package paths

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAServerThatDoesNotServeIsNamedAndNotBlamed(t *testing.T) {
	const mailbox = 2
	inWorld(t, 3, func(t *testing.T, w *world) {
		s := w.servers[mailbox]
		reports := func(want string) {
			t.Helper()
			synctest.Wait()
			status, check := fmt.Sprint(w.Info()[mailbox].Err), w.Diagnose(t.Context())[mailbox]
			if want == "" && (w.Info()[mailbox].Err != nil || !check.OK) {
				t.Fatalf("still %q and %+v", status, check)
			}
			if want != "" && (!strings.Contains(status, want) || !strings.Contains(check.Detail, want) || check.OK || check.Hint == "") {
				t.Fatalf("want %q, got %q and %+v", want, status, check)
			}
		}
		says := func(m wire.Message) {
			t.Helper()
			w.Drop(s.path) // so that the latest connection is not the doctor's
			time.Sleep(time.Minute)
			if err := s.push(m); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}

		says(&wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitDisk})
		w.Drop(s.path) // as the sync core does
		reports("disk or store is full")
		time.Sleep(time.Minute)
		reports("disk or store is full")

		missing := []wire.PartID{{1}}
		says(&wire.CheckedIn{Missing: missing, Limit: wire.LimitAddressBytes})
		reports("daily quota")
		says(&wire.CheckedIn{Missing: missing})
		reports("daily quota")
		says(&wire.CheckedIn{})
		reports("")

		says(&wire.Refusal{Code: wire.RefusedDraining})
		s.stop()
		time.Sleep(time.Minute)
		reports("shutting down")
		s.down.Store(false)
		time.Sleep(time.Minute)
		reports("")

		s.quota.Store(0)
		says(&wire.Refusal{Code: wire.RefusedMalformed})
		reports("is a relay")
	})
}

func TestAProxysIdleLimitIsLearnt(t *testing.T) {
	for _, limit := range []time.Duration{time.Minute, 100 * time.Second} {
		inWorld(t, 5, func(t *testing.T, w *world) {
			limited := w.servers[:3]
			for _, s := range limited {
				s.idleLimit.Store(int64(limit))
				w.Drop(s.path)
			}
			// A route learns from two closes, and each close has the others pinged, so they may learn one after
			// another. That is six closes, and now and then one that meets a ping and teaches nothing.
			time.Sleep(max(10*time.Minute, 10*limit))
			dials, pings := w.dials(), make([]int64, 5)
			for i, s := range w.servers {
				pings[i] = s.pings.Load()
			}
			time.Sleep(time.Hour)
			if w.dials() != dials || w.up() != 5 {
				t.Errorf("with a limit of %v, %d more dials", limit, w.dials()-dials)
			}
			for i, s := range w.servers {
				most := int64(time.Hour/pingEvery) + 1
				if i < len(limited) {
					most = int64(time.Hour/(limit-idleMargin)) + 1
				}
				if sent := s.pings.Load() - pings[i]; sent > most {
					t.Errorf("with a limit of %v, server %d got %d pings in an hour", limit, i, sent)
				}
			}
		})
	}
}

func TestALoneRouteLearnsItsIdleLimitAtTheSecondClose(t *testing.T) {
	for _, limit := range []time.Duration{time.Minute, 100 * time.Second} {
		inWorld(t, 1, func(t *testing.T, w *world) {
			s, first := w.servers[0], w.dials()
			s.idleLimit.Store(int64(limit))
			w.Drop(s.path)
			for _, wait := range []time.Duration{3 * limit, time.Hour} {
				time.Sleep(wait)
				if closes := w.dials() - first - 1; closes != 2 || w.up() != 1 {
					t.Fatalf("with a limit of %v, %d closes", limit, closes)
				}
			}
		})
	}
}

func TestOneCrashTeachesNoIdleLimit(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		s := w.servers[0]
		for _, silence := range []time.Duration{30 * time.Second, 2 * time.Minute} {
			time.Sleep(silence)
			s.stop()
			s.down.Store(false)
		}
		if time.Sleep(time.Hour); s.pings.Load() > 3 {
			t.Errorf("%d pings", s.pings.Load())
		}
	})
}
