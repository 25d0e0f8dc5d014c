// Package stall measures how long a device has been kept from its processor.
//
// An answer that has arrived waits in the same queue as everything else that the device has to do. If that queue is long, no
// timeout means anything, and whatever is sent again or elsewhere lengthens it. So the clock of the timeouts stops while the
// queue is longer than a Turn: each pass through it then costs the same time, however long it takes, and a device does the same
// work as on a machine that is only busy. No server can cause that by silence or delay, so it excuses none.
package stall

import (
	"sync"
	"time"
)

const (
	// Turn is the most that one pass through the processor's queue counts for.
	Turn = 400 * time.Millisecond
	// What a pass takes beyond longest counts again. That is a pause, and no queue.
	longest = 20 * time.Second
	// The queue is timed every gap: while something is watched, and for mindFor after a pass that took over prompt.
	gap, prompt, mindFor = Turn / 2, 50 * time.Millisecond, 3 * time.Second
)

// Meter times the queue by sending a goroutine through it. It does so when it is read, and so never wakes an idle device.
// It is safe for concurrent use, and the zero Meter is ready.
type Meter struct {
	// Processor, if set before the first use, replaces Go's clock and scheduler.
	Processor Processor

	mu       sync.Mutex
	due      time.Time // when the next pass begins, or the latest did
	running  bool
	watchers int
	slowAt   time.Time
	total    time.Duration // of the passes that have ended
}

// Reading is the state of a Meter.
type Reading struct {
	// Counted and Stalled add up to the time that has passed. Neither goes back.
	Counted, Stalled time.Duration
	// Behind says that the queue has lately been slow.
	Behind bool
}

// Since reads the meter. began is some time before its first use.
func (m *Meter) Since(began time.Time) Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.processor().Now()
	if !m.running && now.Sub(m.due) >= gap {
		m.running, m.due = true, now
		m.processor().After(0, m.pass)
	}
	r := Reading{Stalled: m.total, Behind: now.Sub(m.slowAt) < mindFor}
	if m.running {
		r.Stalled, r.Behind = r.Stalled+excess(now.Sub(m.due)), r.Behind || now.Sub(m.due) > prompt
	}
	r.Counted = now.Sub(began) - r.Stalled
	return r
}

func excess(took time.Duration) time.Duration { return min(max(took-Turn, 0), longest) }

// Watch keeps the queue timed until done is called, although the device may do nothing but wait.
func (m *Meter) Watch() (done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watchers++; !m.running {
		m.passSoon(m.processor().Now())
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.watchers--
	}
}

func (m *Meter) passSoon(now time.Time) {
	m.running, m.due = true, now.Add(gap)
	m.processor().After(gap, m.pass)
}

func (m *Meter) pass() {
	woke := m.processor().Now()
	m.processor().Yield(func() { m.passed(woke) })
}

func (m *Meter) passed(woke time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.processor().Now()
	took := now.Sub(m.due)
	// Some systems run an idle program's timers late. That is no queue, and must not keep the meter going.
	if m.total, m.running = m.total+excess(took), false; took > prompt && now.Sub(woke) > prompt/10 {
		m.slowAt = now
	}
	if m.watchers > 0 || now.Sub(m.slowAt) < mindFor {
		m.passSoon(now)
	}
}
