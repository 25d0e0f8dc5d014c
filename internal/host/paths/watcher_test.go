package paths

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

var home, away, bridge = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("198.51.100.1")

// soon is the time that a prompted look takes, and a little.
const soon = 2 * settleFor

// tell changes the machine's addresses, as on a system that says so.
func (w *world) tell(addrs ...netip.Addr) {
	w.addrs.Store(&addrs)
	w.lookSoon()
}

// suspend makes the last look older by the time of day alone.
func (w *world) suspend(d time.Duration) {
	w.looking.Lock()
	defer w.looking.Unlock()
	w.last.at = w.last.at.Round(0).Add(-d)
}

func TestWatcherSeesSleepAndLostAddresses(t *testing.T) {
	last := look{time.Now(), []netip.Addr{home}}
	if c := (look{last.at.Add(watchEvery), last.addrs}).since(last); c.changed {
		t.Error("nothing had changed")
	}
	if c := (look{last.at.Round(0).Add(time.Minute), last.addrs}).since(last); !c.changed {
		t.Error("missed a sleep")
	}
	if c := (look{last.at, []netip.Addr{away}}).since(last); !c.changed || !slices.Equal(c.lost, last.addrs) {
		t.Error("missed a new address")
	}
}

func TestWhatIsRedialledAtOnce(t *testing.T) {
	edit := func(w *world) { w.Send(w.paths[0], &wire.Packet{Data: []byte("edit")}) }
	for _, c := range []struct {
		name  string
		then  func(*world)
		story string
		moves int64
	}{
		{"the system tells of a new address", func(w *world) { w.tell(away) }, "UDU", 1},
		{"the app does", func(w *world) { w.addrs.Store(&[]netip.Addr{away}); w.NetworkChanged() }, "UDU", 1},
		{"nobody does, and an edit is sent", func(w *world) { w.addrs.Store(&[]netip.Addr{away}); edit(w) }, "UDU", 1},
		{"an edit after a long sleep", func(w *world) { w.suspend(2 * time.Minute); edit(w) }, "UDU", 1},
		{"after a short one the connections still answer", func(w *world) { w.suspend(20 * time.Second); edit(w) }, "U", 1},
		{"the app cries wolf", func(w *world) { w.NetworkChanged() }, "U", 0},
		{"a bridge comes up", func(w *world) { w.tell(home, bridge) }, "U", 0},
	} {
		inWorld(t, 5, func(t *testing.T, w *world) {
			time.Sleep(time.Minute + time.Second)
			c.then(w)
			for _, wait := range []time.Duration{soon, time.Minute} {
				time.Sleep(wait)
				for _, path := range w.paths {
					if got := w.story(path); got != c.story || w.moves.Load() != c.moves {
						t.Errorf("%s: %s and %d moves after %v", c.name, got, w.moves.Load(), wait)
					}
				}
			}
		})
	}
}

// A browser and Android show no addresses, so only the connections' silence can tell.
func TestSilenceAfterAMoveIsNotWaitedOut(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		time.Sleep(time.Minute)
		w.servers[0].silent.Store(true)
		w.NetworkChanged()
		time.Sleep(time.Millisecond)
		w.servers[0].silent.Store(false)
		time.Sleep(2 * challengeWithin)
		if dead, live := w.story(w.paths[0]), w.story(w.paths[1]); dead != "UDU" || live != "U" {
			t.Error(dead, live)
		}
	})
}

func TestFlappingCausesNoStorm(t *testing.T) {
	const span = 10 * time.Minute
	for _, c := range []struct {
		name       string
		other      []netip.Addr
		live, dead time.Duration // the least time for each dial of a server that is up, and of one that is down
	}{
		{"a bridge", []netip.Addr{home, bridge}, span, TurnGap / 2},
		{"the way out", []netip.Addr{away}, moveEvery, TurnGap / 4},
	} {
		inWorld(t, 3, func(t *testing.T, w *world) {
			w.servers[1].stop()
			for began := time.Now(); time.Since(began) < span; {
				w.tell(c.other...)
				time.Sleep(170 * time.Millisecond)
				w.tell(home)
				time.Sleep(130 * time.Millisecond)
			}
			live, dead := w.servers[0].dials.Load(), w.servers[1].dials.Load()
			if t.Log(c.name, live, dead); live > int64(span/c.live)+quickMoves+1 || dead > int64(span/c.dead) {
				t.Errorf("%s: %d dials of a live server, and %d of a dead one", c.name, live, dead)
			}
		})
	}
}

func TestANoisyBridgeDoesNotHoldUpAMove(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		for range 30 {
			w.tell(home, bridge)
			time.Sleep(time.Second)
			w.tell(home)
			time.Sleep(time.Second)
		}
		w.tell(away)
		time.Sleep(soon)
		if got := w.story(w.paths[0]); got != "UDU" {
			t.Error(got)
		}
	})
}
