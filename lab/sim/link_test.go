package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/links"
	"keystead.example/keystead/lab/sim/scripts"
)

// onLink returns two connections of a device with this link, to servers that are next to it.
func onLink(t *testing.T, shape string) (w *world, a, b *conn) {
	w = newWorld(t.Context(), 1, maxEvents, nil)
	d := w.newDevice("A")
	d.shape(&line{w, strings.Fields(shape)})
	return w, d.newConn(wire.Path{}, 0, 0), d.newConn(wire.Path{}, 0, 0)
}

// arrival sends so many bytes, and returns where the time of their arrival will be.
func arrival(f *links.Flow, size int) *time.Duration {
	at := new(time.Duration)
	f.Send(&wire.Packet{Data: make([]byte, size)}, func() { *at = f.Env.Now })
	return at
}

func between(t *testing.T, what string, got, least, most time.Duration) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s took %v, want %v to %v", what, got, least, most)
	}
}

func TestConnectionsShareTheLinkAndItsQueue(t *testing.T) {
	w, a, b := onLink(t, "150ms 256/64")
	bulk, up := arrival(&a.down, 640_000), arrival(&a.up, 8000)
	w.pass(10 * time.Second)
	small := arrival(&b.down, 100)
	w.pass(time.Minute)
	between(t, "20 seconds' worth, with headers,", *bulk, 20700*time.Millisecond, 21200*time.Millisecond)
	between(t, "a second's worth in the other direction", *up, time.Second, 1300*time.Millisecond)
	between(t, "a small message behind a full queue", *small-10*time.Second, 1500*time.Millisecond, 1800*time.Millisecond)
}

func TestANewConnectionStartsSlowly(t *testing.T) {
	for size, seconds := range map[int]float64{14_000: 0.5, 15_000: 1.5, 43_000: 1.5, 100_000: 2.5} {
		w, a, _ := onLink(t, "1s")
		at := arrival(&a.down, size)
		if w.pass(time.Minute); at.Seconds() != seconds {
			t.Errorf("%d bytes took %v", size, *at)
		}
	}
}

func TestLossDelaysAStreamButKeepsItWholeAndSmallPacketsGoFirst(t *testing.T) {
	w, a, _ := onLink(t, "150ms 1000 5%")
	var bulk []*time.Duration
	for range 50 {
		bulk = append(bulk, arrival(&a.up, 10_000))
	}
	small := arrival(&a.up, 100)
	w.pass(time.Minute)
	ordered := slices.IsSortedFunc(bulk, func(x, y *time.Duration) int { return int(*x - *y) })
	if !ordered || *bulk[0] == 0 || *small < *bulk[0] || *small > *bulk[5] || w.env.Stats["packets lost"] == 0 {
		t.Errorf("in order: %v; the small one came at %v; %d were lost", ordered, *small, w.env.Stats["packets lost"])
	}
	between(t, "four seconds' worth", *bulk[49], 6*time.Second, 30*time.Second)
}

func TestInputsWaitForTheProcessor(t *testing.T) {
	w, a, _ := onLink(t, "")
	a.device.hardware().cost = time.Second
	var times []time.Duration
	for _, messages := range []int{1, 4, 0} {
		a.device.process(messages, func() { times = append(times, w.env.Now) })
	}
	if w.pass(time.Minute); !slices.Equal(times, []time.Duration{time.Second, 5 * time.Second, 5 * time.Second}) {
		t.Error(times)
	}
}

func TestSlowLinksShortWakesAndOverloadConverge(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := range uint64(10) {
		if r := Run(t.Context(), scripts.Phones(seed), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --phones --seed %d", r.Failure, seed)
		}
	}
}
