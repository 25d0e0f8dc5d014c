package paths

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

func TestFirstRequestLeavesBeforeWelcome(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		s := w.servers[0]
		s.silent.Store(true)
		var m *Manager
		m = New(Config{
			Dial: w.dial, NoDiscovery: true, NoPunching: true, Handle: w.record,
			Opening: func(path wire.Path, _ time.Duration, _ bool) { m.Send(path, &wire.Ping{}) },
		})
		defer m.Close()
		m.Want(w.paths)
		synctest.Wait()
		m.Send(s.path, &wire.Ping{})
		synctest.Wait()
		if s.pings.Load() != 2 || m.Info()[0].Up {
			t.Errorf("%d messages arrived; %+v", s.pings.Load(), m.Info())
		}
		m.Want(nil)
		if got := w.story(s.path); got != "UD" { // The Up is the other manager's.
			t.Errorf("a path that was opening ended with %q", got)
		}
	})
}

// A Pong can wait behind what the device's other connections put on a slow link.
func TestBulkOnOnePathExcusesSilenceOnAnother(t *testing.T) {
	for rate, limits := range map[int][2]time.Duration{
		slowRate: {15 * time.Second, 20 * time.Second},
		1 << 20:  {0, 7 * time.Second},
	} {
		inWorld(t, 2, func(t *testing.T, w *world) {
			time.Sleep(10 * time.Second)
			w.servers[0].silent.Store(true)
			w.Send(w.paths[0], &wire.Packet{Data: make([]byte, 1000)})
			start := time.Now()
			for w.up() == 2 && time.Since(start) < time.Minute {
				_ = w.servers[1].push(&wire.Packet{Data: make([]byte, rate/2)})
				time.Sleep(time.Second / 2)
			}
			if took := time.Since(start); took < limits[0] || took > limits[1] || !errors.Is(w.Info()[0].Err, errSilent) {
				t.Errorf("at %d bytes a second it was given up after %v: %v", rate, took, w.Info()[0].Err)
			}
		})
	}
}

func TestBusyLinkIsNotLeftToTheKernelsHastyTest(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		for range 120 {
			_ = w.servers[1].push(&wire.Packet{Data: make([]byte, slowRate)})
			time.Sleep(time.Second)
		}
		if s := w.servers[0]; s.nudges.Load() > 0 || s.pings.Load() == 0 {
			t.Errorf("%d nudges and %d pings", s.nudges.Load(), s.pings.Load())
		}
	})
}

func TestAVersionMismatchNamesTheSideToUpgrade(t *testing.T) {
	for code, want := range map[wire.RefusalCode]string{
		wire.RefusedVersion: "upgrade keystead-server there", wire.RefusedOutdated: "upgrade Keystead on this device",
	} {
		if err := (&transport.RefusedError{Refusal: wire.Refusal{Code: code}}); !strings.Contains(err.Error(), want) {
			t.Error(err)
		}
	}
}
