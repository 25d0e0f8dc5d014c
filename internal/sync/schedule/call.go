package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
)

// calling decides when a peer is away, and calls it.
//
// Each peer has one retry clock. Whatever is unsettled with it, and whichever message was lost, the retry is
// a call of a few bytes, which asks it to greet this device. So a timeout adds next to no load.
type calling struct{ s *Scheduler }

// expect notes that a peer has been sent something that it should answer.
func (cl *calling) expect(p *peer) {
	if p.askedAt == 0 && p.presence != away {
		p.askedAt = cl.s.now
	}
}

// stranded reports whether a peer lost its path with the relays, and has not been heard since. It will hardly get a push, so its answer is not waited for.
func (cl *calling) stranded(p *peer) bool {
	return p.presence == unsure && cl.s.answered(p) && p.spokeAt < cl.s.dials.relaylessAt
}

// replyBy returns when a peer that has not answered counts as away.
func (cl *calling) replyBy(p *peer) time.Duration {
	s := cl.s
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
	if p.presence == here && s.speaker.ackedAt > p.askedAt {
		// The paths work, and answers may be queued behind each other.
		return s.speaker.ackedAt + max(wait, tuning.stragglerWait)
	}
	return p.askedAt + wait
}

// timeReply learns from an echo how long a peer takes to answer.
func (cl *calling) timeReply(p *peer) {
	s := cl.s
	if took := s.replica.Since(p.known.Heard); p.echoedAt == s.now && took < 2*tuning.maxPatience && (p.askedAt != 0 || p.presence == away) {
		if p.presence == away {
			s.noteLate(took)
		}
		s.answeredByPeer(took)
		p.replyTime = max(took+time.Millisecond, (3*p.replyTime+took)/4)
	}
	s.speaker.ackedAt = s.now
}

// replied follows a new statement, or something new, from a peer by a live path.
func (cl *calling) replied(p *peer, m mail) {
	s := cl.s
	// A peer that was away, and greets without a call, has just come back. What it echoes has lain in a mailbox since.
	uncalled := p.presence == away && m.Purpose == format.Ask && !s.within(p.calledAt, cl.recallWait())
	if !uncalled && !p.showsRestart(m) {
		cl.timeReply(p)
	}
	s.speaker.ackedAt = s.now
	s.noteFull(p, m)
	if p.echoedAt == s.now {
		s.timePath(m.link, s.replica.Since(p.known.Heard))
	}
	expected := p.askedAt != 0
	s.spoke(p, m.contact)
	if expected && s.lacksOwn(p) && p.known.Echoed < s.speaker.pushedCounter {
		cl.expect(p) // It spoke before the latest push reached it.
	}
}

// peerMoved notes that a peer now holds, or needs, something else.
func (cl *calling) peerMoved(p *peer) {
	p.stalledAt, p.calls.gap = 0, 0
	if p.presence == here {
		p.calls.at = 0
		cl.s.uploads.reviewUploads()
	} else {
		cl.s.boxes.reviewBoxes(0)
	}
}

// unsettled reports whether a peer is worth calling. One that is merely silent is probably asleep. But it may
// be behind a path that drops everything, and nothing but a call shows when that path delivers again.
func (cl *calling) unsettled(p *peer) bool {
	s := cl.s
	silent := !s.answered(p) && (s.replica.Self().Paired() || s.within(s.round.roundAt, tuning.callSilent))
	// One copy's acknowledgement says nothing of what the others have missed.
	return silent || s.outstanding(p) || s.copied(p) && s.within(s.round.advancedAt, tuning.callLagging)
}

// longestGap bounds the time between attempts at something that has stood still since then.
func (cl *calling) longestGap(since, usual time.Duration) time.Duration {
	if cl.s.now-since > tuning.callLagging {
		return tuning.beacon
	}
	return max(usual, 2*cl.s.patience())
}

// longestCallGap bounds the time between calls for a peer. They slow down only if it answers them and has
// the same history, since the attachment that one of the two lacks may be lost for good. A suspended device's
// slow down too: peers that approve it do the calling.
func (cl *calling) longestCallGap(p *peer, usual time.Duration) time.Duration {
	s := cl.s
	switch {
	case s.within(s.changedAt(), tuning.callLagging):
	case !s.replica.Self().Paired(), p.presence == here && s.answered(p) && !s.mustFetchFrom(p) && !s.replica.Offers.HasRevisionsFor(p.known):
		return tuning.beacon
	default:
		usual = tuning.awayGap
	}
	return max(usual, 2*s.patience())
}

// awayGap is the time between calls for a peer that is away. If nobody at all answers a fresh change, the paths
// may be at fault, and one that heals unannounced should leave time for the exchange itself.
func (cl *calling) awayGap(p *peer) time.Duration {
	s := cl.s
	if s.within(s.round.advancedAt, tuning.paceLife) && !s.anyPeer(isHere) && s.outstanding(p) {
		return tuning.awayGap / 2
	}
	return tuning.awayGap
}

