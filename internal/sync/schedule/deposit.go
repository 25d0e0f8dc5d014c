package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/replica"
)

// A device writes to a mailbox only for a peer that is not here: what that peer lacks, or a statement that it waits for.

type depositing struct {
	// depositAt is when revisions may next be deposited. They are first left to the relays, or to their author.
	depositAt time.Duration
	// ownNews says that this device wrote the latest of what it holds, and newsCounter is the first statement to show that.
	ownNews     bool
	newsCounter uint64
	ownWaits    bool // nothing has been deposited since it last wrote

	shareAt, sharedAt time.Duration // when to pass on receipts, and when that was last done
	shareLive         bool          // they go to the peers that are here too
	newSlot           bool          // one that was empty or old has been written, and no peer has had a receipt for it

	// At traceAt one slot is brought up to date, and traceUpTo is the position that it must then show.
	traceAt   time.Duration
	traceUpTo uint64

	choresAt, choresBegan time.Duration // until when they wait at most, after a muster, and when they last went ahead

	attaching

	visitingHome bool // a visit was due at the last Flush

	plans map[int]*exchange.Plan // by quota, during one Flush
}

// depositOwn follows a push.
func (s *Scheduler) depositOwn() {
	s.ownNews, s.ownWaits = true, true
	s.sooner(&s.traceAt, tuning.traceWait)
	if s.relayOpen() && s.anyPeer(isHere) {
		s.sooner(&s.depositAt, tuning.headStart)
	} else {
		s.sooner(&s.depositAt, 0)
	}
}

// planTrace has one mailbox show this device's own revisions, even if every peer has them. The
// device may be killed before it leaves, and a peer whose disk is then put back needs a sign that it is behind.
func (s *Scheduler) planTrace() {
	s.traceAt = 0
	if own := s.replica.Graph().Chain(s.replica.ID()); len(own) > 0 {
		s.traceUpTo = own[len(own)-1].Pos
		s.reviewBoxes(0)
	}
}

// traceLink returns the first of the usual mailboxes that works, or nil.
func (s *Scheduler) traceLink() *link {
	for _, l := range s.routed {
		if l.box != nil && l.works() && s.isUsual(l) {
			return l
		}
	}
	return nil
}

// leaveToAuthors follows the arrival of others' revisions. An author that uses the servers deposits its own.
func (s *Scheduler) leaveToAuthors(news exchange.News) {
	s.ownNews = s.ownNews && len(news.Authors) == 0
	cannot := func(author *replica.Peer) bool { return exchange.OffServers(author) || author.Stated.Restored }
	// What this device has written must not wait with them, since nobody else has it to deposit.
	if slices.ContainsFunc(news.Authors, cannot) || s.ownWaits && s.anyPeer(s.lacksOwn) {
		s.sooner(&s.depositAt, tuning.gather)
	} else {
		s.sooner(&s.depositAt, tuning.holderWait)
	}
}

// waitsForNews notes that a peer must hear this device's next statement, if need be by mailbox.
func (s *Scheduler) waitsForNews(p *peer) {
	s.replica.Outdate()
	p.known.WaitsFor = s.replica.Counter() + 1
	s.replica.Touch()
	if p.presence != here {
		s.reviewBoxes(tuning.gather)
	} else if p.unconfirmedAt == 0 {
		p.unconfirmedAt = s.now + tuning.holderWait
	}
}

// watchProgress notices a peer that is here, and yet does not get what it lacks or confirm what it was told.
func (s *Scheduler) watchProgress(p *peer) {
	if p.known.Echoed >= p.known.WaitsFor {
		p.known.WaitsFor, p.unconfirmedAt = 0, 0
	}
	if p.presence == away || !s.owes(p) || s.sharesChunks(p) {
		p.stalledAt = 0
	} else if p.stalledAt == 0 {
		p.stalledAt = s.now + tuning.holderWait + 2*s.patience()
	}
	if overdue := s.passed(p.stalledAt) || s.passed(p.unconfirmedAt); overdue != p.overdue {
		p.overdue = overdue
		s.reviewBoxes(0)
	}
}

// lacking returns the peers that a deposit is planned for.
func (s *Scheduler) lacking() []*peer {
	return s.peersThat(func(p *peer) bool {
		return s.owes(p) || p.known.Stated.Roster != s.replica.Roster().Digest || s.replica.RevisionsForCopyOf(p.known) != nil
	})
}

// unforeseen reports whether a peer may lack more than another device's deposit allowed for.
func (s *Scheduler) unforeseen(p *peer) bool {
	return p.known.Stated.Restored || len(p.known.Hints) > 0 || slices.ContainsFunc(p.known.Wants, s.replica.HoldsChunk) || s.replica.RevisionsForCopyOf(p.known) != nil
}

func (s *Scheduler) plan(b *box) *exchange.Plan {
	room := b.Room()
	if s.plans[room] == nil {
		if s.plans == nil {
			s.plans = map[int]*exchange.Plan{}
		}
		s.plans[room] = s.x.Plan(facts(s.lacking()...), room)
	}
	return s.plans[room]
}

