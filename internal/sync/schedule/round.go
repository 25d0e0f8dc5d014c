package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/sync/tally"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
)

// A round begins on connecting, waking or a beacon, and asks every path afresh.
type round struct {
	s *Scheduler

	newRound, roundOver bool
	// hurry says that the device will not stay for what is put off.
	hurry        bool
	roundAt      time.Duration
	roundCounter uint64        // the first of this round's statements
	glanced      bool          // a mailbox has answered since the replica was last told that they all had
	awaited      []*link.Link  // the mailboxes that get the longer wait, since only they can have a large deposit
	reopenedAt   time.Duration // when an outage last ended
	reopened     bool          // since this round began, perhaps within one tick of the clock
	mustering    *mustering    // nil unless the device is waiting for its peers since
	mustered     bool          // in this round
	advancedAt   time.Duration // when what this device holds last changed

	inquiries   int           // that have not ended
	inquiredAt  time.Duration // when the latest began
	lastVerdict tally.Verdict
}

// Leave makes the next Flush send what was being put off, because the paths are about to close.
func (s *Scheduler) Leave() {
	s.round.hurry, s.links.Leaving = true, true
	s.uploads.ResumeWithin(0)
	s.downloads.KeepAt = min(s.downloads.KeepAt, s.clock.Now)
	s.links.ReviewBoxes(0)
}

// Refresh starts a new round. With hurry, nothing is put off until the round is over.
func (s *Scheduler) Refresh(hurry bool) {
	s.round.newRound, s.round.hurry = true, s.round.hurry || hurry
	if hurry {
		s.uploads.ResumeWithin(0)
	}
}

func (rd *round) startRound() {
	s := rd.s
	s.replica.Statements.Outdate()
	s.replica.RequestUpkeep()
	if rd.reopened && rd.mustering == nil {
		rd.mustering = newMustering(s)
	}
	rd.mustered, rd.reopened = rd.mustering != nil, false
	rd.newRound, rd.roundOver, rd.roundAt, rd.roundCounter = false, false, s.clock.Now, s.replica.Rollback.Counter()+1
	s.speaker.greeting, s.uploads.Attached, rd.awaited = greeting{}, nil, nil
	s.boxes.ownWaits = s.boxes.ownWaits || s.replica.Acks.LocalOnly() > 0 // Edits that were made offline have had no push.
	s.clock.Sooner(&s.boxes.traceAt, tuning.RoundLimit)                   // The last run may have been killed before it left one.
	for _, p := range s.peers.All {
		p.Calls, p.AskedAt, p.AskedBack = clock.Retry{}, 0, false
		if p.Presence == peer.Away {
			p.Presence = peer.Unsure
		}
		if rd.mustering != nil && p.UnconfirmedAt != 0 { // It could confirm nothing during the outage.
			p.UnconfirmedAt = s.clock.Now + tuning.HolderWait
		}
	}
	for _, l := range s.links.All {
		if l.Open {
			rd.visit(l)
		}
	}
}

// visit asks an open path for news.
func (rd *round) visit(l *link.Link) {
	l.Greet = true
	if l.Box != nil {
		l.Box.Noticed = false // or the read would be dropped with a notice that is explained
		rd.s.clock.Sooner(&l.Box.ReadAt, 0)
	}
}

// changedAt is when what this device holds last changed, or the round began if that is later.
func (s *Scheduler) changedAt() time.Duration { return max(s.round.advancedAt, s.round.roundAt) }

// answered reports whether a peer has echoed a statement of this round.
func (s *Scheduler) answered(p *peer.Peer) bool { return p.Known.Echoed >= s.round.roundCounter }

func (s *Scheduler) allAnswered() bool {
	return !s.peers.Any(func(p *peer.Peer) bool { return !s.answered(p) })
}

// Answered reports whether a peer has provably spoken since the latest round began.
func (s *Scheduler) Answered(id format.DeviceID) bool {
	p := s.peers.Get(id)
	return p != nil && s.answered(p)
}

