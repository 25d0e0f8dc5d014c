package mailload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/lab/gauge"
)

const (
	watchersPerBox = 3
	// maxInFlight bounds a schedule's sockets. Time spent waiting for it counts.
	maxInFlight = 2048
)

// result is one line of output.
type result struct {
	Phase         string  `json:"phase"`
	CheckIns      int     `json:"check_ins,omitempty"`
	PerSecond     float64 `json:"per_second,omitempty"`
	PerCPUSecond  float64 `json:"per_cpu_second,omitempty"`
	P50           float64 `json:"p50_ms,omitempty"`
	P99           float64 `json:"p99_ms,omitempty"`
	Max           float64 `json:"max_ms,omitempty"`
	KiBPerWatcher float64 `json:"kib_per_watcher,omitempty"`
	RSS           float64 `json:"rss_mib"`
}

type load struct {
	options
	fleet   []box
	mailbox *gauge.Server
	out     *json.Encoder

	mu     sync.Mutex
	times  []time.Duration
	active time.Duration // how long the phase has kept the mailbox busy, if not throughout
}

func run(ctx context.Context, o options, command []string, stdout, stderr io.Writer) (err error) {
	l := &load{options: o, fleet: make([]box, o.boxes), out: json.NewEncoder(stdout)}
	if err := gauge.Each(ctx, o.boxes, 16, func(i int) error { l.fleet[i].init(i); return nil }); err != nil {
		return err
	}
	if err := os.MkdirAll(o.dir, 0o700); err != nil {
		return err
	}
	seeded, err := seed(ctx, o.dir, l.fleet)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.dir, "run-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if err := copyDurably(dir, seeded); err != nil {
		return err
	}
	if l.mailbox, err = gauge.StartServer(ctx, command, dir, stderr); err != nil {
		return err
	}
	defer l.mailbox.Kill()
	if o.readers > 0 {
		return l.wakePhases(ctx)
	}
	return l.phases(ctx)
}

func (l *load) phases(ctx context.Context) error {
	if err := l.watch(ctx); err != nil {
		return err
	}
	if err := l.timed("saturated", func() error { return l.saturate(ctx) }); err != nil {
		return err
	}
	if err := l.timed("paced", func() error { return l.pace(ctx, l.rate, l.watchers, l.held) }); err != nil {
		return err
	}
	wake := func(i int) error { return l.wake(ctx, i) }
	if err := l.timed("wake", func() error { return l.pace(ctx, l.wakeRate, l.boxes*slotsPerBox, wake) }); err != nil {
		return err
	}
	// A watcher that was sent a wrong notice, or was dropped, fails here.
	return gauge.Each(ctx, l.watchers, 64, func(i int) error {
		b, slot := l.watcher(i)
		return b.devices[slot].conn.ping()
	})
}

func (l *load) watcher(i int) (*box, int) { return &l.fleet[i/watchersPerBox], i % watchersPerBox }

func (l *load) watch(ctx context.Context) error {
	settled := func() (float64, error) {
		time.Sleep(l.duration / 4)
		resident := l.mailbox.ResidentMiB()
		return resident, l.mailbox.Err
	}
	before, err := settled()
	if err != nil {
		return err
	}
	err = gauge.Each(ctx, l.watchers, 32, func(i int) (err error) {
		b, slot := l.watcher(i)
		if b.devices[slot].conn, err = dial(ctx, l.mailbox.Server, b); err != nil {
			return err
		}
		return b.devices[slot].conn.ping()
	})
	if err != nil {
		return err
	}
	after, err := settled()
	if err != nil {
		return err
	}
	return errors.Join(
		l.out.Encode(result{Phase: "idle", RSS: round(before)}),
		l.out.Encode(result{Phase: "watch", RSS: round(after), KiBPerWatcher: round((after - before) * 1024 / float64(l.watchers))}))
}

// held checks in on watcher i's connection.
func (l *load) held(i int) error {
	b, slot := l.watcher(i)
	d := &b.devices[slot]
	d.mu.Lock()
	defer d.mu.Unlock()
	return b.checkIn(slot, l.mailbox.Key, d.conn.checkIn)
}

// wake connects device i, checks in and hangs up.
func (l *load) wake(ctx context.Context, i int) error {
	b, slot := &l.fleet[i/slotsPerBox], i%slotsPerBox
	b.devices[slot].mu.Lock()
	defer b.devices[slot].mu.Unlock()
	c, err := dial(ctx, l.mailbox.Server, b)
	if err != nil {
		return err
	}
	defer c.Close()
	return b.checkIn(slot, l.mailbox.Key, c.checkIn)
}

// drawer returns a source of numbers below n, the low ones much more often.
func (l *load) drawer(n int) func() int {
	if l.even {
		return func() int { return rand.IntN(n) }
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 50, uint64(n-1))
	return func() int { return int(zipf.Uint64()) }
}

func (l *load) saturate(ctx context.Context) error {
	end := time.Now().Add(l.duration)
	return gauge.Each(ctx, l.concurrency, l.concurrency, func(int) (err error) {
		for draw := l.drawer(l.watchers); err == nil && ctx.Err() == nil && time.Now().Before(end); {
			err = l.sample(time.Now(), l.held, draw())
		}
		return err
	})
}

// pace calls f on a schedule of random arrivals that does not wait for it.
func (l *load) pace(ctx context.Context, rate, n int, f func(int) error) error {
	g, running := errgroup.WithContext(ctx)
	g.SetLimit(maxInFlight)
	draw, next := l.drawer(n), time.Now()
	for end := next.Add(l.duration); next.Before(end) && running.Err() == nil; {
		due, i := next, draw()
		time.Sleep(time.Until(due))
		g.Go(func() error { return l.sample(due, f, i) })
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	return errors.Join(g.Wait(), ctx.Err())
}

func (l *load) sample(due time.Time, f func(int) error, i int) error {
	err := f(i)
	took := time.Since(due)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.times = append(l.times, took)
	return err
}

func (l *load) timed(phase string, f func() error) error {
	l.times, l.active = nil, 0
	before, began := l.mailbox.CPU(), time.Now()
	if err := f(); err != nil {
		return err
	}
	took := cmp.Or(l.active, time.Since(began))
	cpu, resident := l.mailbox.CPU()-before, l.mailbox.ResidentMiB()
	if l.mailbox.Err != nil {
		return l.mailbox.Err
	}
	n := len(l.times)
	ms := func(p int) float64 { return round(gauge.Percentile(l.times, p).Seconds() * 1000) }
	const clockTick = 0.01 // the least CPU time that the kernel reports
	return l.out.Encode(result{
		Phase: phase, CheckIns: n,
		PerSecond:    math.Round(float64(n) / took.Seconds()),
		PerCPUSecond: math.Round(float64(n) / max(cpu, clockTick)),
		P50:          ms(50), P99: ms(99), Max: ms(100),
		RSS: round(resident),
	})
}

func round(x float64) float64 { return math.Round(x*100) / 100 }
