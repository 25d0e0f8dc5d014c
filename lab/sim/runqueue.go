package sim

import (
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/stall"
	"keystead.example/keystead/lab/sim/env"
)

// runQueue is a processor that all devices share. What reaches any of them lies unread until all earlier work is done, and
// timers run meanwhile. Each device times the queue with the product's meter, and takes its timeouts' clock from that.
// The cost of a message stands for the like work of all other vaults on the machine, so more work makes a longer queue.
type runQueue struct {
	env  *env.Env
	jobs []queued // the processor is working on the first
	// unmetered leaves the devices without the stall clock, to show what that gains. See journal/starved-devices.md.
	unmetered bool
}

type queued struct {
	job
	of *hardware
}

const (
	// commitCost is in messages.
	commitCost = 2
	// leastRest keeps a timer that is all but due from taking a run's events while the clock stands still.
	leastRest = 20 * time.Millisecond
)

// shareProcessor comes before any device exists.
func (w *world) shareProcessor() { w.queue = &runQueue{env: w.env} }

func (w *world) newHardware() *hardware {
	if w.queue == nil || w.queue.unmetered {
		return new(hardware)
	}
	return &hardware{meter: &stall.Meter{Processor: w.queue}}
}

func (q *runQueue) add(j job, of *hardware) {
	if q.jobs = append(q.jobs, queued{j, of}); len(q.jobs) == 1 {
		q.work()
	}
}

// work begins the first job. Each takes what it costs by then, so a backlog ends with the overload.
func (q *runQueue) work() {
	var takes time.Duration
	if first := q.jobs[0]; first.messages > 0 {
		takes = time.Duration(first.messages) * first.of.cost
		q.env.Stats["work in the run queue, in messages"] += first.messages
	}
	q.env.After(takes, func() {
		q.jobs[0].done()
		if q.jobs = q.jobs[1:]; len(q.jobs) > 0 {
			q.work()
		}
	})
}

// Now implements stall.Processor, as do After and Yield.
func (q *runQueue) Now() time.Time { return q.env.Time() }

func (q *runQueue) After(d time.Duration, do func()) { q.env.After(d, do) }

func (q *runQueue) Yield(do func()) {
	const slowest = "slowest pass through the run queue, in ms"
	began := q.env.Now
	q.add(job{done: func() {
		q.env.Stats[slowest] = max(q.env.Stats[slowest], int((q.env.Now - began).Milliseconds()))
		do()
	}}, nil)
}

func (d *device) readMeter() stall.Reading {
	if meter := d.hardware().meter; meter != nil {
		return meter.Since(env.Epoch)
	}
	return stall.Reading{}
}

// stalled is what the library's driver tells the core.
func (d *device) stalled() (total time.Duration, behind bool) {
	r := d.readMeter()
	return r.Queued, r.Behind
}

// counted turns the time for which the device has been awake into the clock of its timeouts.
func (d *device) counted(awake time.Duration) time.Duration {
	h := d.hardware()
	if h.meter == nil {
		return awake
	}
	h.counted = max(h.counted, awake-d.readMeter().Stalled) // A pass may go on while the device sleeps.
	return h.counted
}

func (d *device) mono() time.Duration { return d.counted(d.w.env.Now - d.slept) }

// afterCounted runs do once the timeouts' clock has gone on by delay, unless it is no longer wanted.
func (d *device) afterCounted(delay time.Duration, wanted func() bool, do func()) {
	before := d.readMeter().Stalled
	d.w.env.After(delay, func() {
		if !wanted() {
			return
		}
		if now := d.readMeter().Stalled; now > before {
			d.afterCounted(max(now-before, leastRest), wanted, do)
		} else {
			do()
		}
	})
}

// wakeIn sets the core's timer. As in the library's driver, the step that this calls for goes to the back of a run queue.
func (d *device) wakeIn(delay time.Duration) {
	q := d.w.queue
	if q == nil {
		d.flushIn(delay)
		return
	}
	d.timer++
	timer, due := d.timer, d.mono()+delay
	wanted := func() bool { return d.timer == timer && d.running() }
	d.w.env.After(delay, func() {
		if !wanted() {
			return
		}
		q.Yield(func() {
			if early := due - d.mono(); wanted() && early > 0 {
				d.wakeIn(early)
			} else if wanted() {
				d.flush()
			}
		})
	})
}

// processHandshake is process for a dial's last step. In a run queue the dial can become late meanwhile, as in package paths.
func (d *device) processHandshake(r *route, do func()) {
	h, waits := d.hardware(), true
	if left := paths.LateDial - (d.w.env.Now - r.dialled); d.w.queue != nil && left > 0 {
		d.afterCounted(left, func() bool { return waits }, func() { d.reportDown(r, (*carrier).Late) })
	}
	done := func() {}
	if h.meter != nil {
		done = h.meter.Watch()
	}
	d.process(handshakeCost, func() {
		waits = false
		done()
		do()
	})
}