// SpokeAt returns when, by the scheduler's clock, a peer last sent anything by a live path.
func (s *Scheduler) SpokeAt(id format.DeviceID) time.Duration {
	if p := s.peers.Get(id); p != nil {
		return p.SpokeAt
	}
	return 0
}

// Idle reports whether, as of the last Flush, the round is over and nothing more is expected from any path.
func (s *Scheduler) Idle() bool { return s.round.roundOver && !s.round.newRound && !s.round.busy() }

func (rd *round) busy() bool {
	s := rd.s
	working := func(l *link.Link) bool { return l.Box != nil && !l.Failing && s.links.BoxWorking(l.Box) }
	if rd.hurry && s.checkpointAt != 0 {
		return true // Peers need it, and its snapshot, to erase what has been purged.
	}
	return rd.mustering != nil || s.downloads.Fetching() || s.uploads.Target() != nil || s.speaker.announce || len(s.speaker.greetings)+len(s.speaker.fresh)+len(s.strangers.putOff) > 0 || s.boxes.shareAt != 0 || s.links.Any(working) || rd.waitsUntil() > s.clock.Now
}

// waitsUntil returns how long an answer that is expected may still take.
func (rd *round) waitsUntil() (until time.Duration) {
	s := rd.s
	until = s.strangers.answerBy
	anyOpen := s.links.Any(func(l *link.Link) bool { return l.Open })
	for _, l := range s.links.All {
		until = max(until, rd.waitsFor(l))
		if l.Box != nil && l.Box.AwaitsOld() {
			until = max(until, l.Box.SentAt+tuning.MailboxDeadest)
		}
		until = max(until, rd.firstAnswerBy(l))
	}
	for _, p := range s.peers.All {
		until = max(until, p.BusyUntil, s.speaker.introducedBy(p))
		if s.peers.MustFetchFrom(p) {
			until = max(until, s.downloads.PullAt)
		}
		if p.Presence == peer.Here && s.peers.Owes(p) {
			until = max(until, p.SpokeAt+max(tuning.LiveFor, s.links.Patience()))
			if s.peers.LacksOwn(p) {
				until = max(until, p.StalledAt) // By then it has them, or they are deposited.
			}
		}
		if rd.hurry && s.answered(p) && s.peers.LacksOwn(p) && s.replica.Acks.LocalOnly() > 0 {
			until = max(until, p.SpokeAt+tuning.MaxStall) // One late answer does not show that it has gone.
		}
		if rd.hurry && s.answered(p) && s.peers.MustFetchFrom(p) {
			until = max(until, min(p.SpokeAt+tuning.MaxStall, rd.roundAt+tuning.RoundLimit)) // for the next pull
		}
		if rd.hurry && s.answered(p) && s.clock.Within(p.SpokeAt, tuning.MaxStall) {
			until = max(until, s.downloads.NextChunkPull(p))
		}
		if p.Presence != peer.Away && !s.answered(p) {
			until = max(until, rd.unlessDeserted(s.calls.replyBy(p)))
		}
	}
	// A peer that has answered is on standby too, and would have met one that is nowhere else.
	awaited := func(p *peer.Peer) bool {
		return !s.answered(p) && (!s.peers.Any(s.answered) || s.MayAnswer(p.Known.ID))
	}
	if s.peers.Any(awaited) {
		until = max(until, rd.unlessDeserted(clock.After(s.dials.standbyCalledAt, s.links.Patience())))
	}
	switch {
	case s.allAnswered():
	case !anyOpen:
		until = max(until, rd.roundAt+tuning.LiveFor) // for discovery on the local network
	case rd.deserted():
		if rd.hurry && rd.needsAnswer() {
			until = max(until, rd.roundAt+tuning.LiveFor) // for a peer that is just starting
		}
	case rd.hurry && rd.needsAnswer():
		until = max(until, max(rd.roundAt, s.speaker.greeting.at)+max(3*s.links.Patience(), tuning.LiveFor)) // for a peer that is busy
	case s.replica.Acks.LocalOnly() > 0:
		until = max(until, max(rd.roundAt, s.speaker.greeting.at)+3*s.links.Patience()) // for a peer that only a call will reach
	}
	return until
}

