package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// A round begins on connecting, waking or a beacon, and asks every path afresh.
type round struct {
	s *Scheduler

	newRound, roundOver bool
	// hurry says that the device will not stay for what is put off, and leaving that its paths are about to close.
	hurry, leaving bool
	roundAt        time.Duration
	roundCounter   uint64 // the first of this round's statements
	glanced        bool   // a mailbox has answered since the replica was last told that they all had
	telling        telling
	tellingAnswers uint64
	reopenedAt     time.Duration // when an outage last ended
	mustering      *mustering    // nil unless the device is waiting for its peers since
	mustered       bool          // in this round
	advancedAt     time.Duration // when what this device holds last changed
}

// Leave makes the next Flush send what was being put off, because the paths are about to close.
func (s *Scheduler) Leave() {
	s.round.hurry, s.round.leaving = true, true
	s.downloads.keepAt = min(s.downloads.keepAt, s.now)
	s.boxes.reviewBoxes(0)
}

// Refresh starts a new round. With hurry, nothing is put off until the round is over.
func (s *Scheduler) Refresh(hurry bool) {
	s.round.newRound, s.round.hurry = true, s.round.hurry || hurry
}

func (rd *round) startRound() {
	s := rd.s
	s.replica.Outdate()
	s.replica.RequestUpkeep()
	if rd.reopenedAt > rd.roundAt && rd.mustering == nil {
		rd.mustering = newMustering(s)
	}
	rd.mustered = rd.mustering != nil
	rd.newRound, rd.roundOver, rd.roundAt, rd.roundCounter = false, false, s.now, s.replica.Rollback.Counter()+1
	s.speaker.greeting, s.uploads.attached, rd.telling = greeting{}, nil, telling{}
	s.boxes.ownWaits = s.boxes.ownWaits || s.replica.Acks.LocalOnly() > 0 // Edits that were made offline have had no push.
	s.sooner(&s.boxes.traceAt, tuning.roundLimit)                         // The last run may have been killed before it left one.
	for _, p := range s.peers {
		p.calls, p.askedAt, p.askedBack = retry{}, 0, false
		if p.presence == away {
			p.presence = unsure
		}
	}
	for _, l := range s.links {
		if l.open {
			rd.visit(l)
		}
	}
}

// visit asks an open path for news.
func (rd *round) visit(l *link) {
	l.greet = true
	if l.box != nil {
		l.box.noticed = false // or the read would be dropped with a notice that is explained
		rd.s.sooner(&l.box.readAt, 0)
	}
}

// changedAt is when what this device holds last changed, or the round began if that is later.
func (s *Scheduler) changedAt() time.Duration { return max(s.round.advancedAt, s.round.roundAt) }

// answered reports whether a peer has echoed a statement of this round.
func (s *Scheduler) answered(p *peer) bool { return p.known.Echoed >= s.round.roundCounter }

func (s *Scheduler) allAnswered() bool {
	return !s.anyPeer(func(p *peer) bool { return !s.answered(p) })
}

// Answered reports whether a peer has provably spoken since the latest round began.
func (s *Scheduler) Answered(id format.DeviceID) bool {
	p := s.peer(id)
	return p != nil && s.answered(p)
}

// Idle reports whether, as of the last Flush, the round is over and nothing more is expected from any path.
func (s *Scheduler) Idle() bool { return s.round.roundOver && !s.round.newRound && !s.round.busy() }

func (rd *round) busy() bool {
	s := rd.s
	working := func(l *link) bool { return l.box != nil && !l.failing && s.boxes.boxWorking(l.box) }
	return rd.mustering != nil || s.downloads.fetching() || s.uploads.uploadTo != nil || s.speaker.announce || len(s.speaker.greetings)+len(s.speaker.fresh)+len(s.strangers.putOff) > 0 || s.boxes.shareAt != 0 || s.anyLink(working) || rd.waitsUntil() > s.now
}

