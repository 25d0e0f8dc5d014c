package paths

import (
	"errors"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestSpareServerIsTriedSlowlyButWithinThePromise(t *testing.T) {
	inWorld(t, 5, func(t *testing.T, w *world) {
		w.servers[0].stop()
		time.Sleep(time.Hour)
		if dials := w.servers[0].dials.Load(); dials > 300 {
			t.Errorf("%d dials in an hour", dials)
		}
		w.servers[0].down.Store(false)
		within(t, MaxBackoff, "recovery", func() bool { return w.up() == 5 })
	})
}

// The idle budget is 180 kB an hour, some of which is left for beacons. Within it, each connection is tested every 30 s.
func TestIdleHour(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the budget relies on Linux's keepalive")
	}
	for servers, gap := range map[int]time.Duration{5: 30 * time.Second, 10: 30 * time.Second, 16: time.Minute} {
		t.Run(strconv.Itoa(servers), func(t *testing.T) {
			inWorld(t, servers, func(t *testing.T, w *world) {
				time.Sleep(time.Hour)
				var bytes int64
				for _, s := range w.servers {
					pings, nudges := s.pings.Load(), s.nudges.Load()
					if bytes += pings*pingBytes + nudges*nudgeBytes; s.dials.Load() != 1 || pings < 2 || nudges < int64(time.Hour/gap) {
						t.Errorf("%s: %d dials, %d pings, %d nudges", s.path.Server.Addr, s.dials.Load(), pings, nudges)
					}
				}
				if t.Logf("%d bytes", bytes); bytes > 16200*int64(min(servers, 10)) {
					t.Error("that is over the budget")
				}
			})
		})
	}
}

func TestOneSilenceExposesAll(t *testing.T) {
	inWorld(t, 5, func(t *testing.T, w *world) {
		time.Sleep(10 * time.Minute)
		for _, s := range w.servers {
			s.silent.Store(true)
		}
		w.Send(w.paths[0], &wire.Packet{Data: []byte("edit")})
		within(t, 5100*time.Millisecond, "noticing", func() bool { return w.up() < 5 })
		within(t, 3100*time.Millisecond, "noticing the rest", func() bool { return w.up() == 0 })
		if err := w.Info()[0].Err; !errors.Is(err, errSilent) {
			t.Error(err)
		}
	})
}

func TestBlockedHandleIsNotSilence(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		release := w.block()
		_ = w.servers[0].push(&wire.Packet{Data: []byte("a")})
		w.Send(w.paths[0], &wire.Packet{Data: []byte("b")})
		time.Sleep(time.Minute)
		release()
		time.Sleep(time.Minute)
		if got := w.story(w.paths[0]); got != "Um" {
			t.Error(got)
		}
	})
}

func TestRewantedPathKeepsOrder(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		release := w.block()
		_ = w.servers[0].push(&wire.Packet{Data: []byte("a")})
		synctest.Wait()
		for range 3 {
			w.Want(nil)
			w.Want(w.paths)
		}
		synctest.Wait()
		release()
		if got := w.story(w.paths[0]); got != "UmDU" {
			t.Error(got)
		}
	})
}

func TestRetryAfterOutlastsANetworkChange(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		s := w.servers[0]
		_ = s.push(&wire.Refusal{Code: wire.RefusedDraining, RetryAfter: 20 * time.Second})
		s.stop()
		s.down.Store(false)
		time.Sleep(time.Second)
		w.NetworkChanged()
		time.Sleep(18 * time.Second)
		if got := w.story(s.path); got != "UmD" {
			t.Error(got)
		}
		within(t, 2*time.Second, "redialling", func() bool { return w.up() == 1 })
	})
}

func TestDroppedServerGainsNothingByWelcoming(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		for range 6000 {
			w.Drop(w.paths[0])
			time.Sleep(10 * time.Millisecond)
		}
		if dials := w.dials(); dials < 30 || dials > 90 {
			t.Errorf("%d dials in a minute", dials)
		}
	})
}

