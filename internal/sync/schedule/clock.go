package schedule

import (
	"time"

	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// epoch keeps the monotonic clock above zero, so that a zero time can mean none.
const epoch = time.Hour

// TakeQuiet follows each input, and reports whether that needs no Flush. Much that comes is a second copy, or for others.
func (s *Scheduler) TakeQuiet() (quiet bool) {
	quiet, s.quiet = s.quiet && !s.clock.Again && !s.round.newRound && len(s.links.Rejections) == 0, false
	return quiet
}

// nextWake returns the earliest deadline that is still to come. Every deadline must be listed here.
func (s *Scheduler) nextWake() time.Duration {
	if s.clock.Again || !s.replica.Basis.RestsOnRot() && s.replica.UpkeepDue() || s.round.newRound {
		return s.clock.Now
	}
	wake := s.clock.Now + tuning.IdleWake
	add := func(deadlines ...time.Duration) {
		for _, d := range deadlines {
			if d > s.clock.Now {
				wake = min(wake, d)
			}
		}
	}
	add(s.saveAt, s.upkeepAt, s.checkpointAt, s.roomAt, s.downloads.KeepAt, s.rival.speak.At)
	for _, p := range s.peers.All {
		add(p.ConfessedAt)
	}
	add(s.speaker.elsewhereAt())
	if !s.online {
		return wake
	}
	if m := s.round.mustering; m != nil {
		add(m.Next(m.facts()))
	}
	add(s.dials.ramp.Deadlines(s.links.Patience())...)
	add(s.round.roundDeadlines()...)
	add(s.dials.pathDeadlines()...)
	add(s.uploads.SpreadAt, s.boxes.traceAt, s.boxes.witnessAt, s.boxes.upkeepAt, s.boxes.hushUntil, s.boxes.quietUntil, s.boxes.lookAt)
	if s.peers.Any(func(p *peer.Peer) bool { return !peer.IsHere(p) || p.Calls.At != 0 }) {
		add(s.boxes.depositAt) // Otherwise all are here and agree.
	}
	add(s.loadDeadlines()...)
	if s.focusedUntil > s.clock.Now {
		add(s.focusedUntil, s.idleAt())
	}
	// These three only hold something back, so they matter only while it waits.
	if len(s.speaker.greetings) > 0 {
		add(s.speaker.answerAt)
	}
	if s.speaker.announce {
		add(s.speaker.announceAt)
	}
	if len(s.speaker.fresh) > 0 {
		add(s.speaker.pushAt)
	}
	add(s.rival.hint.At, s.speaker.holdersHintAt, s.boxes.shareAt, s.downloads.PullAt, s.uploads.Deadline(), clock.After(s.serving.servedAt, gauge.TurnFor))
	for kind := range link.Lanes {
		add(s.downloads.Deadlines(kind))
		add(s.downloads.SearchDeadlines(kind)...)
	}
	for _, p := range s.peers.All {
		add(s.calls.replyBy(p), p.Calls.At, p.ReachCheck.At, p.RecallAt, p.IntroduceAt, p.UnconfirmedAt, p.StalledAt, p.BusyUntil)
		for purpose, r := range p.Held {
			if r != nil {
				add(p.Answered[purpose].Again.At)
			}
		}
		for _, src := range p.Sources {
			add(src.Retry[link.PageLane].At, src.Retry[link.ChunkLane].At)
		}
	}
	for _, l := range s.links.All {
		if b := l.Box; b != nil {
			add(l.GreetAt, b.ReadAt, b.ReviewAt, b.RecheckAt, b.InheritBy, b.Pause.At, clock.After(b.LateAt, s.links.Patience()), clock.After(b.DeadAt, 2*s.links.Patience()), b.BacklogBy, b.RestUntil, b.StrangersAfter)
		}
	}
	return wake
}

// Waited says how long the next input has lain in this device's own queue.
func (s *Scheduler) Waited(d time.Duration) { s.clock.Waited(d) }
