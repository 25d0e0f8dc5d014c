package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/replica"
)

// A device writes to a mailbox only for a peer that is not here: what that peer lacks, or a statement that it waits for.

// depositor reads and writes the mailboxes.
type depositor struct {
	s *Scheduler

	// depositAt is when revisions may next be deposited. They are first left to the relays, or to their author.
	depositAt time.Duration
	// ownNews says that this device wrote the latest of what it holds, and newsCounter is the first statement to show that.
	ownNews     bool
	newsCounter uint64
	ownWaits    bool // nothing has been deposited since it last wrote

	shareAt, sharedAt time.Duration // when to pass on receipts, and when that was last done
	shareLive         bool          // they go to the peers that are here too
	newSlot           bool          // one that was empty or old has been written, and no peer has had a receipt for it

	witnessAt, witnessedAt time.Duration // when they go by every path, and when that was last planned

	// At traceAt one slot is brought up to date, and traceUpTo is the position that it must then show.
	traceAt   time.Duration
	traceUpTo uint64

	choresAt, choresBegan time.Duration // until when they wait at most, after a muster, and when they last went ahead
	hushUntil             time.Duration

	visitingHome bool // a visit was due at the last Flush

	plans map[int]*exchange.Plan // by quota, during one Flush
}

// depositOwn follows a push.
func (dp *depositor) depositOwn() {
	s := dp.s
	dp.ownNews, dp.ownWaits = true, true
	s.sooner(&dp.traceAt, tuning.traceWait)
	if s.relayOpen() && s.anyPeer(isHere) {
		s.sooner(&dp.depositAt, tuning.headStart)
	} else {
		s.sooner(&dp.depositAt, 0)
	}
}

// planTrace has one mailbox show this device's own revisions, even if every peer has them. The
// device may be killed before it leaves, and a peer whose disk is then put back needs a sign that it is behind.
func (dp *depositor) planTrace() {
	dp.traceAt = 0
	if own := dp.s.replica.Graph().Chain(dp.s.replica.ID()); len(own) > 0 {
		dp.traceUpTo = own[len(own)-1].Pos
		dp.reviewBoxes(0)
	}
}

// traceLink returns the first of the usual mailboxes that works, or nil.
func (dp *depositor) traceLink() *link {
	for _, l := range dp.s.dials.routed {
		if l.box != nil && l.works() && dp.s.uploads.isUsual(l) {
			return l
		}
	}
	return nil
}

// leaveToAuthors follows the arrival of others' revisions. An author that uses the servers deposits its own.
func (dp *depositor) leaveToAuthors(news exchange.News) {
	s := dp.s
	dp.ownNews = dp.ownNews && len(news.Authors) == 0
	cannot := func(author *replica.Peer) bool { return exchange.OffServers(author) || author.Stated.Restored }
	// What this device has written must not wait with them, since nobody else has it to deposit.
	if slices.ContainsFunc(news.Authors, cannot) || dp.ownWaits && s.anyPeer(s.lacksOwn) {
		s.sooner(&dp.depositAt, tuning.gather)
	} else {
		s.sooner(&dp.depositAt, tuning.holderWait)
	}
}

// waitsForNews notes that a peer must hear this device's next statement, if need be by mailbox.
func (dp *depositor) waitsForNews(p *peer) {
	s := dp.s
	s.replica.Outdate()
	p.known.WaitsFor = s.replica.Rollback.Counter() + 1
	s.replica.Touch()
	if p.presence != here {
		dp.reviewBoxes(tuning.gather)
	}
	// One that has only lost its path is never found to be away, if nothing else is unsettled.
	if p.presence != away && p.unconfirmedAt == 0 {
		p.unconfirmedAt = s.now + tuning.holderWait
	}
}

// watchProgress notices a peer that is here, and yet does not get what it lacks or confirm what it was told.
func (dp *depositor) watchProgress(p *peer) {
	s := dp.s
	if p.known.Echoed >= p.known.WaitsFor {
		p.known.WaitsFor, p.unconfirmedAt = 0, 0
	}
	if p.presence == away || !s.owes(p) || s.calls.sharesChunks(p) {
		p.stalledAt = 0
	} else if p.stalledAt == 0 {
		p.stalledAt = s.now + tuning.holderWait + 2*s.patience()
	}
	if overdue := s.passed(p.stalledAt) || s.passed(p.unconfirmedAt); overdue != p.overdue {
		p.overdue = overdue
		dp.reviewBoxes(0)
	}
}