// firstAnswerBy returns how long a new direct link may take to bring a peer that has not answered. Its
// other end knows the vault's secret, so a peer is probably there, even one that was given up before.
func (rd *round) firstAnswerBy(l *link.Link) time.Duration {
	s := rd.s
	if l.Role != wire.Direct || s.allAnswered() || s.peers.Any(func(p *peer.Peer) bool { return s.answered(p) && p.HeardBy(l) }) {
		return 0
	}
	return l.Since + tuning.MaxStall
}

// needsAnswer reports whether the round will fall short unless a peer answers, and one may well be there.
func (rd *round) needsAnswer() bool {
	s := rd.s
	read := s.links.Any(func(l *link.Link) bool { return l.Box != nil && l.Box.Answered() && !s.OnlyVisits(l.Path) })
	if !s.peers.Any(s.answered) && (!read || s.replica.IsRestored()) {
		return true
	}
	lastLive := func(p *peer.Peer) bool {
		return p.Known.Route == wire.Relay.String() && s.replica.Since(p.Known.Arrived) < tuning.Beacon
	}
	return s.peers.Any(func(p *peer.Peer) bool {
		return !s.answered(p) && (s.peers.MustFetchFrom(p) || lastLive(p) && s.replica.Acks.LocalOnly() > 0)
	})
}

// settledAt is when the usual servers were last changed, or the round began.
func (rd *round) settledAt() time.Duration {
	at := rd.roundAt
	for _, l := range rd.s.links.All {
		if l.Wanted && !l.Spare {
			at = max(at, l.Since)
		}
	}
	return at
}

func (rd *round) roundDeadlines() []time.Duration {
	s := rd.s
	deadlines := []time.Duration{rd.roundAt + tuning.Beacon, s.rival.twin.deadline(s.clock.Now), s.strangers.heardBy}
	if (!rd.roundOver || rd.hurry) && rd.mustering == nil {
		deadlines = append(deadlines, rd.waitsUntil(), rd.roundAt+tuning.RoundLimit)
	}
	for _, l := range s.links.All {
		deadlines = append(deadlines, rd.firstAnswerBy(l))
	}
	for _, p := range s.peers.All {
		deadlines = append(deadlines, p.StaleAt)
	}
	if !s.allAnswered() {
		deadlines = append(deadlines, rd.roundAt+tuning.StaleWait, rd.roundAt+tuning.CallSilent, rd.settledAt()+tuning.RoundLimit)
	}
	return deadlines
}

// looking reports whether one of the usual mailboxes may yet bring news. A stand-in that answers first proves little,
// since peers had no reason to leave anything there.
func (rd *round) looking() bool {
	s := rd.s
	usual := func(l *link.Link) bool { return l.Role == wire.Mailbox && l.Wanted && !l.Spare }
	answered := func(l *link.Link) bool { return usual(l) && l.Box != nil && l.Box.Answered() }
	awaited := func(l *link.Link) bool { return usual(l) && !l.Failing && !answered(l) }
	return s.clock.Within(rd.roundAt, tuning.SweepFor) && (!s.dials.ramp.Over() || s.links.Any(awaited) || !s.links.Any(answered))
}