// writes reports whether a link is the one by which its box is written. Two server lists can give two
// ways to one mailbox, and each check-in would drop the parts that the other had brought.
func (s *Scheduler) writes(l *link) bool {
	rival := func(o *link) bool { return o.Channel == l.Channel && o.box != nil && o.works() }
	if l.standby && s.anyLink(func(o *link) bool { return rival(o) && !o.standby }) {
		return false
	}
	return s.links[slices.IndexFunc(s.links, func(o *link) bool { return o == l || rival(o) && o.standby == l.standby })] == l
}

// review writes a mailbox if a peer that is not here needs it.
func (s *Scheduler) review(l *link) {
	b := l.box
	if !b.Answered() || !l.welcomed || !s.writes(l) || s.mustering != nil || l.connecting() && !s.leaving {
		return
	}
	served, waiting := s.served(b)
	if len(served) > 0 && s.mustLookFirst(b) {
		return
	}
	news, routine := s.mustTell(l)
	news = news || len(served) > 0 && b.Written() < s.newsCounter && b.pause.at <= s.now
	tell := news || routine
	if !tell && len(waiting) == 0 && !b.share && !b.unannounced {
		b.pending = nil
		return
	}
	write := exchange.Write{Plan: s.plan(b)}
	write.Due, write.Inline = s.dueParts(l, write.Plan, served, waiting)
	b.pending = slices.DeleteFunc(slices.Clone(write.Due), func(p *exchange.Part) bool { return b.Holds(p) || slices.Contains(write.Inline, p) })
	more := len(write.Inline) > 0 || slices.ContainsFunc(write.Due, func(p *exchange.Part) bool { return !b.Lists(p) })
	finished := b.unannounced && (s.uploadTo != l || s.leaving)
	if !tell && !more && !finished && !b.share {
		return
	}
	write.Notify, write.Gossip = news || more || finished, b.Gossip()
	// Receipts from before a deposit prove nothing about it.
	if !more && !l.standby && (b.share || b.HasParts()) {
		write.Receipts = s.receipts()
	}
	if more && !l.standby {
		s.deposited(served)
	}
	if write.Acts = s.forwarding(l); write.Acts != nil {
		b.forwarded = s.replica.Roster().Digest
	}
	b.share, b.unannounced = b.share && more, false
	s.newSlot = s.newSlot || !l.spare && (b.Written() == 0 || s.replica.Since(s.replica.Box(l.Channel).WroteAt) > tuning.slotLife)
	if write.Notify || s.choresBegan != s.now || len(s.peersThat(isHere)) < len(s.peers) {
		s.freshen() // A chore does without: peers that hold a slot's statement already are not sent the slot.
	}
	request, size := b.CheckIn(write), 0
	for _, part := range request.Upload {
		size += len(part.Data)
	}
	s.request(l, request, size)
}

// served returns the peers for which this device deposits revisions in a mailbox, and those that wait for anything.
func (s *Scheduler) served(b *box) (served, waiting []*peer) {
	waiting = slices.DeleteFunc(s.lacking(), func(p *peer) bool { return !s.absent(p) && !s.passed(p.stalledAt) && !s.leaving })
	if len(waiting) == 0 {
		return nil, nil
	}
	for _, p := range waiting {
		leftToOthers := b.Covers(p.known) || s.depositAt != 0 && !s.hurry
		if !leftToOthers || s.unforeseen(p) {
			served = append(served, p)
		}
	}
	return served, waiting
}

// mustLookFirst has the mailboxes read before others' revisions are deposited, in case their author has done that.
// All are read, since one may be hiding what the others' receipts show.
func (s *Scheduler) mustLookFirst(b *box) bool {
	if s.ownNews || s.leaving || b.readChanges == s.replica.Changes() || s.fetching() {
		return s.lanes[pageLane].source != nil && !s.ownNews && !s.leaving
	}
	for _, l := range s.links {
		if l.box != nil && l.box.readChanges != s.replica.Changes() {
			l.box.wantsDeposits, l.box.noticed = true, false
			s.sooner(&l.box.readAt, 0)
		}
	}
	return true
}