// lacking returns the peers that a deposit is planned for.
func (dp *depositor) lacking() []*peer {
	s := dp.s
	return s.peersThat(func(p *peer) bool {
		return s.owes(p) || p.known.Stated.Roster != s.replica.Roster().Digest || s.replica.Offers.RevisionsForCopyOf(p.known) != nil
	})
}

// unforeseen reports whether a peer may lack more than another device's deposit allowed for.
func (dp *depositor) unforeseen(p *peer) bool {
	return p.known.Stated.Restored || len(p.known.Hints) > 0 || slices.ContainsFunc(p.known.Wants, dp.s.replica.Stock.HoldsChunk) || dp.s.replica.Offers.RevisionsForCopyOf(p.known) != nil
}

func (dp *depositor) plan(b *box) *exchange.Plan {
	room := b.Room()
	if dp.plans[room] == nil {
		if dp.plans == nil {
			dp.plans = map[int]*exchange.Plan{}
		}
		dp.plans[room] = dp.s.x.Plan(facts(dp.lacking()...), room)
	}
	return dp.plans[room]
}

// writes reports whether a link is the one by which its box is written. Two server lists can give two
// ways to one mailbox, and each check-in would drop the parts that the other had brought.
func (dp *depositor) writes(l *link) bool {
	s := dp.s
	rival := func(o *link) bool { return o.Channel == l.Channel && o.box != nil && o.works() }
	if l.standby && s.anyLink(func(o *link) bool { return rival(o) && !o.standby }) {
		return false
	}
	return s.links[slices.IndexFunc(s.links, func(o *link) bool { return o == l || rival(o) && o.standby == l.standby })] == l
}

// review writes a mailbox if a peer that is not here needs it.
func (dp *depositor) review(l *link) {
	s := dp.s
	b := l.box
	if !b.Answered() || !l.welcomed || !dp.writes(l) || s.dials.onlyReads(l) || s.round.mustering != nil || l.connecting() && !s.round.leaving {
		return
	}
	served, waiting := dp.served(b)
	if len(served) > 0 && dp.mustLookFirst(b) {
		return
	}
	news, routine := dp.mustTell(l)
	news = news || b.witness || len(served) > 0 && b.Written() < dp.newsCounter && b.pause.at <= s.now
	tell := news || routine
	if !tell && len(waiting) == 0 && !b.share && !b.unannounced {
		b.pending = nil
		return
	}
	write := exchange.Write{Plan: dp.plan(b)}
	write.Due, write.Inline = dp.dueParts(l, write.Plan, served, waiting)
	b.pending = slices.DeleteFunc(slices.Clone(write.Due), func(p *exchange.Part) bool { return b.Holds(p) || slices.Contains(write.Inline, p) })
	more := len(write.Inline) > 0 || slices.ContainsFunc(write.Due, func(p *exchange.Part) bool { return !b.Lists(p) })
	finished := b.unannounced && (s.uploads.uploadTo != l || s.round.leaving)
	if !tell && !more && !finished && !b.share {
		return
	}
	write.Notify, write.Gossip = news || more || finished, b.Gossip()
	// Receipts from before a deposit prove nothing about it.
	if b.witness || !more && !l.standby && (b.share || b.HasParts()) {
		write.Receipts = dp.receipts()
	}
	if more && !l.standby {
		dp.deposited(served)
	}
	if write.Acts = dp.forwarding(l); write.Acts != nil {
		b.forwarded = s.replica.Roster().Digest
	}
	b.share, b.unannounced, b.witness = b.share && more, false, false
	dp.newSlot = dp.newSlot || !l.spare && (b.Written() == 0 || s.replica.Since(s.replica.Boxes.Box(l.Channel).WroteAt) > tuning.slotLife)
	if write.Notify || dp.choresBegan != s.now || len(s.peersThat(isHere)) < len(s.peers) {
		s.speaker.freshen() // A chore does without: peers that hold a slot's statement already are not sent the slot.
	}
	request, size := b.CheckIn(write), 0
	for _, part := range request.Upload {
		size += len(part.Data)
	}
	dp.request(l, request, size)
}

// served returns the peers for which this device deposits revisions in a mailbox, and those that wait for anything.
func (dp *depositor) served(b *box) (served, waiting []*peer) {
	s := dp.s
	waiting = slices.DeleteFunc(dp.lacking(), func(p *peer) bool { return !s.absent(p) && !s.passed(p.stalledAt) && !s.round.leaving })
	if len(waiting) == 0 {
		return nil, nil
	}
	for _, p := range waiting {
		leftToOthers := b.Covers(p.known) || dp.depositAt != 0 && !s.round.hurry
		if !leftToOthers || dp.unforeseen(p) {
			served = append(served, p)
		}
	}
	return served, waiting
}

