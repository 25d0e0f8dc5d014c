package booth

import (
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

const (
	// unheardBytes is what a lease is sent before an ask must echo its challenge. That
	// somebody knows a lease's key does not show that he still listens at its address.
	unheardBytes = 16_000
	// A sweep frees expired leases in one part of the table, so that none holds up a request for long.
	sweepEvery, sweepParts = time.Second, 64
	// maxRepeats bounds each queue of repeats. Past it, a lost notice waits for the next ask.
	maxRepeats = 1 << 17
)

// repeatAfter is the waits between the copies of a notice that no ask has confirmed.
var repeatAfter = [...]time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 1600 * time.Millisecond}

type repeat struct {
	due      time.Duration
	serial   uint64
	position wire.Position
	place    place
	box      uint16 // the version that a Notice brought
	kind     datagram.Kind
}

func (b *Booth) keyOf(l *lease) datagram.Key { return b.leaseKeys.Derive("lease", l.serial) }

func (b *Booth) live(l *lease) bool {
	return l != nil && l.serial != 0 && b.now-l.heard < datagram.LeaseLife && !l.counters.Spent()
}

// grant gives a device a lease with a new key, in place of any that it had, or returns nil if there is no room.
func (b *Booth) grant(pass *datagram.Pass, from Addr, proved bool) *lease {
	l := b.leases.at(from)
	if l != nil && l.device != pass.Device {
		if b.live(l) && l.proved && !proved {
			return nil // or a forged source could end another's lease
		}
		b.leases.remove(l)
		l = nil
	}
	if l == nil {
		version, ok := b.makeRoom(pass, from)
		if !ok {
			return nil
		}
		l = b.leases.add(pass.Channel, from)
		l.device, l.version = pass.Device, version
	}
	b.serial++
	b.leases.setLocal(l, from.Local)
	l.serial, l.counters, l.heard = b.serial, datagram.Counters{}, b.now
	l.seen, l.dialing, l.laden, l.proved, l.allowance = l.version, false, false, false, 0
	if proved {
		b.listens(l)
	}
	return l
}

// makeRoom removes what must go for a device's lease at a new address, and returns that lease's first version.
// A device's count goes on, since it may have missed a notice that the answer which it uses does not show.
func (b *Booth) makeRoom(pass *datagram.Pass, from Addr) (datagram.Version, bool) {
	var quietest *lease
	members := 0
	for l := range b.leases.in(pass.Channel) {
		if l.device == pass.Device {
			// The move counts as news. Copies of a folder share a ticket, and neither is told what the other sends.
			version := datagram.Version{Box: l.version.Box + 1, Packets: l.version.Packets + 1}
			b.leases.remove(l)
			return version, true
		}
		if members++; quietest == nil || l.heard < quietest.heard {
			quietest = l
		}
	}
	if members >= wire.MaxSlots {
		b.end(quietest)
	} else if !b.hasRoomFor(from) {
		b.takeFromLargest()
	}
	random := b.random()
	return datagram.Version{Box: uint16(random), Packets: uint16(random >> 16)}, b.hasRoomFor(from)
}

// takeFromLargest ends a lease of the site that holds the most, if that is a quarter of a sample. A device without a lease
// dials, so among equals it is better to refuse the newcomer. Leases that are not proved count as one site's.
func (b *Booth) takeFromLargest() {
	const sample = 32
	t, held := &b.leases, map[datagram.Network]int{}
	start, step := place(b.random()%uint64(t.used)), max(t.used/sample, 1)
	for i := range min(sample, t.used) {
		l := t.get((start+i*step)%t.used + 1)
		addr := t.addr(l).Remote.Addr()
		if l.serial == 0 || addr.IsLoopback() {
			continue
		}
		site := share.SiteOf(party{Addr: t.addr(l), proved: l.proved}.payer().Addr)
		if held[site]++; held[site] == sample/4 {
			b.end(l)
			return
		}
	}
}

// listens notes that the device has just shown that it receives at its lease's address.
func (b *Booth) listens(l *lease) {
	l.proved, l.allowance, l.challenge = true, unheardBytes, uint16(b.random())
}

func (b *Booth) up(from Addr, data []byte, r *Request) bool {
	var (
		l            = b.leases.at(from)
		up           datagram.Down
		opens, fresh bool
	)
	if b.live(l) {
		up, opens, fresh = l.counters.Open(b.keyOf(l), datagram.TypeUp, data)
	}
	switch {
	case !opens:
		return b.turnAway(from, datagram.AppendReset(b.buf[:0], data), &b.Counts.Reset)
	case !fresh:
		b.Counts.Repeated++
		return false
	case up.Kind == datagram.Ended:
		b.leases.remove(l)
		return false
	case b.overRate(party{from, l.channel, true}):
		return false
	}
	b.Counts.Asks++
	b.charge(party{from, l.channel, true}, len(data))
	if up.Version != (datagram.Version{}) { // or else it is as in the last
		l.seen = up.Version
	}
	// The first ask is a proof by itself, since the key has just gone to this address alone.
	if l.heard = b.now; !l.proved || up.Challenge == l.challenge {
		b.listens(l)
	}
	b.down(l, datagram.Down{Kind: datagram.Answer})
	if up.Packet != nil {
		*r = Request{Member: l.member(), Message: up.Packet, Payer: from.Remote.Addr(), Answered: true, from: from}
	}
	return up.Packet != nil
}

