package light

import (
	"bytes"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/courier"
	"keystead.example/keystead/lab/workload"
)

// What a device says stands in for the scheduler. Sizes and waits are those of real devices in vaults of five: see journal/light-devices.md.
const (
	greetingSize, ackSize, callSize = 530, 340, 24
	headSize, headWithReceipts      = 580, 1300
	// editOverhead is what an envelope adds to an edit, and meanEdit stands for each that a peer is sent to catch up.
	editOverhead, meanEdit = 420, 700

	// After musterFor, peers that have not spoken are taken to be away.
	musterFor = 2500 * time.Millisecond
	// Word for those then waits for up to longestHush.
	longestHush = 20 * time.Second
	// The further ranks are put on standby after standbyAfter, and absent peers are called every callEvery.
	standbyAfter, callEvery = 25 * time.Second, 26 * time.Second
	// A deposit's receipts are passed on after shareAfter. An edit that needs no deposit shows in one slot after traceAfter.
	shareAfter, traceAfter = time.Second, 2 * time.Second

	never = workload.Never
)

// talk is what a device keeps for that during one visit.
type talk struct {
	heard                                           uint32 // a bit for each peer that has spoken by relay
	musterEnds, hushEnds, standbyAt, callAt, noteAt time.Duration
	noteIn                                          int        // how many mailboxes are written at noteAt
	deposit                                         *wire.Part // its latest edit
	choose                                          bool       // the paths are to be chosen anew
}

func (d *device) beginTalk(now time.Duration) {
	d.talk = talk{musterEnds: now + musterFor, standbyAt: now + standbyAfter, callAt: now + musterFor, noteAt: never, choose: true}
	d.hushEnds = d.musterEnds
	if d.crowd.Storm != nil {
		d.hushEnds += d.crowd.upTo(longestHush)
	}
	if d.unsent > 0 {
		d.vault.sent.take(d.held)
	}
}

// passed reports, once, that a time has come.
func passed(at *time.Duration, now time.Duration) bool {
	if *at > now {
		return false
	}
	*at = never
	return true
}

// speak says what is due, and returns when more will be.
func (d *device) speak(now time.Duration) (next time.Duration) {
	if passed(&d.musterEnds, now) {
		if d.counters[d.index]++; d.heard != 0 {
			d.broadcast(d.note(statement, greetingSize))
		}
	}
	if d.unsent > 0 && d.musterEnds == never {
		d.depositEdit(now)
	}
	if passed(&d.standbyAt, now) {
		d.counters[d.index]++
		d.choose = true
	}
	if d.choose {
		d.choosePaths()
	}
	if passed(&d.callAt, now) {
		d.callAt = now + callEvery
		for i := range d.paths {
			if p := &d.paths[i]; d.rank(p) < usual(p.Role) {
				d.call(p)
			}
		}
	}
	passed(&d.hushEnds, now)
	notes := passed(&d.noteAt, now)
	if notes {
		d.counters[d.index]++
	}
	next = min(d.musterEnds, d.hushEnds, d.standbyAt, d.callAt, d.noteAt)
	for i := range d.paths {
		if p := &d.paths[i]; p.Role == wire.Mailbox {
			p.owesNote = p.owesNote || notes && d.rank(p) < d.noteIn
			next = min(next, d.tendBox(now, p))
		}
	}
	return next
}

func usual(role wire.Role) int {
	if role == wire.Relay {
		return usualRelays
	}
	return usualMailboxes
}

// rank counts the better paths of a role that are not failing.
func (d *device) rank(of *path) (rank int) {
	for i := 0; &d.paths[i] != of; i++ {
		if p := &d.paths[i]; p.Role == of.Role && !p.failing {
			rank++
		}
	}
	return rank
}

func (d *device) holds(p *path) bool { return p.Role == wire.Relay && d.rank(p) < usualRelays }

func (d *device) choosePaths() {
	wants := make([]courier.Want, 0, relayDepth+MailboxDepth)
	for i := range d.paths {
		if p := &d.paths[i]; d.holds(p) {
			wants = append(wants, courier.Want{Path: p.Path, Use: courier.Hold})
		} else if p.Role == wire.Mailbox || d.standbyAt == never {
			wants = append(wants, courier.Want{Path: p.Path, Use: courier.Watch})
		}
	}
	d.choose = false
	d.courier.Want(wants)
}

func (d *device) note(k kind, size int) []byte {
	return note{k, d.index, d.counters[d.index], d.held}.seal(&d.vault.secret, size)
}

func (d *device) send(p *path, to uint32, data []byte) {
	d.crowd.count(Packets)
	d.courier.Send(p.Path, &wire.Packet{Peer: to, Data: data})
}

func (d *device) broadcast(data []byte) {
	for i := range d.paths {
		if p := &d.paths[i]; p.open && !p.leased && d.holds(p) {
			d.send(p, 0, data)
		}
	}
}

// relaysLeftOut reports whether the run leaves out this vault's relays. They are then taken to work.
func (d *device) relaysLeftOut() bool {
	return d.crowd.Relays > 0 && !d.anyPath(wire.Relay, func(*path) bool { return true })
}

