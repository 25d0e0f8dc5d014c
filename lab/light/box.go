package light

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// One mailbox at a time is asked for the backlog, and on arrival a second for a little of it.
const fullBacklog, spareBacklog = 20 << 10, 2 << 10

// box is a device's dealings with one open mailbox. It has one request outstanding at a time.
type box struct {
	request  wire.Message
	sentAt   time.Duration
	answered bool // since the path opened

	// A read is due at readAt. Unless mustRead, it is only for a peer's statement, which may come another way first.
	readAt         time.Duration
	mustRead       bool
	noticedPeer    uint8
	noticedCounter uint32
	backlogBy      time.Duration // until then the small parts that it was asked for are awaited

	offer   note   // a head whose part has not come
	fetches bool   // that has been asked for
	covers  uint32 // the most edits that another device's deposit here brings
	looked  uint32 // how many this device held when it last read the deposits

	recheckAt time.Duration // when it must show what a peer's receipt does

	review, share bool // whether to write it is to be considered; receipts are to be left in it
	pause         clock.Retry
}

// tendBoxes sends the requests that are due.
func (d *device) tendBoxes() {
	d.planWrites()
	for _, i := range d.vault.mailboxes {
		p := &d.paths[i]
		if d.passed(&p.pause.At) {
			p.review = true
		}
		d.recheckIfDue(p)
		switch {
		case !p.open:
		case p.request != nil:
			d.awaitAnswer(p)
		case d.passed(&p.readAt) && (p.mustRead || p.noticedCounter > d.counters[p.noticedPeer]):
			d.readBox(p)
		case p.review && p.answered && p.welcomed && d.muster == nil && p.pause.At == 0:
			p.review = false
			d.review(p)
		}
		d.fetch(p)
	}
}

func (d *device) awaitAnswer(p *path) {
	if !d.due(p.sentAt + tuning.MailboxLate) {
		return
	}
	checkIn, writes := p.request.(*wire.CheckIn)
	canWait := p.leased && p.answered && (!writes || len(checkIn.Upload) == 0)
	if !canWait && !p.failing && d.due(p.sentAt+tuning.MailboxLate+d.patience()) {
		p.failing, p.rtt, d.chosen = true, d.clock.Now-p.sentAt, false
	}
	if d.due(p.sentAt + tuning.MailboxDead + 2*d.patience()) {
		d.crowd.count(Unanswered)
		if d.drop(p); canWait {
			d.beginQuiet()
		}
	}
}

func (d *device) ask(p *path, request wire.Message) {
	p.request, p.sentAt, p.mustRead = request, d.clock.Now, false
	d.delivery.Send(p.Path, request)
	d.due(p.sentAt + tuning.MailboxLate)
}

func (d *device) awaitsBacklog() bool {
	return d.anyPath(wire.Mailbox, func(p *path) bool { return p.backlogBy != 0 && !d.due(p.backlogBy) })
}

func (d *device) readBox(p *path) {
	hedged := func(p *path) bool {
		read, ok := p.request.(*wire.ReadBox)
		return ok && !p.answered && read.Backlog == spareBacklog
	}
	read := d.read()
	if d.mayStepIn(p) {
		read = d.readDeposits(p)
	}
	if !d.awaitsBacklog() {
		read.Backlog, p.backlogBy = fullBacklog, d.clock.Now+d.patience()*2/5
	} else if p.leased && !p.answered && !d.anyPath(wire.Mailbox, hedged) {
		read.Backlog = spareBacklog
	}
	if p.standby {
		read.Backlog = min(read.Backlog, spareBacklog)
	}
	if p.leased && !p.answered && (d.crowdUntil > d.clock.Now || d.cut && d.clock.Within(d.roundAt, tuning.LiveFor)) {
		read.Backlog = max(read.Backlog, tuning.CrowdBacklog)
	}
	if !p.answered {
		p.looked = d.held.total()
	}
	d.crowd.count(Reads)
	d.ask(p, read)
}

