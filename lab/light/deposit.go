package light

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

const (
	// A head's size, and what a receipt and an offer of parts add to it.
	headSize, receiptSize, offerSize = 585, 400, 160
	// keptParts is how many of a device's deposits its slot holds.
	keptParts = 3
)

// depositor stands in for the scheduler's. A device writes to a mailbox only for a peer that is away: what that lacks, or word that it waits for.
type depositor struct {
	// Others' edits are left to their authors until depositAt. Word waits until hushUntil, and what wakes nobody until quietUntil.
	depositAt, hushUntil, quietUntil time.Duration
	// Receipts are passed on at shareAt. An edit that needs no deposit shows in one slot at traceAt.
	shareAt, sharedAt, traceAt time.Duration
	receiptsAt                 time.Duration // when a peer's last came
	quietUpTo                  uint32        // the latest statement that is only word of what a muster brought
	traces                     bool
	ownNews                    bool // this device wrote the latest of what it holds
}

// slot is what a device remembers of its own, in one mailbox.
type slot struct {
	counter uint32   // of its latest check-in
	wrote   uint32   // of the latest that was confirmed
	shows   uint32   // how many edits that stated
	parts   []uint32 // which it kept, the latest last
}

func (s *slot) latestPart() uint32 {
	if len(s.parts) == 0 {
		return 0
	}
	return s.parts[len(s.parts)-1]
}

func (d *device) reviewBoxes() {
	for _, i := range d.vault.mailboxes {
		d.paths[i].review = true
	}
}

func (d *device) depositOwn() {
	d.ownNews, d.depositAt = true, 0
	d.clock.Sooner(&d.traceAt, tuning.TraceWait)
	d.reviewBoxes()
}

// noteNews follows the arrival of edits, before they are taken. Their authors wait to hear of that.
func (d *device) noteNews(edits holdings) {
	d.outdate()
	for i, n := range edits {
		if n > d.held[i] {
			d.peers[i].waitsFor = d.counters[d.index] + 1
		}
	}
	d.changedAt = d.clock.Now
	if d.unsent > 0 {
		d.clock.Sooner(&d.depositAt, tuning.Gather)
	} else {
		d.clock.Sooner(&d.depositAt, tuning.HolderWait)
	}
	d.ownNews = false
	d.reviewBoxes()
}

func (d *device) beginHush() {
	d.hushUntil = d.ownTurn(tuning.LongestHush)
	d.beginQuiet()
}

func (d *device) beginQuiet() {
	d.quietUntil = d.ownTurn(tuning.LongestQuiet)
	d.due(d.quietUntil)
}

// ownTurn goes by the vault's secret, where a real device has its ID.
func (d *device) ownTurn(within time.Duration) time.Duration {
	return d.clock.Now + within*time.Duration(d.vault.secret[len(d.vault.secret)-1-int(d.index)])/256
}

// planWrites has the mailboxes reviewed when a wait ends.
func (d *device) planWrites() {
	traces, shares := d.passed(&d.traceAt), d.passed(&d.shareAt)
	if shares {
		d.sharedAt = d.clock.Now
		for _, i := range d.vault.mailboxes {
			d.paths[i].share = d.paths[i].open && !d.paths[i].standby
		}
		if d.outdate(); d.anyPeer(isHere) {
			receipts := d.note(statement)
			receipts.part = d.held.total()
			d.tell(receipts.seal(&d.vault.secret, ackSize+d.receipts()))
		}
	}
	speaks := d.passed(&d.hushUntil)
	if speaks {
		d.quietUpTo = d.counters[d.index] + 1
	}
	if stirs := d.passed(&d.quietUntil); d.passed(&d.depositAt) || stirs || speaks || traces || shares {
		d.traces = d.traces || traces
		d.reviewBoxes()
	}
}

// review writes a mailbox if a peer that is away needs it.
func (d *device) review(p *path) {
	held := d.held.total()
	if p.covers >= held {
		d.noteStored()
	}
	serves := d.depositAt == 0 && max(p.covers, p.latestPart()) < held && d.anyPeer(func(peer *peer) bool { return isAway(peer) && d.owes(peer) })
	if serves && !d.ownNews && p.looked < held {
		d.lookForDeposits()
		return
	}
	pressed := d.anyPeer(func(peer *peer) bool { return isAway(peer) && peer.awake && peer.waitsFor != 0 })
	word := (d.hushUntil == 0 || pressed) && d.anyPeer(func(peer *peer) bool { return isAway(peer) && peer.waitsFor > p.wrote })
	quiet := word && !pressed && !d.anyPeer(func(peer *peer) bool { return isAway(peer) && peer.waitsFor > d.quietUpTo })
	hushed := d.quietUntil != 0 && !pressed && d.anyPeer(isAway)
	word = word && (!quiet || !hushed && d.takesQuietWord(p))
	trace := d.traces && !p.spare && p.works()
	if d.traces = d.traces && !trace; trace && !d.anyPeer(d.owes) {
		d.unsent = 0
	}
	if serves || word || p.share && !hushed || trace && p.shows < held {
		d.checkIn(p, serves, word && !quiet)
	}
}

