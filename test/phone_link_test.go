package keystead_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/lab/slowlink"
	"keystead.example/keystead/lab/workload"
)

// radio notes when a device's sockets carry anything, and how much goes up to each server.
type radio struct {
	mu    sync.Mutex
	times []time.Time
	up    map[string]int
}

type aired struct {
	net.Conn
	radio *radio
	addr  string
}

func (c aired) note(up int) {
	c.radio.mu.Lock()
	defer c.radio.mu.Unlock()
	c.radio.times = append(c.radio.times, time.Now())
	c.radio.up[c.addr] += up
}

func (c aired) Read(p []byte) (int, error) {
	defer c.note(0)
	return c.Conn.Read(p)
}

func (c aired) Write(p []byte) (int, error) {
	c.note(len(p))
	return c.Conn.Write(p)
}

// behindRadio starts a device again with a radio, and with each connection passing through shape.
func (w *world) behindRadio(d *device, shape func(server net.Conn) net.Conn) *radio {
	r := &radio{up: map[string]int{}}
	d.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		if network == "tcp" && shape != nil {
			conn = shape(conn)
		}
		return aired{conn, r, addr}, nil
	}
	d.options.Network.DialUDP = d.options.Network.Dial
	w.reopen(d)
	d.Connect()
	return r
}

// bursts counts the runs of traffic since a time that have no gap of a second, and returns the longest gap.
func (r *radio) bursts(since time.Time) (n int, longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := 1; i < len(r.times); i++ {
		if gap := r.times[i].Sub(r.times[i-1]); gap > time.Second && r.times[i].After(since) {
			n, longest = n+1, max(longest, gap)
		}
	}
	return n, longest
}

func TestAnIdleDeviceHasOneBurstForEachKeepAlive(t *testing.T) {
	t.Parallel()
	const beats, beat = 12, 26 * time.Second
	for _, state := range []string{"peer online", "peer away", "edit pending", "a third device is called"} {
		subtest(t, state, func(t *testing.T) {
			w := newWorld(t, 2, 3)
			all := w.fleet(map[bool]int{false: 2, true: 3}[state == "a third device is called"])
			radios := []*radio{w.behindRadio(all[0], nil)}
			if time.Sleep(7 * time.Second); len(all) > 2 {
				radios = append(radios, w.behindRadio(all[1], nil))
			}
			if time.Sleep(7 * time.Second); state != "peer online" {
				all[len(all)-1].Disconnect()
			}
			if state == "edit pending" || len(all) > 2 {
				w.set(all[0], "mail", "new")
			}
			time.Sleep(3 * time.Minute)
			began := time.Now()
			time.Sleep(beats * beat)
			for _, r := range radios {
				if n, longest := r.bursts(began); n > beats+1 || longest > beat+time.Second {
					t.Errorf("%d bursts in %d beats, up to %v apart", n, beats, longest)
				}
			}
		})
	}
}

// throttled is a connection to a server that may turn out to be a liar, once it has taken the start of a file.
type throttled struct {
	net.Conn
	liars *atomic.Int64 // how many more servers will be
	taken int
	lies  bool
}

func (c *throttled) Write(p []byte) (int, error) {
	const start, rate = 10_000, 40 << 10
	if c.taken += len(p); c.taken > start && c.taken-len(p) <= start {
		c.lies = c.liars.Add(-1) >= 0
	}
	if c.lies {
		time.Sleep(time.Duration(len(p)) * time.Second / rate)
	}
	return c.Conn.Write(p)
}

// upload returns how long 3 MB take from a device that is 150 ms away, and what each server got. The first servers to carry any of it lie.
func upload(t *testing.T, kbit int, liars int64) (time.Duration, map[string]int) {
	w := newWorld(t, 2, 3)
	all := w.fleet(2)
	var left atomic.Int64
	uplink := slowlink.New(&workload.LinkClass{RoundTrip: workload.Duration(150 * time.Millisecond), Kbit: kbit})
	r := w.behindRadio(all[0], func(server net.Conn) net.Conn { return uplink.Shape(&throttled{Conn: server, liars: &left}) })
	w.set(all[0], "scans", "x")
	time.Sleep(time.Minute)
	left.Store(liars)
	began, file := time.Now(), noise(3_000_000)
	_, err := all[0].Attach("scans", "file", bytes.NewReader(file))
	w.ok(err)
	for time.Sleep(time.Second); w.status(all[1]).MissingChunks > 0; {
		time.Sleep(100 * time.Millisecond)
	}
	var got bytes.Buffer
	if w.ok(all[1].ReadAttachment("scans", "file", &got)); !bytes.Equal(got.Bytes(), file) {
		t.Error("the file has changed")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	t.Log(time.Since(began), r.up)
	return time.Since(began), maps.Clone(r.up)
}

func TestAnUploadThatFillsItsLinkKeepsItsPath(t *testing.T) {
	virtual(t, func(t *testing.T) {
		if _, sizes := upload(t, 1000, 0); slices.Max(slices.Collect(maps.Values(sizes))) < 3_000_000 {
			t.Error("no one server carried it all")
		}
	})
}

// At the liars' rate the file would take 73 s, and at the link's 3.
func TestRelaysCannotHoldAnUploadToAFairRate(t *testing.T) {
	t.Parallel()
	for liars, limit := range map[int64]time.Duration{1: 10 * time.Second, 2: 25 * time.Second} {
		subtest(t, fmt.Sprint(liars), func(t *testing.T) {
			if took, _ := upload(t, 8000, liars); took > limit {
				t.Errorf("it took %v", took)
			}
		})
	}
}