// reviewRound ends the round, and starts the next one at the beacon.
func (rd *round) reviewRound() {
	s := rd.s
	if s.clock.Passed(rd.roundAt + tuning.Beacon) {
		rd.newRound = true
	}
	if rd.glanced && !rd.looking() {
		rd.glanced = false
		s.replica.NoteLooked()
	}
	rd.reviewAnswers()
	hurried := rd.hurry
	if !rd.roundOver || rd.hurry {
		busy := rd.busy() || !s.allAnswered() && s.dials.startStandby()
		if hurried && !s.links.Leaving {
			busy = s.dials.visitOuter(!busy) || busy
		}
		rd.hurry = rd.hurry && (busy || rd.inquiries > 0)
		rd.roundOver = rd.roundOver || !busy || s.clock.Passed(rd.roundAt+tuning.RoundLimit)
	}
	if s.clock.Passed(s.dials.standbyAt()) || (s.clock.Passed(s.dials.hedgeAt()) || rd.hurry && rd.mailboxesDeserted()) && !s.links.Any(s.links.IsAnswering) {
		s.dials.startStandby()
	}
	if !hurried {
		s.dials.visitOuter(rd.calm(false))
	}
	if s.replica.Self().Paired() {
		rd.mindSilence(rd.calm(hurried))
	}
}

// calm reports whether silence now means something. Peers that woke at the same moment need time to answer,
// and when every server is slow, asking more of them would only add to the load.
func (rd *round) calm(hurried bool) bool {
	s := rd.s
	quick := !s.links.Slow() && s.dials.ramp.Over()
	return rd.roundOver && (hurried || s.clock.Passed(rd.roundAt+tuning.CallSilent) || quick && s.clock.Passed(rd.settledAt()+tuning.RoundLimit))
}

// reportOverdue warns of the peers that are overdue, once they have had their time to answer.
func (rd *round) reportOverdue(calm bool) {
	s := rd.s
	for _, p := range s.peers.All {
		overdue := s.replica.Contact.Overdue(p.Known)
		if !overdue {
			p.StaleAt = 0
		} else if p.StaleAt == 0 {
			p.StaleAt = max(rd.roundAt+tuning.StaleWait, s.clock.Now)
		}
		if overdue && (calm || s.clock.Passed(p.StaleAt)) && !s.replica.Findings.Raised(findings.Stale, p.Known.ID) {
			s.replica.Findings.Report(findings.Finding{Kind: findings.Stale, Devices: []format.DeviceID{p.Known.ID}})
			s.replica.Places.SetSwept(0)
		}
	}
}

// overdueOffline returns the warnings that a device owes while it is offline, when no answer can come.
// It has not been listening, so it holds nobody to a beacon.
func (rd *round) overdueOffline() (owed []findings.Finding) {
	s := rd.s
	if s.online || !s.replica.Self().Paired() {
		return nil
	}
	s.replica.Tick()
	for _, p := range s.peers.All {
		if s.replica.Contact.Silence(p.Known) > peers.StaleAfter && !s.replica.Findings.Raised(findings.Stale, p.Known.ID) {
			owed = append(owed, findings.Finding{Kind: findings.Stale, Devices: []format.DeviceID{p.Known.ID}})
		}
	}
	return owed
}

// mindSilence warns of overdue peers, and looks on every rank for those that have long been silent.
func (rd *round) mindSilence(calm bool) {
	s := rd.s
	rd.reportOverdue(calm)
	for _, p := range s.peers.All {
		sweptLately := time.Duration(s.clock.Wall-s.replica.Places.Swept()).Abs() <= tuning.Beacon/time.Millisecond
		silent := s.replica.Contact.Overdue(p.Known) || s.replica.Contact.Silence(p.Known) > tuning.Beacon
		if calm && silent && !sweptLately && slices.ContainsFunc(s.links.All, func(l *link.Link) bool { return l.Open && l.Role != wire.Direct }) {
			s.dials.sweepUntil = s.clock.Now + tuning.SweepFor
			s.replica.Places.SetSwept(s.clock.Wall)
			s.replica.Touch()
		}
	}
}

// Beacon is how often a device that is always on promises its peers a statement.
func Beacon() time.Duration { return tuning.Beacon }