func (d *device) takesQuietWord(p *path) bool {
	before := 0
	for i := 0; &d.paths[i] != p; i++ {
		if o := &d.paths[i]; o.Role == wire.Mailbox && o.works() {
			before++
		}
	}
	return before < tuning.QuietMailboxes
}

// lookForDeposits reads every mailbox before others' edits are deposited, in case their author has done that.
func (d *device) lookForDeposits() {
	for _, i := range d.vault.mailboxes {
		if p := &d.paths[i]; p.open && p.request == nil && p.looked < d.held.total() {
			d.crowd.count(Reads)
			d.ask(p, d.readDeposits(p))
		}
	}
}

// mayStepIn reports whether this device would deposit others' edits in a mailbox, unless it saw a deposit of them there.
func (d *device) mayStepIn(p *path) bool {
	returned := d.cut && d.clock.Within(d.roundAt, tuning.CallSilent)
	return returned && !d.ownNews && d.unsent == 0 && max(p.shows, p.covers) < d.held.total() && d.anyPeer(func(peer *peer) bool { return !isHere(peer) && d.owes(peer) })
}

// readDeposits returns a read that asks for the heads of all peers that are not behind.
func (d *device) readDeposits(p *path) *wire.ReadBox {
	read := d.read()
	for i := range read.Have {
		if i != int(d.index) && !d.owes(&d.peers[i]) {
			read.Have[i].Counter = seededCounter
		}
	}
	p.looked = d.held.total()
	return read
}

func (d *device) checkIn(p *path, deposits, word bool) {
	head, size := d.note(statement), headSize
	if p.counter >= head.counter {
		d.counters[d.index]++
		head.counter++
	}
	read := d.read()
	request := &wire.CheckIn{Have: read.Have, Nonce: read.Nonce, Notify: deposits || word}
	for _, part := range p.parts[max(len(p.parts)+1-keptParts, 0):] {
		request.Keep, head.part = append(request.Keep, partID(part)), part
	}
	if deposits {
		part := head.deposit(&d.vault.secret, max(d.unsent, meanEdit))
		request.Keep, request.Upload, head.part = append(request.Keep, part.ID), []wire.Part{part}, d.held.total()
		if !p.standby {
			d.clock.Sooner(&d.shareAt, max(tuning.ShareWait, d.sharedAt+tuning.ShareEvery-d.clock.Now))
			d.due(d.shareAt)
		}
	}
	if head.part != 0 {
		size += offerSize
	}
	if !deposits && !p.standby && (p.share || head.part != 0) {
		size += d.receipts()
	}
	request.Slot = wire.NewSlot(d.crowd.keys[d.index], p.Channel, uint64(head.counter), head.seal(&d.vault.secret, size))
	p.counter, p.shows, p.share, p.slots[d.index].signed = head.counter, d.held.total(), p.share && deposits, fingerprint(&request.Slot)
	d.crowd.count(CheckIns)
	d.ask(p, request)
}

// recheck follows a peer's receipts. They show a check-in that woke nobody, which the mailboxes must now show too.
func (d *device) recheck() {
	d.receiptsAt = d.clock.Now
	for _, i := range d.vault.mailboxes {
		if p := &d.paths[i]; p.answered && !p.spare {
			d.clock.Sooner(&p.recheckAt, tuning.RecheckWait)
		}
	}
}

// recheckIfDue reads a mailbox for that, unless a check-in that has been put off will do.
func (d *device) recheckIfDue(p *path) {
	if p.recheckAt != 0 && d.depositAt == 0 && d.quietUntil != 0 && d.anyPeer(isAway) {
		p.recheckAt = max(p.recheckAt, d.quietUntil+tuning.RecheckWait)
	}
	if d.passed(&p.recheckAt) {
		p.mustRead = true
		d.clock.Sooner(&p.readAt, 0)
	}
}

// receipts returns the size of those from the mailboxes in use.
func (d *device) receipts() (size int) {
	for _, i := range d.vault.mailboxes {
		if p := &d.paths[i]; p.answered && !p.standby {
			size += receiptSize
		}
	}
	return size
}

// checkedIn follows the answer to a check-in.
func (d *device) checkedIn(p *path, request *wire.CheckIn, refused bool) {
	if p.wrote = uint32(request.Slot.Counter); refused {
		d.crowd.count(Refusals)
		d.pause(p)
	} else if len(request.Upload) > 0 {
		p.parts, p.pause.Gap, d.unsent = append(p.parts[max(len(p.parts)+1-keptParts, 0):], p.shows), 0, 0
		d.noteStored()
	}
}

func (d *device) pause(p *path) {
	p.pause.BackOff(d.clock.Now, tuning.LiveFor, tuning.AwayGap)
}