// mustLookFirst has the mailboxes read before others' revisions are deposited, in case their author has done that.
// All are read, since one may be hiding what the others' receipts show.
func (dp *depositor) mustLookFirst(b *box) bool {
	s := dp.s
	if dp.ownNews || s.round.leaving || b.readChanges == s.replica.Changes() || s.downloads.fetching() {
		return s.downloads.lanes[pageLane].source != nil && !dp.ownNews && !s.round.leaving
	}
	var wait time.Duration
	for _, l := range s.links {
		if l.box != nil && l.box.readChanges != s.replica.Changes() && (!l.box.wantsDeposits || l.box.readAt == 0) {
			l.box.wantsDeposits, l.box.noticed = true, false
			if s.sooner(&l.box.readAt, wait); !s.round.hurry {
				wait = min(s.patience(), tuning.liveFor) / 2 // The first one's answer spares the others the heads that are no deposits.
			}
		}
	}
	return true
}

// mustTell reports whether a mailbox needs this device's statement, whatever parts it needs: with news
// that a peer waits for, or only since the slot is old.
func (dp *depositor) mustTell(l *link) (news, routine bool) {
	s := dp.s
	b := l.box
	if b.pause.at > s.now || s.downloads.fetching() && !s.round.leaving {
		return false, false
	}
	memory := s.replica.Boxes.Box(l.Channel)
	wroteAt := memory.WroteAt
	life := tuning.longestSlotLife
	if s.anyPeer(s.absent) {
		life = tuning.slotLife
	}
	old := dp.choresAt == 0 && !dp.hushed() && s.within(s.round.roundAt, tuning.callSilent) && (wroteAt > s.wall || s.replica.Since(wroteAt) > life)
	// What came by a live path has left no trace here. A peer that is then restored would take the slot for the latest.
	traceDue := s.round.leaving || s.round.hurry && s.anyPeer(s.absent) || dp.choresAt == 0 && memory.WrotePos < dp.traceUpTo && l == dp.traceLink()
	// Nor has a peer's own statement. Unless the slot echoes it, that peer may go on depositing under counters that are passed over.
	unechoed := func(p *peer) bool {
		return s.absent(p) && wroteAt < p.known.NewsAt && p.known.NewsAt <= s.wall && b.LacksNewsOf(p.known)
	}
	old = old || memory.WrotePos < s.replica.Position() && len(s.peers) > 0 && traceDue || s.round.hurry && s.anyPeer(unechoed)
	old = old || b.forwarded != s.replica.Roster().Digest && dp.forwarding(l) != nil
	waits := func(p *peer) bool {
		if dp.choresAt != 0 || s.absent(p) && dp.hushed() {
			return false
		}
		return p.known.WaitsFor > b.Written() && (s.absent(p) || s.passed(p.unconfirmedAt))
	}
	// Other holders take a deposit to have served, until this device says that it is still behind.
	letDown := func(p *peer) bool {
		return s.absent(p) && b.Offer(p.known) != nil && s.replica.Contact.MustFetchFrom(p.known) && wroteAt < p.known.Arrived && p.known.Arrived <= s.wall
	}
	return b.Written() == 0 || s.anyPeer(waits) || s.anyPeer(letDown) || b.LacksDismissal() || b.HasReplies(), old
}

// dueParts returns the parts of a plan that a mailbox should have, and those of them that go with a check-in.
func (dp *depositor) dueParts(l *link, plan *exchange.Plan, served, waiting []*peer) (due, inline []*exchange.Part) {
	s := dp.s
	b := l.box
	if b.pause.at > s.now {
		return nil, nil
	}
	gone := slices.DeleteFunc(slices.Clone(waiting), func(p *peer) bool { return !s.absent(p) && !s.round.leaving })
	for _, part := range plan.Parts {
		readers := served
		if part.Attachment {
			readers = gone
		}
		if slices.ContainsFunc(readers, func(p *peer) bool { return slices.Contains(part.For, p.known) }) {
			due = append(due, part)
		}
	}
	if l.standby {
		due = exchange.ForEveryMailbox(due, facts(served...))
		return due, b.Small(due)
	}
	inline = b.Small(due)
	large := func(p *exchange.Part) bool { return p.Attachment && !slices.Contains(inline, p) }
	if !s.uploads.takesAttachments(l, slices.DeleteFunc(slices.Clone(due), func(p *exchange.Part) bool { return !large(p) })) {
		return slices.DeleteFunc(due, large), inline
	}
	return slices.DeleteFunc(due, func(p *exchange.Part) bool { return large(p) && s.uploads.spares(l, p) }), inline
}

