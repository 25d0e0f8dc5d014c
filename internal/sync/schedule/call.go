package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
)

// Each peer has one retry clock. Whatever is unsettled with it, and whichever message was lost, the retry is
// a call of a few bytes, which asks it to greet this device. So a timeout adds next to no load.

// expect notes that a peer has been sent something that it should answer.
func (s *Scheduler) expect(p *peer) {
	if p.askedAt == 0 && p.presence != away {
		p.askedAt = s.now
	}
}

// replyBy returns when a peer that has not answered counts as away.
func (s *Scheduler) replyBy(p *peer) time.Duration {
	if p.askedAt == 0 {
		return 0
	}
	wait := s.patience()
	if p.presence == here && p.replyTime != 0 {
		wait = max(tuning.minPatience, min(p.replyTime*3/2, tuning.maxPatience))
		if s.strained() {
			wait = max(wait, s.patience())
		}
	}
	if p.presence == here && s.ackedAt > p.askedAt {
		// The paths work, and answers may be queued behind each other.
		return s.ackedAt + max(wait, tuning.stragglerWait)
	}
	return p.askedAt + wait
}

// timeReply learns from an echo how long a peer takes to answer.
func (s *Scheduler) timeReply(p *peer) {
	if took := s.replica.Since(p.known.Heard); p.echoedAt == s.now && took < 2*tuning.maxPatience && (p.askedAt != 0 || p.presence == away) {
		if p.presence == away {
			s.noteLate(took)
		}
		s.answeredByPeer(took)
		p.replyTime = max(took+time.Millisecond, (3*p.replyTime+took)/4)
	}
	s.ackedAt = s.now
}

// replied follows a new statement, or something new, from a peer by a live path.
func (s *Scheduler) replied(p *peer, m mail) {
	// A peer that was away, and greets without a call, has just come back. What it echoes has lain in a mailbox since.
	uncalled := p.presence == away && m.Purpose == format.Ask && !s.within(p.calledAt, s.recallWait())
	if !uncalled && !p.showsRestart(m) {
		s.timeReply(p)
	}
	s.ackedAt = s.now
	s.noteFull(p, m)
	if p.echoedAt == s.now {
		s.timePath(m.link, s.replica.Since(p.known.Heard))
	}
	expected := p.askedAt != 0
	s.spoke(p, m.contact)
	if expected && s.lacksOwn(p) && p.known.Echoed < s.pushedCounter {
		s.expect(p) // It spoke before the latest push reached it.
	}
}

// peerMoved notes that a peer now holds, or needs, something else.
func (s *Scheduler) peerMoved(p *peer) {
	p.stalledAt, p.calls.gap = 0, 0
	if p.presence == here {
		p.calls.at = 0
		s.reviewUploads()
	} else {
		s.reviewBoxes(0)
	}
}

// unsettled reports whether a peer is worth calling. One that is merely silent is probably asleep. But it may
// be behind a path that drops everything, and nothing but a call shows when that path delivers again.
func (s *Scheduler) unsettled(p *peer) bool {
	silent := !s.answered(p) && (s.replica.Self().Paired() || s.within(s.roundAt, tuning.callSilent))
	// One copy's acknowledgement says nothing of what the others have missed.
	return silent || s.outstanding(p) || s.copied(p) && s.within(s.advancedAt, tuning.callLagging)
}

// longestGap bounds the time between attempts at something that has stood still since then.
func (s *Scheduler) longestGap(since, usual time.Duration) time.Duration {
	if s.now-since > tuning.callLagging {
		return tuning.beacon
	}
	return max(usual, 2*s.patience())
}

// longestCallGap bounds the time between calls for a peer. They slow down only if it answers them and has
// the same history, since the attachment that one of the two lacks may be lost for good. A suspended device's
// slow down too: peers that approve it do the calling.
func (s *Scheduler) longestCallGap(p *peer, usual time.Duration) time.Duration {
	switch {
	case s.within(s.changedAt(), tuning.callLagging):
	case !s.replica.Self().Paired(), p.presence == here && s.answered(p) && !s.mustFetchFrom(p) && !s.replica.HasRevisionsFor(p.known):
		return tuning.beacon
	default:
		usual = tuning.awayGap
	}
	return max(usual, 2*s.patience())
}

// awayGap is the time between calls for a peer that is away. If nobody at all answers a fresh change, the paths
// may be at fault, and one that heals unannounced should leave time for the exchange itself.
func (s *Scheduler) awayGap(p *peer) time.Duration {
	if s.within(s.advancedAt, tuning.paceLife) && !s.anyPeer(isHere) && s.outstanding(p) {
		return tuning.awayGap / 2
	}
	return tuning.awayGap
}

