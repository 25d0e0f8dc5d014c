package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/replica"
)

// box is an open mailbox. It has one read or check-in outstanding at a time.
type box struct {
	*exchange.Mailbox
	stamp gauge.Stamp // of the latest request

	// When to read it, to consider writing it, and to hold peers' receipts against it.
	readAt, reviewAt, recheckAt time.Duration
	noticed                     bool   // readAt is only for a notice, which other news may explain
	wantsDeposits               bool   // the next read asks for every head
	readChanges                 uint64 // what this device held at the last such read
	share                       bool   // the next check-in passes on receipts
	witness                     bool   // it does so on standby too, and has peers told
	fruitless                   bool   // the last read for a notice showed nothing

	sentAt, lateAt, deadAt time.Duration
	backlogBy              time.Duration // until when others wait for the small parts that it was asked for
	hedged                 bool          // its first read asked for a few of them all the same
	heavy                  bool          // the outstanding request carries parts

	strangersAfter time.Duration // when the heads that were put off are checked

	pending     []*exchange.Part // listed, and yet to be uploaded
	unannounced bool             // parts have been finished since the last check-in
	twinVersion uint64           // of the letter left here for a twin
	forwarded   format.Digest    // the acts that this device held when it last left the later lists here
	full        bool             // it has refused a check-in or a part, and has not taken all since
	pause       retry            // after it has refused or lost parts
}

// noteLimit follows an answer. A quota is no sign of a full mailbox: every one has that, and plans keep to it.
func (b *box) noteLimit(limit wire.Limit) { b.full = b.full || limit != 0 && limit != wire.LimitQuota }

func (dp *depositor) boxWorking(b *box) bool {
	s := dp.s
	if b.AwaitsReply() && s.within(b.sentAt, tuning.liveFor+2*s.patience()) {
		return true // Its head will not be shown again.
	}
	if b.HasPutOff() {
		return true
	}
	if b.Outstanding() {
		return b.heavy
	}
	return b.readAt != 0 || b.recheckAt != 0 || b.reviewAt != 0 && b.reviewAt <= s.now+tuning.headStart
}

// reviewBoxes has every mailbox considered for a write within a while.
func (dp *depositor) reviewBoxes(within time.Duration) {
	for _, l := range dp.s.links {
		if l.box != nil {
			dp.s.sooner(&l.box.reviewAt, within)
		}
	}
}

// tendMailboxes sends the reads and check-ins that are due.
func (dp *depositor) tendMailboxes() {
	s := dp.s
	if s.passed(dp.depositAt) {
		dp.depositAt = 0
		dp.reviewBoxes(0)
	}
	if s.passed(dp.traceAt) {
		dp.planTrace()
	}
	dp.shareReceipts()
	dp.reviewChores()
	dp.visitHome()
	s.uploads.spreadAttachments()
	dp.plans = nil
	for _, l := range s.links {
		b := l.box
		if b == nil {
			continue
		}
		if b.Outstanding() && !s.round.leaving {
			dp.awaitAnswer(l)
			continue
		}
		dp.recheck(l)
		if b.noticed && s.passed(b.readAt) && !b.Unread() {
			b.readAt, b.noticed = 0, false
		}
		switch {
		case s.passed(b.readAt) && !s.round.leaving:
			if s.mailboxesWaitUntil() <= s.now {
				dp.readBox(l)
			}
		case s.passed(b.reviewAt) && !s.jammed() && s.mailboxesWaitUntil() <= s.now && !dp.expectsEdits():
			b.reviewAt = 0
			dp.review(l)
		}
	}
	dp.plans = nil
}

func (dp *depositor) awaitAnswer(l *link) {
	s := dp.s
	b := l.box
	if s.timedOut(after(b.lateAt, s.patience())) {
		l.failing, l.rtt, b.lateAt = true, max(l.rtt, s.now-b.sentAt), 0
	}
	if s.timedOut(after(b.deadAt, 2*s.patience())) {
		l.patience = min(2*max(l.patience, tuning.mailboxDead), tuning.mailboxDeadest)
		s.drop(l)
	}
}

// request sends a read or a check-in that carries so many bytes of parts.
func (dp *depositor) request(l *link, message wire.Message, size int) {
	s := dp.s
	b := l.box
	extra := time.Duration(size) * time.Second / time.Duration(tuning.dripRate)
	b.sentAt, b.stamp, b.heavy = s.now, s.own.Stamp(s.now), size > 0
	b.lateAt, b.deadAt = s.now+tuning.mailboxLate+extra, s.now+max(l.patience, tuning.mailboxDead)+extra
	s.chargeMailboxes(message)
	s.send(l, message)
}