// peerIsAway reports whether one has not spoken, or has said goodbye since.
func (d *device) peerIsAway() bool {
	relayed := !d.relaysLeftOut()
	for i, peer := range d.vault.devices {
		if peer != d && (relayed && d.heard&(1<<i) == 0 || peer.visit == nil) {
			return true
		}
	}
	return false
}

func (d *device) call(p *path) {
	if p.open && d.peerIsAway() {
		d.send(p, 0, d.vault.secret[:callSize])
	}
}

func (d *device) greet(p *path) {
	if d.unsent > 0 {
		d.send(p, 0, d.note(push, editOverhead+d.unsent))
	}
	d.send(p, 0, d.note(greeting, greetingSize))
}

func (d *device) edit(bytes int) {
	d.crowd.count(Edits)
	d.held[d.index]++
	d.counters[d.index]++
	if d.unsent = min(d.unsent+bytes, wire.MaxBacklogPart); d.visit != nil {
		d.vault.sent.take(d.held)
		d.broadcast(d.note(push, editOverhead+bytes))
	}
}

// depositEdit leaves the latest edit in every mailbox if a peer is away, and otherwise a trace of it in one.
func (d *device) depositEdit(now time.Duration) {
	bytes := d.unsent
	if d.unsent = 0; !d.peerIsAway() {
		d.noteAt, d.noteIn = min(d.noteAt, now+traceAfter), 1
		if d.relaysLeftOut() {
			for _, peer := range d.vault.devices {
				peer.take(d.held)
			}
		}
		return
	}
	d.counters[d.index]++
	d.deposit = new(note{from: d.index, held: d.held}.part(&d.vault.secret, bytes))
	d.noteAt, d.noteIn = min(d.noteAt, now+shareAfter), usualMailboxes
	for i := range d.paths {
		d.paths[i].owesDeposit = true
	}
}

// hear takes what the courier would tell a scheduler.
func (d *device) hear(now time.Duration, p *path, a *courier.Action) {
	switch a.Verb {
	case courier.Opening, courier.Moved:
		wasOpen := p.open
		switch p.open, p.leased = true, a.Leased; {
		case d.holds(p) && !p.leased:
			d.greet(p)
		case wasOpen:
		case p.Role == wire.Mailbox:
			p.readAt, p.mustRead, p.answered = now, true, false
		default:
			d.call(p)
		}
	case courier.Up:
		if d.anyPath(p.Role, func(p *path) bool { return p.failing }) && !d.anyPath(p.Role, func(p *path) bool { return p.up }) {
			d.endOutage()
		}
		if p.up = true; p.Role == wire.Relay {
			d.setFailing(p, false)
		}
	case courier.Down:
		if p.request != nil {
			d.crowd.count(Unanswered)
		}
		p.open, p.up = false, false
		p.forgetRequest()
		d.setFailing(p, true)
	case courier.Missed:
		p.readAt, p.mustRead = min(p.readAt, now), true
	case courier.Receive:
		d.receive(now, p, a.Message)
	}
}

func (d *device) setFailing(p *path, failing bool) {
	d.choose, p.failing = d.choose || p.Role == wire.Relay && failing != p.failing, failing
}

func (d *device) receive(now time.Duration, p *path, m wire.Message) {
	switch m := m.(type) {
	case *wire.Packet:
		d.takePacket(p, m)
	case *wire.Changed:
		d.takeNotice(now, p, m.Position)
	case *wire.CheckedIn:
		d.takeAnswer(now, p, m)
	case *wire.Refusal:
		d.crowd.count(Refusals)
		d.drop(p)
	}
}

func (d *device) drop(p *path) {
	d.courier.Drop(p.Path)
	p.open = false
	p.forgetRequest()
}

func (d *device) takePacket(p *path, m *wire.Packet) {
	if bytes.Equal(m.Data, d.vault.secret[:callSize]) {
		return
	}
	n, ok := open(&d.vault.secret, len(d.held), m.Data)
	if !ok {
		d.crowd.blame(p.server, errPacket)
		return
	}
	first, news := d.heard&(1<<n.from) == 0, d.held.lacks(n.held) > 0
	d.heard |= 1 << n.from
	if n.kind == push || n.kind == delivery {
		d.take(n.held)
	}
	d.noteStatement(n)
	switch lacking := n.held.lacks(d.held); {
	case n.kind == push && news:
		d.send(p, m.Peer, d.note(statement, ackSize))
	case n.kind != greeting:
	case news:
		d.send(p, m.Peer, d.note(delivery, min(ackSize+lacking*meanEdit, wire.MaxData)))
		d.send(p, m.Peer, d.note(greeting, greetingSize))
	case first || lacking > 0 || d.rank(p) == 0:
		d.send(p, m.Peer, d.note(delivery, min(ackSize+lacking*meanEdit, wire.MaxData)))
	}
}

// noteStatement spares the device a peer's slot, if it has all that the statement shows.
func (d *device) noteStatement(n note) {
	if n.from != d.index && d.held.lacks(n.held) == 0 {
		d.counters[n.from] = max(d.counters[n.from], n.counter)
	}
}