// callPeers runs each peer's retry clock.
func (cl *calling) callPeers() {
	s := cl.s
	if s.replica.Self().Standing() == removed {
		return
	}
	var due, lost []*peer
	for _, p := range s.peers {
		s.speaker.introduce(p)
		cl.answerCalls(p)
		s.boxes.watchProgress(p)
		if !cl.unsettled(p) {
			p.calls, p.askedAt = retry{}, 0
			continue
		}
		if s.timedOutWith(p, cl.replyBy(p)) {
			if p.presence == here {
				lost = append(lost, p)
			}
			cl.wentAway(p)
		}
		cl.setCallClock(p)
		// In a crowd, the clock may have been set before answers grew so slow.
		if awaited := s.crowded() && cl.replyBy(p) > s.now; !awaited && s.timedOutWith(p, p.calls.at) {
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
			p.calls.backOff(s.now, cl.awayGap(p), cl.longestCallGap(p, cl.awayGap(p)))
		} else {
			p.calls.backOff(s.now, 2*tuning.liveFor, cl.longestCallGap(p, tuning.presentGap))
		}
		if p.presence != away && p.askedAt == 0 {
			p.askedAt = s.now + cl.recallWait() // It may put off its answer for that long.
		}
	}
	if len(lost) > 0 && s.speaker.pushedAt > s.speaker.ackedAt && s.relayOpen() {
		s.speaker.pushedAt = 0
		cl.repeatByMailbox(lost)
	}
	cl.call(due)
}

func (cl *calling) wentAway(p *peer) {
	s := cl.s
	p.presence, p.askedAt = away, 0
	if p.calls.gap == 0 {
		p.calls.at = s.now
	}
	s.boxes.reviewBoxes(0)
	if s.speaker.wordAt == 0 {
		s.speaker.wordAt = s.now + tuning.wordWait // The word may have waited for it.
	}
}

func (cl *calling) setCallClock(p *peer) {
	s := cl.s
	switch {
	case p.presence == away && p.calls.at == 0:
		p.calls.gap = max(p.calls.gap, cl.awayGap(p))
		p.calls.at = s.now + p.calls.gap
	case p.calls.at == 0 || s.downloads.fetchingFrom(p) || p.busyUntil > s.now || cl.sharesChunks(p):
		// An author's word, or the peer's next request, should come before then.
		wait := tuning.liveFor + 2*s.patience()
		p.calls.at = s.now + max(wait+time.Duration(cl.turn())*tuning.callStagger, p.calls.gap)
	}
	p.calls.at = min(p.calls.at, s.now+cl.longestCallGap(p, tuning.awayGap)+tuning.callSlack)
}

// sharesChunks reports whether this device and a peer differ only in chunks, while this one is getting its own.
// It will announce them when it has them all.
func (cl *calling) sharesChunks(p *peer) bool {
	s := cl.s
	getting := s.downloads.lanes[chunkLane].source != nil || s.downloads.awaitsTurn()
	return getting && p.presence == here && !s.mustFetchFrom(p) && !s.x.Outgrown(p.known)
}

// turn is this device's place among the paired devices.
func (cl *calling) turn() int {
	i, _ := slices.BinarySearchFunc(cl.s.peers, cl.s.replica.ID(), func(p *peer, id format.DeviceID) int { return p.known.ID.Compare(id) })
	return i
}

// repeatByMailbox sends an edit that nobody has acknowledged through the mailboxes' channels, since the
// relays may be at fault.
func (cl *calling) repeatByMailbox(peers []*peer) {
	s := cl.s
	letter, nodes := s.x.Greeting(s.speaker.urgentActs(onChance, peers...), true)
	envelope := s.seal(letter, nodes, facts(peers...)...)
	for _, l := range s.links {
		if l.box != nil && (!l.leased || !l.standby && len(envelope) <= datagram.MaxPacket) {
			s.sendTo(contact{link: l}, envelope)
		}
	}
}

// call asks some peers, on every path, to greet this device. It skips a path where other devices call them all.
func (cl *calling) call(peers []*peer) {
	s := cl.s
	for _, l := range s.links {
		if !l.open || l.standby && !s.dials.worthCalling(l, peers) || s.round.unheardOn(l) {
			continue
		}
		// A packet that goes anyway names them all, so that two devices do not share the calling between them.
		if slices.ContainsFunc(peers, func(p *peer) bool { return l.hushed[p.known.ID] <= s.now }) {
			cl.callOn(l, peers)
			cl.hushRoutine(l, peers)
			continue
		}
		for _, p := range peers {
			p.calls.at = min(p.calls.at, l.hushed[p.known.ID])
		}
	}
}

// hushRoutine follows a call. Long after the last change, taking over another path is no reason to call on this one again.
func (cl *calling) hushRoutine(l *link, peers []*peer) {
	s := cl.s
	for _, p := range peers {
		if p.presence == away && !s.within(s.changedAt(), tuning.callLagging) {
			l.hushed[p.known.ID] = s.now + tuning.awayGap
		}
	}
}

func (cl *calling) callOn(l *link, peers []*peer) {
	s := cl.s
	for _, p := range peers {
		p.calledAt = s.now
	}
	if len(peers) > 0 {
		s.send(l, &wire.Packet{Data: s.x.Call(l.Channel, facts(peers...))})
	}
}