// readBox reads a mailbox. One at a time is asked for small parts, since they all have the same.
func (dp *depositor) readBox(l *link) {
	s := dp.s
	b := l.box
	backlog := !dp.awaitsBacklog() && !b.wantsDeposits
	if backlog {
		b.backlogBy = s.now + s.patience()*2/5 // little over a round trip: it may be slow, and another not
	}
	if b.wantsDeposits || !b.Answered() {
		b.readChanges = s.replica.Changes()
	}
	b.fruitless = b.noticed
	dp.request(l, s.hedge(l, b.Read(backlog, b.wantsDeposits)), 0)
	b.readAt, b.noticed, b.wantsDeposits = 0, false, false
}

func (dp *depositor) awaitsBacklog() bool {
	return dp.s.anyLink(func(l *link) bool { return l.box != nil && l.box.backlogBy > dp.s.now })
}

// allowForBacklog follows an answer. If that was late, another's small parts may be just behind it on a
// narrow link. They are worth a wait where fetching them from this mailbox would take a dial.
func (dp *depositor) allowForBacklog(answered *link) {
	took := dp.s.now - answered.box.sentAt
	for _, l := range dp.s.links {
		if b := l.box; answered.leased && b != nil && b.backlogBy != 0 {
			b.backlogBy = max(b.backlogBy, b.sentAt+min(3*took, tuning.liveFor))
		}
	}
}

// expectsEdits reports whether what this device lacks is probably on its way. A statement written now would have to be written again.
func (dp *depositor) expectsEdits() bool {
	return !dp.s.round.leaving && dp.awaitsBacklog() && dp.s.anyPeer(dp.s.mustFetchFrom)
}

func (dp *depositor) takeFromMailbox(l *link, message wire.Message) {
	s := dp.s
	switch m := message.(type) {
	case *wire.Changed:
		dp.takeNotice(l, m.Position)
	case *wire.CheckedIn:
		dp.takeCheckedIn(l, m)
	case *wire.Range:
		dp.takeRange(l, m)
	case *wire.Uploaded:
		s.replica.Findings.NoteAnswer(l.Server, m)
		s.uploads.takeUploaded(l, m)
	case *wire.Refusal:
		s.replica.Findings.NoteAnswer(l.Server, m)
		dp.takeMailboxRefusal(l, m)
	default:
		s.reject(l, exchange.ErrUnasked)
	}
}

// takeMailboxRefusal goes on reading a mailbox that is only full. It counts as failing all the same, so that another stands in.
func (dp *depositor) takeMailboxRefusal(l *link, r *wire.Refusal) {
	b := l.box
	if r.Code != wire.RefusedFull || !b.TakeFull() {
		dp.s.drop(l)
		return
	}
	b.lateAt, b.deadAt, b.full, l.failing = 0, 0, true, true
	dp.pauseBox(l)
}

// takeNotice plans a read. While a peer is here the same news is probably on its way by relay.
func (dp *depositor) takeNotice(l *link, at wire.Position) {
	s := dp.s
	b := l.box
	b.Notice(at)
	if b.readAt != 0 || !b.Unread() {
		s.quiet = true
		return
	}
	var wait time.Duration
	if b.fruitless {
		wait = tuning.liveFor // A liar can send any number of notices.
	} else if s.relayOpen() && s.anyPeer(isHere) {
		wait = s.patience() / 2
	}
	b.noticed = true
	s.sooner(&b.readAt, wait)
}

