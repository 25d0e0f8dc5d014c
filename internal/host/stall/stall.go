// Package stall measures how long a device has been kept from its processor.
//
// An answer that has arrived waits in the same queue as everything else that the device has to do. If that queue is long, no
// timeout means anything, and whatever is sent again or elsewhere lengthens it. So the clock of the timeouts stops while the
// queue is longer than a Turn: each pass through it then costs the same time, however long it takes, and a device does the same
// work as on a machine that is only busy. No server can cause that by silence or delay, so it excuses none.
//
// A program that was stopped, or throttled, has had no queue. Its clock stands still only until it has read what came meanwhile.
// Whoever has not answered by then was silent all along, so the whole pause then counts.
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
	// After a pause the network gets readFor to hand over what has come. If the queue is empty within caughtUp, all has been read.
	readFor, caughtUp = 10 * time.Millisecond, 100 * time.Millisecond
)

// Meter times the queue by sending a goroutine through it. It does so when it is read, and so never wakes an idle device.
// It is safe for concurrent use, and the zero Meter is ready.
type Meter struct {
	// Processor, if set before the first use, replaces Go's clock and scheduler.
	Processor Processor

	mu       sync.Mutex
	due      time.Time // when the next pass begins, or the latest did
	woke     time.Time // when the pass that is running joined the queue; zero until it has
	running  bool
	watchers int
	slowAt   time.Time
	total    time.Duration // of the passes that have ended
	// paused is the part of total by which the latest pass began late, at resumed. The next tells whether a queue caused that.
	paused  time.Duration
	resumed time.Time
}

// Reading is the state of a Meter.
type Reading struct {
	// Counted and Stalled add up to the time that has passed. Counted never goes back. Stalled does, once a pause counts.
	Counted, Stalled time.Duration
	// Queued is Stalled without what may yet prove to be a pause. A pause is no sign of a crowd, and must lengthen no later wait.
	Queued time.Duration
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
	r := Reading{Stalled: m.total, Queued: m.total - m.paused, Behind: now.Sub(m.slowAt) < mindFor}
	if m.running {
		r.Stalled += excess(now.Sub(m.due))
		r.Behind = r.Behind || m.due.Sub(m.slowAt) < mindFor || m.slow(now)
	}
	if r.Behind {
		r.Queued = r.Stalled
	}
	r.Counted = now.Sub(began) - r.Stalled
	return r
}

// slow reports whether the pass that is running has met a queue. Some systems run an idle program's timers late, and so does a
// pause. That is no queue, and must not keep the meter going.
func (m *Meter) slow(now time.Time) bool {
	return now.Sub(m.due) > prompt && !m.woke.IsZero() && now.Sub(m.woke) > prompt/10
}

func excess(took time.Duration) time.Duration { return min(max(took-Turn, 0), longest) }

// Watch keeps the queue timed until done is called, although the device may do nothing but wait.
func (m *Meter) Watch() (done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watchers++; !m.running {
		m.passIn(gap, m.processor().Now())
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.watchers--
	}
}

func (m *Meter) passIn(wait time.Duration, now time.Time) {
	m.running, m.due = true, now.Add(wait)
	m.processor().After(wait, m.pass)
}

func (m *Meter) pass() {
	m.mu.Lock()
	m.woke = m.processor().Now()
	m.mu.Unlock()
	m.processor().Yield(m.passed)
}

func (m *Meter) passed() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.processor().Now()
	if m.total += excess(now.Sub(m.due)); m.slow(now) {
		m.slowAt = now
	}
	if m.paused > 0 && now.Sub(m.resumed) <= caughtUp {
		m.total, m.slowAt = m.total-m.paused, time.Time{}
	}
	m.paused, m.resumed = excess(m.woke.Sub(m.due)), m.woke
	if m.running, m.woke = false, (time.Time{}); m.paused > 0 {
		m.passIn(readFor, now)
	} else if m.watchers > 0 || now.Sub(m.slowAt) < mindFor {
		m.passIn(gap, now)
	}
}