// mustTell reports whether a mailbox needs this device's statement, whatever parts it needs: with news
// that a peer waits for, or only since the slot is old.
func (s *Scheduler) mustTell(l *link) (news, routine bool) {
	b := l.box
	if b.pause.at > s.now || s.fetching() && !s.leaving {
		return false, false
	}
	memory := s.replica.Box(l.Channel)
	wroteAt := memory.WroteAt
	life := tuning.longestSlotLife
	if s.anyPeer(s.absent) {
		life = tuning.slotLife
	}
	old := s.choresAt == 0 && s.within(s.roundAt, tuning.callSilent) && (wroteAt > s.wall || s.replica.Since(wroteAt) > life)
	// What came by a live path has left no trace here. A peer that is then restored would take the slot for the latest.
	traceDue := s.leaving || s.hurry && s.anyPeer(s.absent) || memory.WrotePos < s.traceUpTo && l == s.traceLink()
	// Nor has a peer's own statement. Unless the slot echoes it, that peer may go on depositing under counters that are passed over.
	unechoed := func(p *peer) bool {
		return s.absent(p) && wroteAt < p.known.NewsAt && p.known.NewsAt <= s.wall && b.LacksNewsOf(p.known)
	}
	old = old || memory.WrotePos < s.replica.Position() && len(s.peers) > 0 && traceDue || s.hurry && s.anyPeer(unechoed)
	old = old || b.forwarded != s.replica.Roster().Digest && s.forwarding(l) != nil
	waits := func(p *peer) bool {
		return p.known.WaitsFor > b.Written() && (s.absent(p) || s.passed(p.unconfirmedAt))
	}
	// Other holders take a deposit to have served, until this device says that it is still behind.
	letDown := func(p *peer) bool {
		return s.absent(p) && b.Offer(p.known) != nil && s.replica.MustFetchFrom(p.known) && wroteAt < p.known.Arrived && p.known.Arrived <= s.wall
	}
	return b.Written() == 0 || s.anyPeer(waits) || s.anyPeer(letDown) || b.LacksDismissal() || b.HasReplies(), old
}

// dueParts returns the parts of a plan that a mailbox should have, and those of them that go with a check-in.
func (s *Scheduler) dueParts(l *link, plan *exchange.Plan, served, waiting []*peer) (due, inline []*exchange.Part) {
	b := l.box
	if b.pause.at > s.now {
		return nil, nil
	}
	gone := slices.DeleteFunc(slices.Clone(waiting), func(p *peer) bool { return !s.absent(p) && !s.leaving })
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
	if !s.takesAttachments(l, slices.DeleteFunc(slices.Clone(due), func(p *exchange.Part) bool { return !large(p) })) {
		return slices.DeleteFunc(due, large), inline
	}
	return slices.DeleteFunc(due, func(p *exchange.Part) bool { return large(p) && s.spares(l, p) }), inline
}

// deposited plans the passing on of a deposit's receipts. A mailbox that hides the deposit must then contradict one of them.
func (s *Scheduler) deposited(peers []*peer) {
	for _, p := range peers {
		p.owedReceipt = p.presence != here
	}
	// If the author did deposit, and a mailbox hid that, the two receipts prove it.
	s.shareLive = s.shareLive || !s.ownNews
	if len(peers) > 0 {
		s.ownWaits = false
		s.sooner(&s.shareAt, max(tuning.shareWait, s.sharedAt+tuning.shareEvery-s.now))
	}
}

// checkedIn follows the answer to a check-in.
func (s *Scheduler) checkedIn(l *link, refused bool) {
	b := l.box
	if refused || b.heavy && b.Dropped() {
		s.pauseBox(l)
	} else if len(b.pending) == 0 && b.pause.at <= s.now {
		b.pause = retry{}
	}
}

// pauseBox leaves a mailbox alone for a while, since it takes nothing.
func (s *Scheduler) pauseBox(l *link) {
	b := l.box
	since := s.changedAt()
	if s.replica.LocalOnly() > 0 {
		since = s.now // It may be the only way for an edit that no peer holds.
	}
	b.pause.backOff(s.now, tuning.liveFor, s.longestGap(since, tuning.awayGap))
	b.pending = nil
	if s.uploadTo == l {
		s.endUpload()
	}
	if s.attachTo == l {
		s.attachTo = nil
		s.reviewBoxes(0)
	}
}

func (s *Scheduler) shareReceipts() {
	for _, l := range s.links {
		if b := l.box; b != nil && s.passed(b.pause.at) {
			b.pause.at = 0
			s.sooner(&b.reviewAt, 0)
		}
	}
	answered := !s.anyLink(func(l *link) bool { return l.box != nil && l.box.Outstanding() && !l.failing })
	if answered {
		s.showNewSlots()
	}
	if due := s.passed(s.shareAt) || s.hurry && answered || s.leaving; s.shareAt == 0 || !due {
		return
	}
	s.shareAt, s.sharedAt = 0, s.now
	for _, p := range s.peersThat(isHere) {
		p.owedReceipt, s.again = p.owedReceipt || s.shareLive, s.again || s.shareLive
	}
	s.shareLive = false
	if len(s.receipts()) < 2 || !s.anyPeer(func(p *peer) bool { return p.presence != here }) {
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
func (s *Scheduler) showNewSlots() {
	if !s.newSlot || !s.anyPeer(isHere) || s.choresAt != 0 || s.rampAt != 0 && !s.hurry {
		return
	}
	present := s.peersThat(isHere)
	next := slices.IndexFunc(present, func(p *peer) bool { return p.known.ID.Compare(s.replica.ID()) > 0 })
	present[max(next, 0)].owedReceipt, s.again, s.newSlot = true, true, false
}