// deposited plans the passing on of a deposit's receipts. A mailbox that hides the deposit must then contradict one of them.
func (dp *depositor) deposited(peers []*peer) {
	for _, p := range peers {
		p.owedReceipt = p.presence != here
	}
	// If the author did deposit, and a mailbox hid that, the two receipts prove it.
	dp.shareLive = dp.shareLive || !dp.ownNews
	if len(peers) > 0 {
		dp.ownWaits = false
		dp.s.sooner(&dp.shareAt, max(tuning.shareWait, dp.sharedAt+tuning.shareEvery-dp.s.now))
	}
}

// checkedIn follows the answer to a check-in.
func (dp *depositor) checkedIn(l *link, refused bool) {
	s, b := dp.s, l.box
	if refused || b.heavy && b.Dropped() {
		dp.pauseBox(l)
	} else if len(b.pending) == 0 && b.pause.at <= s.now {
		b.pause, b.full = retry{}, false
	}
	if dp.ownNews && s.relayless() && s.within(s.round.advancedAt, tuning.holderWait) && s.throttle(&dp.witnessedAt, tuning.recheckEvery) {
		dp.witnessAt = s.now + tuning.traceWait + tuning.shareWait
	}
}

// callWitnesses leaves receipts in every mailbox, now and then, while the relays are lost. A peer that got an edit at
// once by one mailbox is sent them only live, perhaps by way of another that had hidden that edit.
func (dp *depositor) callWitnesses() {
	s := dp.s
	if !s.passed(dp.witnessAt) {
		return
	}
	dp.witnessAt = 0
	s.replica.Outdate() // A slot is not shown to a peer that holds its statement.
	for _, l := range s.links {
		if l.box != nil {
			l.box.witness = true
		}
	}
	dp.reviewBoxes(0)
}

// pauseBox leaves a mailbox alone for a while, since it takes nothing.
func (dp *depositor) pauseBox(l *link) {
	s := dp.s
	b := l.box
	since := s.changedAt()
	if s.replica.Acks.LocalOnly() > 0 {
		since = s.now // It may be the only way for an edit that no peer holds.
	}
	b.pause.backOff(s.now, tuning.liveFor, s.calls.longestGap(since, tuning.awayGap))
	b.pending = nil
	if s.uploads.uploadTo == l {
		s.uploads.endUpload()
	}
	s.uploads.passTurn(l)
}

func (dp *depositor) shareReceipts() {
	s := dp.s
	for _, l := range s.links {
		if b := l.box; b != nil && s.passed(b.pause.at) {
			b.pause.at = 0
			s.sooner(&b.reviewAt, 0)
		}
	}
	answered := !s.anyLink(func(l *link) bool { return l.box != nil && l.box.Outstanding() && !l.failing && !l.standby })
	if answered {
		dp.showNewSlots()
		dp.callWitnesses()
	}
	if due := s.passed(dp.shareAt) || s.round.hurry && answered || s.round.leaving; dp.shareAt == 0 || !due {
		return
	}
	dp.shareAt, dp.sharedAt = 0, s.now
	for _, p := range s.peersThat(isHere) {
		p.owedReceipt, s.again = p.owedReceipt || dp.shareLive, s.again || dp.shareLive
	}
	dp.shareLive = false
	if len(dp.receipts()) < 2 || !s.anyPeer(func(p *peer) bool { return p.presence != here }) {
		return
	}
	for _, l := range s.links {
		if l.box != nil && !l.standby {
			l.box.share = true
			s.sooner(&l.box.reviewAt, 0)
		}
	}
}

// showNewSlots gives this device's receipts to the next peer by ID that is here. Devices that are all online deposit
// nothing, so this ring is what exposes a mailbox that has given them different boxes.
func (dp *depositor) showNewSlots() {
	s := dp.s
	if !dp.newSlot || !s.anyPeer(isHere) || dp.choresAt != 0 || !s.dials.ramp.Over() && !s.round.hurry {
		return
	}
	present := s.peersThat(isHere)
	next := slices.IndexFunc(present, func(p *peer) bool { return p.known.ID.Compare(s.replica.ID()) > 0 })
	present[max(next, 0)].owedReceipt, s.again, dp.newSlot = true, true, false
}