func (dp *depositor) takeCheckedIn(l *link, reply *wire.CheckedIn) {
	s := dp.s
	b, asked := l.box, l.box.Outstanding()
	a := b.TakeAnswer(reply)
	if a.Err != nil {
		s.reject(l, a.Err)
	}
	if !asked {
		return
	}
	s.reject(l, a.FalseNotices...)
	s.answeredByMailbox(l)
	s.chargeMailboxes(reply)
	b.lateAt, b.deadAt, b.backlogBy = 0, 0, 0
	dp.allowForBacklog(l)
	b.fruitless = b.fruitless && len(a.Slots) == 0
	dp.takeSlots(l, a)
	if a.Reset {
		s.uploads.forgetAttached(l)
	}
	// A peer's old receipt can be read again and again, and must not be reported each time.
	if a.Reset || a.PeerLost && s.throttle(&l.lossSeenAt, tuning.recheckEvery) {
		// Every device that the vault ever had may write at home, so a full box there has to drop idle slots.
		if len(reply.Receipt.Marks) < wire.MaxSlots || !dp.hasMoved(l) {
			b.ReportReset(a.Reset)
		}
		// If it only pretends to have restarted, a peer will get the proof from this receipt.
		dp.shareLive = true
		s.sooner(&dp.shareAt, 0)
	}
	s.rival.refused = s.rival.refused || a.Overtaken && s.rival.overtaken
	if l.box != b {
		return
	}
	if a.Err != nil && !a.Doubtful {
		s.drop(l)
		return
	}
	dp.takeBacklog(l, reply.Backlog)
	if l.box != b {
		return
	}
	s.round.noteAnswer(l)
	l.patience, s.round.glanced = 0, true
	if !b.heavy {
		l.rtt = max(s.now-b.sentAt, l.rtt/2, 1)
	}
	if !reply.ReadOnly {
		// A mailbox that takes the statement may still be refusing parts.
		if reply.Limit != 0 || len(b.pending) == 0 && b.pause.gap == 0 {
			s.replica.Findings.NoteAnswer(l.Server, reply)
		}
		dp.saveWithin(tuning.slotSave)
		dp.checkedIn(l, reply.Limit != 0 || a.Overtaken)
	}
	b.noteLimit(reply.Limit)
	l.failing = a.Doubtful || b.full
	if b.Unread() {
		b.noticed = b.noticed || b.readAt == 0 // A read that a round owes is not a notice's.
		s.sooner(&b.readAt, 0)
	}
	s.sooner(&b.reviewAt, 0)
}

// takeSlots reads the heads of an answer as one batch.
func (dp *depositor) takeSlots(l *link, a exchange.Answer) {
	s := dp.s
	b := l.box
	heads, rejected := b.OpenSlots(a)
	s.reject(l, rejected...)
	var batch []*replica.Mail
	for _, head := range heads {
		if head.Letter != nil {
			batch = append(batch, head.Mail)
			continue
		}
		// Its writer has not heard of this device, or has removed it and may have left word.
		if head.Sender != nil && s.peer(head.Sender.ID) != nil {
			s.introduceSelf(s.peer(head.Sender.ID))
		}
		s.send(l, b.FetchReply(a, head.Slot))
	}
	defer s.speaker.askWhose(l, slices.Clone(batch))
	dp.readHeads(l, b, heads, &l.strangersAfter)
	dp.readEarlier(l, b, heads)
	s.strangers.answerHeads(l, b, a, heads)
}

// readEarlier takes in the heads that are for this device's earlier keys. They come last, and one by
// one, since a thief with those keys could make any number of peers seem to carry a removal.
func (dp *depositor) readEarlier(l *link, b *box, heads []exchange.Head) {
	s := dp.s
	for _, head := range heads {
		if head.Earlier == nil {
			continue
		}
		m := mail{head.Earlier.Mail, contact{link: l}}
		if s.vet(m) {
			if p := s.read(m); p != nil && l.box == b && b.TakeEarlierOffer(p.known, head) {
				p.source(l, true).revive(format.Tell)
			}
		} else if m.Sender == nil && !s.replica.Boxes.WasOwnKey(m.Key) {
			s.replica.Boxes.NoteUnopenedStranger()
		}
	}
}

// readHeads takes in the heads that are for this device. A stranger's that comes before strangersAfter is put off.
func (dp *depositor) readHeads(l *link, b *box, heads []exchange.Head, strangersAfter *time.Duration) {
	s := dp.s
	var batch []*replica.Mail
	for _, head := range heads {
		if head.Letter != nil {
			batch = append(batch, head.Mail)
		}
	}
	headOf := func(m *replica.Mail) exchange.Head {
		return heads[slices.IndexFunc(heads, func(h exchange.Head) bool { return h.Mail == m })]
	}
	turnedAway := func(m *replica.Mail) bool {
		head, tooSoon := headOf(m), s.now < *strangersAfter
		heard := (!tooSoon || !head.Waited) && s.vetInTurn(mail{m, contact{link: l}}, strangersAfter)
		if tooSoon && (head.Waited || !m.Sender.Paired() && len(m.Acts) > 0) {
			b.PutOff(head)
			b.strangersAfter = max(b.strangersAfter, *strangersAfter)
		}
		return !heard
	}
	for _, group := range s.replica.Gate.RemovalsFirst(batch) {
		for _, m := range slices.DeleteFunc(group, turnedAway) {
			p, head := s.readStored(mail{m, contact{link: l}}, wire.Mailbox.String()), headOf(m)
			if p != nil && m.Stated != nil && l.box == b && b.TakeOffer(p.known, head) {
				p.source(l, true).revive(format.Tell)
			}
			for _, request := range b.FetchOld(head) {
				s.send(l, request)
			}
		}
	}
}