// callNobody shows that this device is on a link, and asks for nothing.
func (cl *calling) callNobody(l *link) { cl.s.sendTo(contact{link: l}, cl.s.x.Call(l.Channel, nil)) }

// takeCall answers a call for this device. caller is nil if it is no peer.
func (cl *calling) takeCall(caller *peer, from contact, t exchange.Token) {
	s := cl.s
	others, self, unpaired := s.x.Called(t)
	// A peer that seemed to agree, and calls a device that is not paired, has been restored. It may not know this one.
	self = self || unpaired && caller != nil && !s.outstanding(caller)
	l := from.link
	if caller == nil {
		if s.x.IsOwn(t) && len(others) == 0 && !unpaired {
			s.speaker.takeOwnCall()
		}
		if self || !s.x.IsOwn(t) && !cl.asksInVain(t) { // If it calls only others, it may not know this device either.
			s.speaker.askWho(from)
		}
		return
	}
	cl.overhear(caller)
	for _, other := range others {
		cl.yieldTo(caller, s.peer(other.ID), l)
	}
	// One that has only now come to this relay may have no sign of what it lacks.
	callBack := l.spare && l.box == nil && s.dials.lags(caller)
	last := l.calledBy[caller.known.ID]
	if !self && !callBack || !s.throttle(&last, time.Second) {
		s.quiet = isHere(caller)
		return
	}
	if l.calledBy[caller.known.ID] = last; self {
		cl.greetInTurn(caller, from)
	} else {
		cl.callOn(l, []*peer{caller})
	}
}

// asksInVain reports whether it is of no use to ask who it is that calls only others, long after the last change.
// A removed device meets no stranger, and two that each count the other as out would only repeat a dismissal.
func (cl *calling) asksInVain(t exchange.Token) bool {
	s := cl.s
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
func (cl *calling) overhear(p *peer) {
	s := cl.s
	if p.presence == away && p.calls.at != 0 && !s.within(p.calledAt, tuning.maxStall) && s.within(s.changedAt(), tuning.callLagging) {
		s.sooner(&p.calls.at, s.patience())
	}
}

// greetInTurn adds a path to those by which a peer is greeted, one after another.
func (cl *calling) greetInTurn(caller *peer, from contact) {
	s := cl.s
	l := from.link
	// Relays are the cheaper place to meet, so they go first.
	caller.calledOn = append(slices.DeleteFunc(caller.calledOn, func(c contact) bool { return c.link == l }), from)
	slices.SortStableFunc(caller.calledOn, func(a, b contact) int { return cmp.Compare(a.link.dearness(), b.link.dearness()) })
	switch {
	case caller.recallAt != 0:
	case s.within(caller.toldAt, min(s.patience(), tuning.liveFor)):
		// The call may have crossed a statement.
		caller.calledSince, caller.recallAt = caller.toldAt, caller.toldAt+cl.recallWait()
	case l.box != nil && s.relayOpen():
		caller.calledSince, caller.recallAt = s.now, s.now+s.patience()/2
	default:
		caller.calledSince, caller.recallAt, s.again = s.now, s.now, true
	}
}

func (cl *calling) recallWait() time.Duration { return min(2*cl.s.patience(), tuning.maxStall) }

// yieldTo leaves the calling of a peer on a link to another device that holds all that this one does.
// If both have just called, the first by ID goes on.
func (cl *calling) yieldTo(caller, p *peer, l *link) {
	s := cl.s
	crossed := s.within(p.calledAt, max(time.Second, s.patience())) && caller.known.ID.Compare(s.replica.ID()) > 0
	if !crossed && !s.outstanding(caller) && !s.mustFetchFrom(p) && !s.copied(p) {
		l.hushed[p.known.ID] = s.now + tuning.awayGap + tuning.callSlack
	}
}

// answerCalls answers a peer's call by one path after another, until it echoes an answer.
func (cl *calling) answerCalls(p *peer) {
	s := cl.s
	if !s.passed(p.recallAt) || s.jammed() {
		return
	}
	p.calledOn = slices.DeleteFunc(p.calledOn, func(c contact) bool { return !c.link.open })
	// An echo may be another copy's, or have come in the deposit that went with the call.
	answered := p.echoedAt > p.calledSince && !s.mayBeCopied(p) && !cl.stranded(p)
	if len(p.calledOn) == 0 || answered {
		p.calledOn, p.recallAt = nil, 0
		if answered {
			p.recallGap = 0
		}
		return
	}
	s.replica.Outdate() // so that an echo shows which answer came
	s.speaker.askOn(p.calledOn[0], inReply, p)
	// The answer may only be queued, so each path gets longer than the last.
	if p.fullUntil > s.now {
		p.recallGap = tuning.maxStall
	}
	p.recallGap = min(max(2*p.recallGap, cl.recallWait(), p.replyTime*3/2), tuning.maxStall)
	p.calledOn, p.recallAt = p.calledOn[1:], s.now+p.recallGap
}
