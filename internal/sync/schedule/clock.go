package schedule

import (
	"time"

	"keystead.example/keystead/internal/sync/gauge"
)

// epoch keeps the monotonic clock above zero, so that a zero time can mean none.
const epoch = time.Hour

// clock is the time of the input being handled. Every time in this package is on the monotonic clock.
type clock struct {
	now  time.Duration
	wall int64
	// again says that work has fallen due since the last Flush began.
	again  bool
	wakeAt time.Duration // as the last Flush asked
	waited time.Duration // by the latest input, in this device's own queue
	quiet  bool          // that input has left nothing for a Flush to do
	// lagged is how late a timer ran, at laggedAt.
	lagged, laggedAt time.Duration
}

// Waited says how long the next input has lain in this device's own queue.
func (c *clock) Waited(d time.Duration) { c.waited = d }

// TakeQuiet follows each input, and reports whether that needs no Flush. Much that comes is a second copy, or for others.
func (s *Scheduler) TakeQuiet() (quiet bool) {
	quiet, s.quiet = s.quiet && !s.again && !s.round.newRound && len(s.out.Rejections) == 0, false
	return quiet
}

// ArrivedAt is when the input being handled left the network, as far as the driver can tell.
func (c *clock) ArrivedAt() time.Duration { return c.now - c.waited }

// Lag is how late this device's timers have lately run. They queue behind its input, so each
// message has probably waited as long for the processor before the driver saw it.
func (c *clock) Lag() time.Duration {
	if !c.within(c.laggedAt, tuning.lateFor) {
		return 0
	}
	return c.lagged
}

// noteLag begins a Flush, and returns how far that is behind its timer.
func (c *clock) noteLag() time.Duration {
	if !c.passed(c.wakeAt) {
		return 0
	}
	late := min(c.now-c.wakeAt, tuning.liveFor) // More is a pause, and no queue.
	c.lagged, c.laggedAt = max(late, c.Lag()/2), c.now
	return late
}

// passed reports whether a deadline is set and has come. Like every question here, it arms no timer:
// nextWake alone does that.
func (c *clock) passed(deadline time.Duration) bool { return deadline != 0 && deadline <= c.now }

// within reports whether something has happened, and less than a while ago.
func (c *clock) within(at, while time.Duration) bool { return at != 0 && c.now-at < while }

// sooner brings a deadline forward to at most d from now.
func (c *clock) sooner(deadline *time.Duration, d time.Duration) {
	if *deadline == 0 || *deadline > c.now+d {
		*deadline = c.now + d
		c.again = c.again || d <= 0
	}
}

// throttle reports whether at least gap has passed since *last, and if so resets it.
func (c *clock) throttle(last *time.Duration, gap time.Duration) bool {
	if c.within(*last, gap) {
		return false
	}
	*last = c.now
	return true
}

// after returns the time a while after something, or none if that has not happened.
func after(at, while time.Duration) time.Duration {
	if at == 0 {
		return 0
	}
	return at + while
}

// retry is the clock of something that is tried ever more slowly.
type retry struct {
	at, gap time.Duration
}

// backOff sets the next attempt, twice as far off as the last, within bounds.
func (r *retry) backOff(now, least, most time.Duration) {
	r.gap = min(max(2*r.gap, least), most)
	r.at = now + r.gap
}

// nextWake returns the earliest deadline that is still to come. Every deadline must be listed here.
func (s *Scheduler) nextWake() time.Duration {
	if s.again || !s.replica.Basis.RestsOnRot() && s.replica.UpkeepDue() || s.round.newRound {
		return s.now
	}
	wake := s.now + tuning.idleWake
	add := func(deadlines ...time.Duration) {
		for _, d := range deadlines {
			if d > s.now {
				wake = min(wake, d)
			}
		}
	}
	add(s.saveAt, s.upkeepAt, s.checkpointAt, s.roomAt, s.downloads.keepAt, s.rival.speak.at)
	for _, p := range s.peers {
		add(p.confessedAt)
		add(p.elsewhereAt)
	}
	if !s.online {
		return wake
	}
	if m := s.round.mustering; m != nil {
		add(m.Next(m.facts()))
	}
	add(s.dials.ramp.Deadlines(s.patience())...)
	add(s.round.roundDeadlines()...)
	add(s.dials.pathDeadlines()...)
	add(s.uploads.spreadAt, s.boxes.traceAt, s.boxes.witnessAt, s.boxes.choresAt, s.boxes.hushUntil)
	if s.anyPeer(func(p *peer) bool { return !isHere(p) || p.calls.at != 0 }) {
		add(s.boxes.depositAt) // Otherwise all are here and agree.
	}
	add(s.loadDeadlines()...)
	if s.focusedUntil > s.now {
		add(s.focusedUntil, s.idleAt())
	}
	add(s.speaker.answerAt, s.speaker.announceAt, s.rival.hint.at, s.speaker.wordAt, s.speaker.pushAt, s.boxes.shareAt, s.downloads.pullAt, s.uploads.uploadDeadline(), after(s.serving.servedAt, gauge.TurnFor))
	for i := range s.downloads.lanes {
		add(s.downloads.stallAt(&s.downloads.lanes[i]), s.downloads.lanes[i].trialAt, s.downloads.tardyAt(&s.downloads.lanes[i]))
	}
	for _, p := range s.peers {
		add(s.calls.replyBy(p), p.calls.at, p.recallAt, p.introduceAt, p.unconfirmedAt, p.stalledAt, p.busyUntil)
		for purpose, r := range p.held {
			if r != nil {
				add(p.answered[purpose].again.at)
			}
		}
		for _, src := range p.sources {
			add(src.retry[pageLane].at, src.retry[chunkLane].at)
		}
	}
	for _, l := range s.links {
		if b := l.box; b != nil {
			add(l.greetAt, b.readAt, b.reviewAt, b.recheckAt, b.pause.at, after(b.lateAt, s.patience()), after(b.deadAt, 2*s.patience()), b.backlogBy, b.strangersAfter)
		}
	}
	return wake
}