// down sends on a lease, if the limits allow. An Answer always goes: it is hardly larger than its ask.
func (b *Booth) down(l *lease, d datagram.Down) {
	to, counters := party{b.leases.addr(l), l.channel, l.proved}, l.counters
	d.Version, d.Challenge = l.version, l.challenge
	data := counters.Seal(b.buf[:0], b.keyOf(l), datagram.TypeDown, &d)
	if d.Kind != datagram.Answer {
		if !b.live(l) || len(data) > int(l.allowance) || !l.proved && b.now-l.heard > creditLife || b.overRate(to) {
			return
		}
		l.allowance -= uint16(len(data))
	}
	l.counters = counters
	b.send(to, data)
}

func (b *Booth) end(l *lease) {
	b.down(l, datagram.Down{Kind: datagram.Ended})
	b.leases.remove(l)
}

// Leases returns how many there are, counting those that have expired in the last minute.
func (b *Booth) Leases() int { return b.leases.count }

// AppendMembers appends those who hold a lease on a channel.
func (b *Booth) AppendMembers(members []Member, channel wire.Name) []Member {
	for l := range b.leases.in(channel) {
		members = append(members, l.member())
	}
	return members
}

// Page returns some of all those who hold a lease, or false if n is past the last page.
func (b *Booth) Page(n int) (members []Member, ok bool) {
	if n >= len(b.leases.pages) {
		return nil, false
	}
	for i := range b.leases.pages[n] {
		if l := &b.leases.pages[n][i]; b.live(l) {
			members = append(members, l.member())
		}
	}
	return members, true
}

// Holds reports whether a member has a lease.
func (b *Booth) Holds(m Member) bool { return b.leaseOf(m) != nil }

func (b *Booth) leaseOf(m Member) *lease {
	for l := range b.leases.in(m.Channel) {
		if idOf(l.device) == m.ID && b.live(l) {
			return l
		}
	}
	return nil
}

// Tell gives a member's lease what it can carry of a message that a connection would get unasked:
// a Packet, a Changed or a Refusal. It ignores any other.
func (b *Booth) Tell(now time.Time, to Member, m wire.Message) {
	b.setClock(now)
	l := b.leaseOf(to)
	if l == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Packet:
		b.forward(l, m)
	case *wire.Changed:
		l.version.Box++
		b.announce(l, repeat{kind: datagram.Notice, position: m.Position, box: l.version.Box}, 0)
	case *wire.Refusal:
		if m.Code == wire.RefusedStorage {
			b.Tell(now, to, &wire.Changed{})
		} else {
			b.end(l)
		}
	}
}

// forward sends a Packet on a lease, or else has the device dial. A single edit need not wait for a handshake,
// so the first that fits a datagram goes at once. A Dial follows if it may be lost, or if more come.
func (b *Booth) forward(l *lease, m *wire.Packet) {
	l.version.Packets++
	switch {
	case len(m.Data) <= datagram.MaxToken:
		b.down(l, datagram.Down{Kind: datagram.Token, Packet: m})
	case l.dialing:
	case len(m.Data) <= datagram.MaxPacket && !l.laden && b.queue(l, repeat{kind: datagram.Dial}, 0):
		l.laden = true
		b.down(l, datagram.Down{Kind: datagram.Token, Packet: m})
	default:
		b.announce(l, repeat{kind: datagram.Dial}, 0)
	}
}

// announce sends a Notice or a Dial that has been sent so many times before, and queues its next copy.
func (b *Booth) announce(l *lease, r repeat, times int) {
	b.down(l, datagram.Down{Kind: r.kind, Position: r.position})
	if b.queue(l, r, times) && r.kind == datagram.Dial {
		l.dialing = true
	}
}

// queue plans the copy that follows so many, and reports whether there was room.
func (b *Booth) queue(l *lease, r repeat, times int) bool {
	if times >= len(repeatAfter) || len(b.repeats[times]) >= maxRepeats {
		return false
	}
	r.due, r.place, r.serial = b.now+repeatAfter[times], l.place, l.serial
	b.repeats[times] = append(b.repeats[times], r)
	return true
}

// Tick does what is due.
func (b *Booth) Tick(now time.Time) {
	b.setClock(now)
	for i := range b.repeats {
		for q := &b.repeats[i]; len(*q) > 0 && (*q)[0].due <= b.now; *q = (*q)[1:] {
			b.repeat((*q)[0], i+1)
		}
	}
	if t := &b.leases; b.now >= b.sweepAt {
		b.sweepAt = b.now + sweepEvery
		part := t.used/sweepParts + 1
		if t.used <= pageSize { // a small table is not worth waking for each second
			b.sweepAt, part = b.now+sweepParts*sweepEvery, t.used
		}
		for range part {
			t.swept = t.swept%t.used + 1
			if l := t.get(t.swept); l.serial != 0 && !b.live(l) {
				t.remove(l)
			}
		}
	}
}

func (b *Booth) repeat(r repeat, times int) {
	l := b.leases.get(r.place)
	if l.serial != r.serial {
		return
	}
	unseen := r.box == l.version.Box && l.seen.Box != r.box // a later notice has repeats of its own
	if r.kind == datagram.Dial {
		unseen, l.dialing, l.laden = l.seen.Packets != l.version.Packets, false, false
	}
	switch {
	case !unseen:
	case r.kind == datagram.Notice && times < len(repeatAfter) && b.config.Behind != nil && b.config.Behind():
		// What is missing is probably the ask, which has not been read, and each copy would draw another. So only the last goes.
		b.queue(l, r, times)
	default:
		b.announce(l, r, times)
	}
}

// Due returns when Tick has work next. Only Tell can make that earlier.
func (b *Booth) Due() time.Time {
	due := b.sweepAt
	for _, q := range b.repeats {
		if len(q) > 0 {
			due = min(due, q[0].due)
		}
	}
	return b.started.Add(due)
}
