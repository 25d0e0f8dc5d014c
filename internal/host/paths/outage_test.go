package paths

import (
	"fmt"
	"testing"
	"time"
)

// lose takes every server away. With silently, their machines answer nothing.
func (w *world) lose(silently bool) {
	for _, s := range w.servers {
		s.unreachable.Store(silently)
		s.stop()
	}
}

func (s *fakeServer) resume() {
	s.unreachable.Store(false)
	s.down.Store(false)
}

// forEachOutage runs f two minutes into outages of all sizes and both kinds. A device wants 11 servers when none works.
func forEachOutage(t *testing.T, f func(*testing.T, *world)) {
	t.Helper()
	for _, servers := range []int{1, 2, 5, 11} {
		for _, silently := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d servers, silently %v", servers, silently), func(t *testing.T) {
				inWorld(t, servers, func(t *testing.T, w *world) {
					w.lose(silently)
					time.Sleep(2 * time.Minute)
					f(t, w)
				})
			})
		}
	}
}

func TestAnOutageCostsTheSameHoweverManyServersAndHoweverSilent(t *testing.T) {
	forEachOutage(t, func(t *testing.T, w *world) {
		const seconds = 600
		dials, packets := w.dials(), int64(0)
		for _, s := range w.servers {
			s.packets.Store(0)
		}
		time.Sleep(seconds * time.Second)
		for _, s := range w.servers {
			packets += s.packets.Load()
		}
		dialRate, packetRate := float64(w.dials()-dials)/seconds, float64(packets)/seconds
		t.Logf("%.2f dials and %.2f packets a second", dialRate, packetRate)
		if dialRate > 0.67 || packetRate > 2.2 {
			t.Fail()
		}
	})
}

func TestServersThatReturnTogetherAreFoundWithinATurn(t *testing.T) {
	forEachOutage(t, func(t *testing.T, w *world) {
		const betweenSYNs = longDial / 2 // at the longest, for a dial that hangs
		first, rest := TurnGap, AfterOutage
		if w.servers[0].unreachable.Load() {
			if rest = betweenSYNs; len(w.servers) <= 2 {
				first = betweenSYNs
			}
		}
		for _, s := range w.servers {
			s.resume()
		}
		within(t, first, "the first", func() bool { return w.up() > 0 })
		within(t, rest, "the rest", func() bool { return w.up() == len(w.servers) })
	})
}

func TestTheOneServerThatReturnsIsFoundWithinThePromise(t *testing.T) {
	forEachOutage(t, func(t *testing.T, w *world) {
		silently := w.servers[0].unreachable.Load()
		for _, s := range w.servers {
			s.resume()
			within(t, MaxBackoff, "recovery", func() bool { return w.up() == 1 })
			s.unreachable.Store(silently)
			s.stop()
			time.Sleep(time.Minute)
		}
	})
}

func TestAFarServerIsFoundAmongSilentOnes(t *testing.T) {
	inWorld(t, 11, func(t *testing.T, w *world) {
		far := w.servers[7]
		far.far.Store(int64(3 * time.Second))
		far.stop()
		time.Sleep(time.Minute) // The device learns how long an answer takes.
		w.lose(true)
		time.Sleep(2 * time.Minute)
		far.resume()
		within(t, MaxBackoff+3*time.Second, "recovery", func() bool { return w.up() == 1 })
	})
}

func TestADialKeepsItsPlaceInAServersQueue(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		s := w.servers[0]
		s.queue.Store(int64(20 * time.Second))
		w.Drop(s.path)
		time.Sleep(LateDial + time.Second)
		if got := w.story(s.path); got != "UDD" {
			t.Errorf("the late dial was not reported: %s", got)
		}
		time.Sleep(13 * time.Second)
		if got := w.story(s.path); got != "UDDU" || w.dials() != 2 {
			t.Errorf("%s after %d dials", got, w.dials())
		}
	})
}

func TestPathsThatAreGivenUpLeaveNoGapInTheRedials(t *testing.T) {
	var b Budget
	now, none := time.Now(), func(time.Duration) time.Duration { return 0 }
	var turns []time.Time
	for range 11 {
		turns = append(turns, b.Turn(now, now, none))
	}
	for _, turn := range turns[4:] {
		b.GiveBack(turn)
	}
	if next := b.Turn(now, now, none); next.Sub(turns[3]) > TurnGap {
		t.Errorf("no server is dialled for %v", next.Sub(turns[3]))
	}
}