// waitsUntil returns how long an answer that is expected may still take.
func (rd *round) waitsUntil() (until time.Duration) {
	s := rd.s
	until = s.strangers.answerBy
	anyOpen := s.anyLink(func(l *link) bool { return l.open })
	for _, l := range s.links {
		until = max(until, rd.waitsFor(l))
		if l.box != nil && l.box.AwaitsOld() {
			until = max(until, l.box.sentAt+tuning.mailboxDeadest)
		}
		until = max(until, rd.firstAnswerBy(l))
	}
	for _, p := range s.peers {
		until = max(until, p.busyUntil, s.speaker.introducedBy(p))
		if s.mustFetchFrom(p) {
			until = max(until, s.downloads.pullAt)
		}
		if p.presence == here && s.owes(p) {
			until = max(until, p.spokeAt+max(tuning.liveFor, s.patience()))
			if s.lacksOwn(p) {
				until = max(until, p.stalledAt) // By then it has them, or they are deposited.
			}
		}
		if rd.hurry && s.answered(p) && s.lacksOwn(p) && s.replica.Acks.LocalOnly() > 0 {
			until = max(until, p.spokeAt+tuning.maxStall) // One late answer does not show that it has gone.
		}
		if rd.hurry && s.answered(p) && s.mustFetchFrom(p) {
			until = max(until, min(p.spokeAt+tuning.maxStall, rd.roundAt+tuning.roundLimit)) // for the next pull
		}
		if rd.hurry && s.answered(p) && s.within(p.spokeAt, tuning.maxStall) {
			until = max(until, s.downloads.nextChunkPull(p))
		}
		if p.presence != away && !s.answered(p) {
			until = max(until, rd.unlessDeserted(s.calls.replyBy(p)))
		}
	}
	if !s.allAnswered() {
		until = max(until, rd.unlessDeserted(after(s.dials.standbyCalledAt, s.patience())))
	}
	switch {
	case s.allAnswered():
	case !anyOpen:
		until = max(until, rd.roundAt+tuning.liveFor) // for discovery on the local network
	case rd.deserted():
		if rd.hurry && rd.needsAnswer() {
			until = max(until, rd.roundAt+tuning.liveFor) // for a peer that is just starting
		}
	case rd.hurry && rd.needsAnswer():
		until = max(until, max(rd.roundAt, s.speaker.greeting.at)+max(3*s.patience(), tuning.liveFor)) // for a peer that is busy
	case s.replica.Acks.LocalOnly() > 0:
		until = max(until, max(rd.roundAt, s.speaker.greeting.at)+3*s.patience()) // for a peer that only a call will reach
	}
	return until
}

// firstAnswerBy returns how long a new direct link may take to bring a peer that has not answered. Its
// other end knows the vault's secret, so a peer is probably there, even one that was given up before.
func (rd *round) firstAnswerBy(l *link) time.Duration {
	s := rd.s
	if l.Role != wire.Direct || s.allAnswered() || s.anyPeer(func(p *peer) bool { return s.answered(p) && p.heardBy(l) }) {
		return 0
	}
	return l.since + tuning.maxStall
}

// needsAnswer reports whether the round will fall short unless a peer answers, and one may well be there.
func (rd *round) needsAnswer() bool {
	s := rd.s
	read := s.anyLink(func(l *link) bool { return l.box != nil && l.box.Answered() && !s.OnlyVisits(l.Path) })
	if !s.anyPeer(s.answered) && (!read || s.replica.IsRestored()) {
		return true
	}
	lastLive := func(p *peer) bool {
		return p.known.Route == wire.Relay.String() && s.replica.Since(p.known.Arrived) < tuning.beacon
	}
	return s.anyPeer(func(p *peer) bool {
		return !s.answered(p) && (s.mustFetchFrom(p) || lastLive(p) && s.replica.Acks.LocalOnly() > 0)
	})
}

