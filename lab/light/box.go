package light

import (
	"errors"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// One mailbox at a time is asked for the backlog, and on arrival a second for a little of it.
	fullBacklog, spareBacklog = 20 << 10, 2 << 10
	// noticeWait is how long a notice waits for the same news to come by relay.
	noticeWait = 50 * time.Millisecond
	// A mailbox that has not answered after mailboxLate gets a stand-in, and after mailboxDead it is dropped.
	mailboxLate, mailboxDead = 5 * time.Second, 10 * time.Second
	// keptParts is how many of a device's edits its slot holds.
	keptParts = 3
)

// box is a device's dealings with one mailbox. It has one request outstanding at a time.
type box struct {
	request  wire.Message
	sentAt   time.Duration
	answered bool // since the path opened

	// A read is due at readAt. Unless mustRead, it is only for a peer's statement, which may come another way first.
	readAt         time.Duration
	mustRead       bool
	noticedPeer    uint8
	noticedCounter uint32

	// The slot is to get the latest edit; word for an absent peer whose edit has arrived; or a statement that wakes nobody.
	owesDeposit, owesWord, owesNote bool
}

// forgetRequest has a check-in that may not have arrived made again.
func (b *box) forgetRequest() {
	if checkIn, ok := b.request.(*wire.CheckIn); ok {
		b.owesDeposit, b.owesWord = b.owesDeposit || len(checkIn.Upload) > 0, b.owesWord || checkIn.Notify
	}
	b.request = nil
}

// tendBox sends the request that is due, and returns when to look again.
func (d *device) tendBox(now time.Duration, p *path) (next time.Duration) {
	switch {
	case !p.open:
		return never
	case p.request != nil && now >= p.sentAt+mailboxDead:
		d.crowd.count(Unanswered)
		d.drop(p)
		return never
	case p.request != nil && now >= p.sentAt+mailboxLate:
		p.failing = true
		return p.sentAt + mailboxDead
	case p.request != nil:
	case passed(&p.readAt, now) && (p.mustRead || p.noticedCounter > d.counters[p.noticedPeer]):
		d.crowd.count(Reads)
		d.ask(now, p, d.read(d.backlog(p)))
	case p.answered && (p.owesDeposit || p.owesNote || p.owesWord && d.hushEnds == never && (d.standbyAt == never || d.rank(p) < usualMailboxes)):
		d.crowd.count(CheckIns)
		d.ask(now, p, d.checkIn(p))
	default:
		return p.readAt
	}
	return p.sentAt + mailboxLate
}

func (d *device) ask(now time.Duration, p *path, request wire.Message) {
	p.request, p.sentAt, p.mustRead = request, now, false
	d.courier.Send(p.Path, request)
}

func (d *device) backlog(p *path) uint32 {
	asked := func(room uint32) bool {
		return d.anyPath(wire.Mailbox, func(p *path) bool {
			read, ok := p.request.(*wire.ReadBox)
			return ok && read.Backlog == room
		})
	}
	switch {
	case p.answered || !asked(fullBacklog):
		return fullBacklog
	case !asked(spareBacklog):
		return spareBacklog
	}
	return 0
}

func (d *device) read(backlog uint32) *wire.ReadBox {
	read := &wire.ReadBox{Own: slotID(d.crowd.keys[d.index]), Backlog: backlog, Have: make([]wire.Position, len(d.counters))}
	for i, counter := range d.counters {
		read.Have[i] = wire.Position{Slot: slotID(d.crowd.keys[i]), Counter: uint64(counter)}
	}
	datagram.Fill(d.crowd.world.Rand, read.Nonce[:])
	return read
}

func (d *device) checkIn(p *path) *wire.CheckIn {
	size := headSize
	if p.owesNote && d.noteIn > 1 {
		size = headWithReceipts
	}
	if p.wrote >= d.counters[d.index] {
		d.counters[d.index]++
	}
	p.wrote = d.counters[d.index]
	read := d.read(0)
	request := &wire.CheckIn{
		Slot: wire.NewSlot(d.crowd.keys[d.index], p.Channel, uint64(p.wrote), d.note(statement, size)),
		Have: read.Have, Nonce: read.Nonce, Notify: p.owesDeposit || p.owesWord,
	}
	p.slots[d.index].signed = fingerprint(&request.Slot)
	for edit := d.held[d.index]; edit > 0 && len(request.Keep) < keptParts; edit-- {
		request.Keep = append(request.Keep, partID(edit))
	}
	if p.owesDeposit {
		request.Upload = []wire.Part{*d.deposit}
	}
	p.owesDeposit, p.owesWord, p.owesNote = false, false, false
	return request
}

func (d *device) takeNotice(now time.Duration, p *path, at wire.Position) {
	peer := d.slotOwner(at.Slot)
	if peer < 0 || p.Role != wire.Mailbox || at.Counter > uint64(d.vault.devices[peer].counters[peer]) {
		d.crowd.blame(p.server, errNotice)
		return
	}
	d.awaitStatement(now, p, uint8(peer), uint32(at.Counter))
}

func (d *device) awaitStatement(now time.Duration, p *path, peer uint8, counter uint32) {
	if counter > d.counters[peer] {
		p.mustRead = p.mustRead || p.readAt != never && p.noticedPeer != peer
		p.readAt, p.noticedPeer, p.noticedCounter = min(p.readAt, now+noticeWait), peer, counter
	}
}

func (d *device) takeAnswer(now time.Duration, p *path, reply *wire.CheckedIn) {
	if !p.open {
		return
	}
	heads, parts, err := d.check(now, p, reply)
	if err != nil {
		d.crowd.blame(p.server, err)
	}
	if err != nil && !errors.Is(err, errExpired) { // A wrong clock could explain that.
		d.drop(p)
		return
	}
	read, _ := p.request.(*wire.ReadBox)
	p.request, p.answered, p.failing = nil, true, err != nil
	for _, part := range parts {
		if d.held.lacks(part.held) == 0 {
			continue
		}
		d.take(part.held)
		for i := range d.paths {
			d.paths[i].owesWord = d.paths[i].owesWord || d.vault.devices[part.from].visit == nil
		}
	}
	for _, head := range heads {
		// A head that shows more than came with it is worth one read with room for the backlog.
		if d.noteStatement(head); read == nil || read.Backlog < fullBacklog {
			d.awaitStatement(now, p, head.from, head.counter)
		}
	}
}