// callPeers runs each peer's retry clock.
func (s *Scheduler) callPeers() {
	if s.replica.Self().Standing() == removed {
		return
	}
	var due, lost []*peer
	for _, p := range s.peers {
		s.introduce(p)
		s.answerCalls(p)
		s.watchProgress(p)
		if !s.unsettled(p) {
			p.calls, p.askedAt = retry{}, 0
			continue
		}
		if s.timedOutWith(p, s.replyBy(p)) {
			if p.presence == here {
				lost = append(lost, p)
			}
			s.wentAway(p)
		}
		s.setCallClock(p)
		if s.timedOutWith(p, p.calls.at) {
			due = append(due, p)
		}
	}
	if len(due) == 0 || s.jammed() {
		return
	}
	// Peers that would be due soon share the packet.
	due = s.peersThat(func(p *peer) bool {
		return slices.Contains(due, p) || p.presence == away && p.calls.at != 0 && p.calls.at <= s.now+p.calls.gap/2
	})
	for _, p := range due {
		if p.presence == away {
			p.calls.backOff(s.now, s.awayGap(p), s.longestCallGap(p, s.awayGap(p)))
		} else {
			p.calls.backOff(s.now, 2*tuning.liveFor, s.longestCallGap(p, tuning.presentGap))
		}
		if p.presence != away && p.askedAt == 0 {
			p.askedAt = s.now + s.recallWait() // It may put off its answer for that long.
		}
	}
	if len(lost) > 0 && s.pushedAt > s.ackedAt && s.relayOpen() {
		s.pushedAt = 0
		s.repeatByMailbox(lost)
	}
	s.call(due)
}

func (s *Scheduler) wentAway(p *peer) {
	p.presence, p.askedAt = away, 0
	if p.calls.gap == 0 {
		p.calls.at = s.now
	}
	s.reviewBoxes(0)
	if s.wordAt == 0 {
		s.wordAt = s.now + tuning.wordWait // The word may have waited for it.
	}
}

func (s *Scheduler) setCallClock(p *peer) {
	switch {
	case p.presence == away && p.calls.at == 0:
		p.calls.gap = max(p.calls.gap, s.awayGap(p))
		p.calls.at = s.now + p.calls.gap
	case p.calls.at == 0 || s.fetchingFrom(p) || p.busyUntil > s.now || s.sharesChunks(p):
		// An author's word, or the peer's next request, should come before then.
		wait := tuning.liveFor + 2*s.patience()
		p.calls.at = s.now + max(wait+time.Duration(s.turn())*tuning.callStagger, p.calls.gap)
	}
	p.calls.at = min(p.calls.at, s.now+s.longestCallGap(p, tuning.awayGap)+tuning.callSlack)
}

// sharesChunks reports whether this device and a peer differ only in chunks, while this one is getting its own.
// It will announce them when it has them all.
func (s *Scheduler) sharesChunks(p *peer) bool {
	getting := s.lanes[chunkLane].source != nil || s.awaitsTurn()
	return getting && p.presence == here && !s.mustFetchFrom(p) && !s.x.Outgrown(p.known)
}

// turn is this device's place among the paired devices.
func (s *Scheduler) turn() int {
	i, _ := slices.BinarySearchFunc(s.peers, s.replica.ID(), func(p *peer, id format.DeviceID) int { return p.known.ID.Compare(id) })
	return i
}

// repeatByMailbox sends an edit that nobody has acknowledged through the mailboxes' channels, since the
// relays may be at fault.
func (s *Scheduler) repeatByMailbox(peers []*peer) {
	letter, nodes := s.x.Greeting(s.urgentActs(onChance, peers...), true)
	s.broadcast(slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return l.box == nil || l.leased }), s.seal(letter, nodes, facts(peers...)...))
}

// call asks some peers, on every path, to greet this device. It skips a path where other devices call them all.
func (s *Scheduler) call(peers []*peer) {
	for _, l := range s.links {
		if !l.open || l.standby && !s.worthCalling(l, peers) {
			continue
		}
		// A packet that goes anyway names them all, so that two devices do not share the calling between them.
		if slices.ContainsFunc(peers, func(p *peer) bool { return l.hushed[p.known.ID] <= s.now }) {
			s.callOn(l, peers)
			s.hushRoutine(l, peers)
			continue
		}
		for _, p := range peers {
			p.calls.at = min(p.calls.at, l.hushed[p.known.ID])
		}
	}
}

// hushRoutine follows a call. Long after the last change, taking over another path is no reason to call on this one again.
func (s *Scheduler) hushRoutine(l *link, peers []*peer) {
	for _, p := range peers {
		if p.presence == away && !s.within(s.changedAt(), tuning.callLagging) {
			l.hushed[p.known.ID] = s.now + tuning.awayGap
		}
	}
}

func (s *Scheduler) callOn(l *link, peers []*peer) {
	for _, p := range peers {
		p.calledAt = s.now
	}
	if len(peers) > 0 {
		s.send(l, &wire.Packet{Data: s.x.Call(l.Channel, facts(peers...))})
	}
}