// settledAt is when the usual servers were last changed, or the round began.
func (rd *round) settledAt() time.Duration {
	at := rd.roundAt
	for _, l := range rd.s.links {
		if l.wanted && !l.spare {
			at = max(at, l.since)
		}
	}
	return at
}

func (rd *round) roundDeadlines() []time.Duration {
	s := rd.s
	deadlines := []time.Duration{rd.roundAt + tuning.beacon, s.rival.twin.deadline(s.now), s.strangers.heardBy}
	if (!rd.roundOver || rd.hurry) && rd.mustering == nil {
		deadlines = append(deadlines, rd.waitsUntil(), rd.roundAt+tuning.roundLimit)
	}
	for _, l := range s.links {
		deadlines = append(deadlines, rd.firstAnswerBy(l))
	}
	for _, p := range s.peers {
		deadlines = append(deadlines, p.staleAt)
	}
	if !s.allAnswered() {
		deadlines = append(deadlines, rd.roundAt+tuning.staleWait, rd.roundAt+tuning.callSilent, rd.settledAt()+tuning.roundLimit)
	}
	return deadlines
}

// looking reports whether one of the usual mailboxes may yet bring news. A stand-in that answers first proves little,
// since peers had no reason to leave anything there.
func (rd *round) looking() bool {
	s := rd.s
	usual := func(l *link) bool { return l.Role == wire.Mailbox && l.wanted && !l.spare }
	answered := func(l *link) bool { return usual(l) && l.box != nil && l.box.Answered() }
	awaited := func(l *link) bool { return usual(l) && !l.failing && !answered(l) }
	return s.within(rd.roundAt, tuning.sweepFor) && (!s.dials.ramp.Over() || s.anyLink(awaited) || !s.anyLink(answered))
}

// reviewRound ends the round, and starts the next one at the beacon.
func (rd *round) reviewRound() {
	s := rd.s
	if s.passed(rd.roundAt + tuning.beacon) {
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
		if hurried && !rd.leaving {
			busy = s.dials.visitOuter(!busy) || busy
		}
		rd.hurry = rd.hurry && busy
		rd.roundOver = rd.roundOver || !busy || s.passed(rd.roundAt+tuning.roundLimit)
	}
	if s.passed(s.dials.standbyAt()) || (s.passed(s.dials.hedgeAt()) || rd.hurry && rd.mailboxesDeserted()) && !s.anyLink(s.isAnswering) {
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
	quick := !s.slow() && s.dials.ramp.Over()
	return rd.roundOver && (hurried || s.passed(rd.roundAt+tuning.callSilent) || quick && s.passed(rd.settledAt()+tuning.roundLimit))
}

// mindSilence warns of overdue peers, and looks on every rank for those that have long been silent.
func (rd *round) mindSilence(calm bool) {
	s := rd.s
	for _, p := range s.peers {
		overdue := s.replica.Contact.Overdue(p.known)
		if !overdue {
			p.staleAt = 0
		} else if p.staleAt == 0 {
			p.staleAt = max(rd.roundAt+tuning.staleWait, s.now)
		}
		if overdue && (calm || s.passed(p.staleAt)) && !s.replica.Findings.Raised(findings.Stale, p.known.ID) {
			s.replica.Findings.Report(findings.Finding{Kind: findings.Stale, Devices: []format.DeviceID{p.known.ID}})
			s.replica.Places.SetSwept(0)
		}
		sweptLately := time.Duration(s.wall-s.replica.Places.Swept()).Abs() <= tuning.beacon/time.Millisecond
		silent := overdue || s.replica.Since(max(p.known.Heard, p.known.Known)) > tuning.beacon
		if calm && silent && !sweptLately && slices.ContainsFunc(s.links, func(l *link) bool { return l.open && l.Role != wire.Direct }) {
			s.dials.sweepUntil = s.now + tuning.sweepFor
			s.replica.Places.SetSwept(s.wall)
			s.replica.Touch()
		}
	}
}