// readPutOff returns to the heads that were put off, for a mailbox shows a slot only once. They have a wait of their
// own, so that the link's stays free for replies.
func (dp *depositor) readPutOff() {
	s := dp.s
	for _, l := range slices.Clone(s.links) {
		if b := l.box; b != nil && b.HasPutOff() && s.now >= b.strangersAfter {
			dp.readHeads(l, b, b.TakePutOff(), &b.strangersAfter)
			s.sooner(&b.reviewAt, 0)
		}
	}
}

// takeBacklog takes the parts that came with an answer. Replies are asked for slot by slot, so it leaves those out.
func (dp *depositor) takeBacklog(l *link, backlog []wire.Backlog) {
	for _, slot := range backlog {
		if l.box != nil {
			l.box.SortBacklog(slot)
		}
		for _, part := range slot.Parts {
			if l.box != nil && !l.box.IsReply(part.ID) {
				dp.takeRange(l, &wire.Range{Slot: slot.Slot, Part: part.ID, Data: part.Data})
			}
		}
	}
}

func (dp *depositor) takeRange(l *link, r *wire.Range) {
	s := dp.s
	if l.box.TakeReply(r) {
		s.strangers.takeReply(l, r)
		return
	}
	if b, wasOld := l.box, l.box.AwaitsOld(); b.TakeEnvelope(r) {
		if dp.takeWholePart(l, r.Data); wasOld && !b.AwaitsOld() {
			if err := s.replica.Migrator.FinishOldDeposit(); err != nil {
				s.reject(l, err)
			}
		}
		return
	}
	depositor := l.box.Depositor(r.Slot)
	if depositor == nil {
		return
	}
	src := s.peer(depositor.ID).source(l, true)
	switch piece, err := l.box.Offer(depositor).OpenRange(r.Part, r.Offset, r.Data); {
	case err != nil:
		s.reject(l, err)
		s.downloads.failSource(src)
	case piece != nil:
		s.downloads.takePiece(src, piece)
	}
}

func (dp *depositor) takeWholePart(l *link, envelope []byte) {
	s := dp.s
	if len(envelope) == 0 {
		return
	}
	if opened, err := s.replica.Open(envelope); err != nil {
		s.reject(l, err)
	} else if m := (mail{opened, contact{link: l}}); s.vet(m) {
		s.read(m)
	}
}

// receipts returns this device's latest receipt from each mailbox in use.
func (dp *depositor) receipts() (receipts []format.Receipt) {
	for _, l := range dp.s.links {
		if r, ok := dp.s.replica.Boxes.LastReceipt(l.Channel); l.wanted && !l.standby && ok && len(r.Marks) > 0 {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

func (dp *depositor) takeReceipt(p *peer, via *link, r format.Receipt) {
	s := dp.s
	i := slices.IndexFunc(s.links, func(l *link) bool { return l.Role == wire.Mailbox && l.Channel == r.Box })
	if i < 0 {
		return
	}
	l := s.links[i]
	var open *exchange.Mailbox
	if l.box != nil {
		open = l.box.Mailbox
	}
	kept, err := s.x.TakeReceipt(p.known, l.Server, open, r)
	if err != nil {
		s.reject(via, err)
	}
	if kept {
		s.sooner(&s.saveAt, tuning.ackSave)
	}
	if kept && l.box != nil {
		s.sooner(&l.box.recheckAt, tuning.recheckWait)
	}
}

// recheck reads a mailbox if a peer's receipt shows more than it has shown here. The answer either covers
// that receipt, or proves the mailbox stale.
func (dp *depositor) recheck(l *link) {
	s := dp.s
	b := l.box
	if b.recheckAt == 0 || !s.round.hurry && !s.passed(b.recheckAt) {
		return
	}
	b.recheckAt = 0
	// One from an earlier incarnation is never covered, and can come again and again.
	same, other := b.Doubted()
	if same || other && (l.recheckedChanges != s.replica.Changes() || !s.within(l.recheckedAt, tuning.recheckEvery)) {
		l.recheckedAt, l.recheckedChanges = s.now, s.replica.Changes()
		b.readAt, b.noticed = s.now, false
	}
}