func TestNetworkChangeRedialsAtOnce(t *testing.T) {
	inWorld(t, 5, func(t *testing.T, w *world) {
		w.servers[0].stop()
		time.Sleep(5 * time.Minute)
		w.servers[0].down.Store(false)
		w.NetworkChanged()
		within(t, firstBackoff, "redialling", func() bool { return w.up() == 5 })
	})
}

func TestFloodIsThrottledAndSignalsStayInside(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		go func() {
			for w.servers[0].push(&wire.Packet{Data: []byte("x")}) == nil { //nolint:revive // The condition is the work.
			}
		}()
		_ = w.servers[1].push(&wire.Packet{Data: []byte{0xD1, 1}})
		_ = w.servers[1].push(&wire.Packet{Data: []byte("x")})
		time.Sleep(time.Second)
		if flood, other := len(w.story(w.paths[0])), w.story(w.paths[1]); flood > 2*receiveRate+2 || other != "Um" {
			t.Error(flood, other)
		}
	})
}

func TestDiagnose(t *testing.T) {
	inWorld(t, 6, func(t *testing.T, w *world) {
		w.servers[1].down.Store(true)
		w.servers[2].silent.Store(true)
		w.servers[3].tls = w.servers[0].tls
		w.servers[4].refusal.Store(&wire.Refusal{Code: wire.RefusedOutdated})
		w.servers[5].refusal.Store(&wire.Refusal{Code: wire.RefusedToken})
		checks := w.Diagnose(t.Context())
		for i, want := range []string{"listed key", "blocks the port", "frozen", "out of date", "upgrade keystead here", "token", "turned off"} {
			if c := checks[i]; !strings.Contains(c.Detail+c.Hint, want) || c.OK != (i == 0 || i == 6) {
				t.Errorf("want %q, got %+v", want, c)
			}
		}
	})
}

func TestDiagnoseTriesAFullPacket(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.servers[1].narrow.Store(true)
		if checks := w.Diagnose(t.Context()); !checks[0].OK || checks[1].OK || !strings.Contains(checks[1].Hint, "MTU") {
			t.Errorf("got %+v", checks)
		}
	})
}

// A server drops a client that says nothing, however much it has passed to it.
func TestConnectionThatOnlyHearsIsStillPinged(t *testing.T) {
	inWorld(t, 5, func(t *testing.T, w *world) {
		for start := time.Now(); time.Since(start) < pingEvery+5*time.Minute; time.Sleep(10 * time.Second) {
			if err := w.servers[0].push(&wire.Packet{Data: []byte("for another")}); err != nil {
				t.Fatal(err)
			}
		}
		for _, s := range w.servers {
			if s.pings.Load() == 0 {
				t.Errorf("%s was never pinged", s.path.Server.Addr)
			}
		}
	})
}

func TestNetworkChangeEndsBackoffBeyondRetryAfter(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		s := w.servers[0]
		s.refusal.Store(&wire.Refusal{Code: wire.RefusedFull, RetryAfter: 20 * time.Second})
		s.stop()
		s.down.Store(false)
		time.Sleep(5 * time.Minute)
		dials := s.dials.Load()
		within(t, time.Minute, "a dial", func() bool { return s.dials.Load() > dials })
		s.refusal.Store(nil)
		w.NetworkChanged()
		within(t, 21*time.Second, "recovery", func() bool { return w.up() == 2 })
	})
}

func TestReceivedCountsAConnectionsBytes(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		before, other := w.Received(w.paths[0]), w.Received(w.paths[1])
		_ = w.servers[0].push(&wire.Packet{Data: make([]byte, 5000)})
		time.Sleep(time.Second)
		if got := w.Received(w.paths[0]) - before; got < 5000 || w.Received(w.paths[1]) != other {
			t.Errorf("%d bytes were counted", got)
		}
	})
}