// takeCall answers a call for this device. caller is nil if it is no peer.
func (s *Scheduler) takeCall(caller *peer, from contact, t exchange.Token) {
	others, self, unpaired := s.x.Called(t)
	// A peer that seemed to agree, and calls a device that is not paired, has been restored. It may not know this one.
	self = self || unpaired && caller != nil && !s.outstanding(caller)
	l := from.link
	if caller == nil {
		if s.x.IsOwn(t) && len(others) == 0 && !unpaired {
			s.takeOwnCall()
		}
		if self || !s.x.IsOwn(t) && !s.asksInVain(t) { // If it calls only others, it may not know this device either.
			s.askWho(from)
		}
		return
	}
	s.overhear(caller)
	for _, other := range others {
		s.yieldTo(caller, s.peer(other.ID), l)
	}
	last := l.calledBy[caller.known.ID]
	if !self || !s.throttle(&last, time.Second) {
		s.quiet = isHere(caller)
		return
	}
	l.calledBy[caller.known.ID] = last
	s.greetInTurn(caller, from)
}

// asksInVain reports whether it is of no use to ask who it is that calls only others, long after the last change.
// A removed device meets no stranger, and two that each count the other as out would only repeat a dismissal.
func (s *Scheduler) asksInVain(t exchange.Token) bool {
	if s.within(s.changedAt(), tuning.callLagging) {
		return false
	}
	if s.replica.Self().Standing() == removed {
		return true
	}
	for id, at := range s.dismissedBy {
		if s.within(at, tuning.dismissalLife) && s.x.IsFrom(t, id) {
			return true
		}
	}
	return false
}

// overhear follows a packet from a peer to others. If that peer seemed to be away, a path to it may have healed.
// The packet may be a replay, so it only brings a call forward, now and then.
func (s *Scheduler) overhear(p *peer) {
	if p.presence == away && p.calls.at != 0 && !s.within(p.calledAt, tuning.maxStall) && s.within(s.changedAt(), tuning.callLagging) {
		s.sooner(&p.calls.at, s.patience())
	}
}

// greetInTurn adds a path to those by which a peer is greeted, one after another.
func (s *Scheduler) greetInTurn(caller *peer, from contact) {
	l := from.link
	// Relays are the cheaper place to meet, so they go first.
	caller.calledOn = append(slices.DeleteFunc(caller.calledOn, func(c contact) bool { return c.link == l }), from)
	slices.SortStableFunc(caller.calledOn, func(a, b contact) int { return cmp.Compare(a.link.dearness(), b.link.dearness()) })
	switch {
	case caller.recallAt != 0:
	case s.within(caller.toldAt, min(s.patience(), tuning.liveFor)):
		// The call may have crossed a statement.
		caller.calledSince, caller.recallAt = caller.toldAt, caller.toldAt+s.recallWait()
	case l.box != nil && s.relayOpen():
		caller.calledSince, caller.recallAt = s.now, s.now+s.patience()/2
	default:
		caller.calledSince, caller.recallAt, s.again = s.now, s.now, true
	}
}

func (s *Scheduler) recallWait() time.Duration { return min(2*s.patience(), tuning.maxStall) }

// yieldTo leaves the calling of a peer on a link to another device that holds all that this one does.
// If both have just called, the first by ID goes on.
func (s *Scheduler) yieldTo(caller, p *peer, l *link) {
	crossed := s.within(p.calledAt, max(time.Second, s.patience())) && caller.known.ID.Compare(s.replica.ID()) > 0
	if !crossed && !s.outstanding(caller) && !s.mustFetchFrom(p) && !s.copied(p) {
		l.hushed[p.known.ID] = s.now + tuning.awayGap + tuning.callSlack
	}
}

// answerCalls answers a peer's call by one path after another, until it echoes an answer.
func (s *Scheduler) answerCalls(p *peer) {
	if !s.passed(p.recallAt) || s.jammed() {
		return
	}
	p.calledOn = slices.DeleteFunc(p.calledOn, func(c contact) bool { return !c.link.open })
	answered := p.echoedAt > p.calledSince && !s.mayBeCopied(p) // An echo may be another copy's.
	if len(p.calledOn) == 0 || answered {
		p.calledOn, p.recallAt = nil, 0
		if answered {
			p.recallGap = 0
		}
		return
	}
	s.replica.Outdate() // so that an echo shows which answer came
	s.askOn(p.calledOn[0], inReply, p)
	// The answer may only be queued, so each path gets longer than the last.
	if p.fullUntil > s.now {
		p.recallGap = tuning.maxStall
	}
	p.recallGap = min(max(2*p.recallGap, s.recallWait(), p.replyTime*3/2), tuning.maxStall)
	p.calledOn, p.recallAt = p.calledOn[1:], s.now+p.recallGap
}