func (d *device) read() *wire.ReadBox {
	read := &wire.ReadBox{Own: slotID(d.crowd.keys[d.index]), Have: make([]wire.Position, len(d.counters))}
	for i, counter := range d.counters {
		read.Have[i] = wire.Position{Slot: slotID(d.crowd.keys[i]), Counter: uint64(counter)}
	}
	datagram.Fill(d.crowd.world.Rand, read.Nonce[:])
	return read
}

func (d *device) takeNotice(p *path, at wire.Position) {
	peer := d.slotOwner(at.Slot)
	if peer < 0 || p.Role != wire.Mailbox || at.Counter > uint64(d.vault.devices[peer].counters[peer]) {
		d.crowd.blame(p.server, errNotice)
		return
	}
	d.peers[peer].awake = true
	if uint32(at.Counter) <= d.counters[peer] {
		return
	}
	var wait time.Duration
	if d.relayOpen() && d.anyPeer(isHere) { // The same news is probably on its way by relay.
		wait = d.patience() / 2
	}
	p.mustRead = p.mustRead || p.readAt != 0 && p.noticedPeer != uint8(peer)
	p.noticedPeer, p.noticedCounter = uint8(peer), uint32(at.Counter)
	d.clock.Sooner(&p.readAt, wait)
}

func (d *device) takeAnswer(p *path, reply *wire.CheckedIn) {
	if !p.open {
		return
	}
	heads, parts, err := d.check(p, reply)
	if err != nil {
		d.crowd.blame(p.server, err)
	}
	if err != nil && !errors.Is(err, errExpired) { // A wrong clock could explain that.
		d.drop(p)
		return
	}
	if checkIn, ok := p.request.(*wire.CheckIn); ok {
		d.checkedIn(p, checkIn, reply.Limit != 0)
	}
	if p.sentAt >= d.receiptsAt {
		p.recheckAt = 0
	}
	d.chosen = d.chosen && p.answered && p.failing == (err != nil)
	p.request, p.answered, p.failing, p.review = nil, true, err != nil, true
	p.backlogBy, p.rtt = 0, max(d.clock.Now-p.sentAt, p.rtt/2, 1)
	for _, part := range parts {
		d.take(part.held)
	}
	for _, head := range heads {
		if head.from == d.index {
			continue
		}
		if d.noteStatement(head); head.part > p.offer.part {
			p.offer = head
		}
		if head.held[head.from] > 0 { // Real devices seldom rely on the deposit of one that only holds the edits.
			p.covers = max(p.covers, head.part)
		}
	}
}

func (d *device) takeRefusal(p *path, r *wire.Refusal) {
	d.crowd.count(Refusals)
	if _, writes := p.request.(*wire.CheckIn); !writes || r.Code != wire.RefusedFull {
		d.drop(p)
		return
	}
	p.request, p.failing, d.chosen = nil, true, false
	d.pause(p)
}

func (d *device) fetching() bool {
	return d.anyPath(wire.Mailbox, func(p *path) bool { return p.fetches })
}

// fetch asks for a part that a head has offered, once no answer is about to bring it. That takes a connection.
func (d *device) fetch(p *path) {
	if p.offer.part == 0 {
		return
	}
	if d.held.lacks(p.offer.held) == 0 {
		d.noteStatement(p.offer)
		p.offer, p.fetches = note{}, false
	} else if !d.fetching() && !d.awaitsBacklog() {
		p.fetches = true
		d.delivery.Send(p.Path, &wire.FetchRange{Slot: slotID(d.crowd.keys[p.offer.from]), Part: partID(p.offer.part), Length: wire.MaxBacklogPart})
	}
}

func (d *device) takeRange(p *path, r *wire.Range) {
	p.offer, p.fetches = note{}, false
	if len(r.Data) == 0 { // Its writer has since replaced it.
		return
	}
	if n, ok := d.openPart(r.Slot, wire.Part{ID: r.Part, Data: slices.Clip(r.Data)}); ok {
		d.take(n.held)
	} else {
		d.crowd.blame(p.server, errPart)
		d.drop(p)
	}
}
