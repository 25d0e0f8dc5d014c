package udpserver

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
	// longestGrace bounds what an overload adds to the life of a lease.
	longestGrace = 10 * time.Minute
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

func (s *Server) keyOf(l *lease) datagram.Key { return s.leaseKeys.Derive("lease", l.serial) }

func (s *Server) live(l *lease) bool {
	return l != nil && l.serial != 0 && s.now-l.heard < datagram.LeaseLife+s.grace && !l.counters.Spent()
}

// reviewGrace keeps leases from ageing while the server is behind. The server has itself dropped their asks,
// and each new lease would cost it a request and a read. See journal/idle-devices-in-a-crowd.md.
func (s *Server) reviewGrace() {
	if s.now-s.gracedAt < sweepEvery {
		return
	}
	if s.config.Behind != nil && s.config.Behind() {
		s.grace, s.behindAt = min(s.grace+sweepEvery, longestGrace), s.now
	} else if s.now-s.behindAt >= datagram.LeaseLife {
		s.grace = 0
	}
	s.gracedAt = s.now
}

// grant gives a device a lease with a new key, in place of any that it had, or returns nil if there is no room.
func (s *Server) grant(pass *datagram.Pass, from Addr, proved bool) *lease {
	l := s.leases.at(from)
	if l != nil && l.device != pass.Device {
		if s.live(l) && l.proved && !proved {
			return nil // or a forged source could end another's lease
		}
		s.leases.remove(l)
		l = nil
	}
	if l == nil {
		version, ok := s.makeRoom(pass, from)
		if !ok {
			return nil
		}
		l = s.leases.add(pass.Channel, from)
		l.device, l.version = pass.Device, version
	}
	s.serial++
	s.leases.setLocal(l, from.Local)
	l.serial, l.counters, l.heard = s.serial, datagram.Counters{}, s.now
	l.seen, l.dialing, l.laden, l.proved, l.allowance = l.version, false, false, false, 0
	if proved {
		s.listens(l)
	}
	return l
}

// makeRoom removes what must go for a device's lease at a new address, and returns that lease's first version.
// A device's count goes on, since it may have missed a notice that the answer which it uses does not show.
func (s *Server) makeRoom(pass *datagram.Pass, from Addr) (datagram.Version, bool) {
	var quietest *lease
	members := 0
	for l := range s.leases.in(pass.Channel) {
		if l.device == pass.Device {
			// The move counts as news. Copies of a folder share a ticket, and neither is told what the other sends.
			version := datagram.Version{Box: l.version.Box + 1, Packets: l.version.Packets + 1}
			s.leases.remove(l)
			return version, true
		}
		if members++; quietest == nil || l.heard < quietest.heard {
			quietest = l
		}
	}
	if members >= wire.MaxSlots {
		s.end(quietest)
	} else if !s.hasRoomFor(from) {
		s.takeFromLargest()
	}
	random := s.random()
	return datagram.Version{Box: uint16(random), Packets: uint16(random >> 16)}, s.hasRoomFor(from)
}

// takeFromLargest ends a lease of the site that holds the most, if that is a quarter of a sample. A device without a lease
// dials, so among equals it is better to refuse the newcomer. Leases that are not proved count as one site's.
func (s *Server) takeFromLargest() {
	const sample = 32
	t, held := &s.leases, map[datagram.Network]int{}
	start, step := place(s.random()%uint64(t.used)), max(t.used/sample, 1)
	for i := range min(sample, t.used) {
		l := t.get((start+i*step)%t.used + 1)
		addr := t.addr(l).Remote.Addr()
		if l.serial == 0 || addr.IsLoopback() {
			continue
		}
		site := share.SiteOf(party{Addr: t.addr(l), proved: l.proved}.payer().Addr)
		if held[site]++; held[site] == sample/4 {
			s.end(l)
			return
		}
	}
}

// listens notes that the device has just shown that it receives at its lease's address.
func (s *Server) listens(l *lease) {
	l.proved, l.allowance, l.challenge = true, unheardBytes, uint16(s.random())
}

func (s *Server) up(from Addr, data []byte, r *Request) bool {
	var (
		l            = s.leases.at(from)
		up           datagram.Down
		opens, fresh bool
	)
	if s.live(l) {
		up, opens, fresh = l.counters.Open(s.keyOf(l), datagram.TypeUp, data)
	}
	switch {
	case !opens:
		return s.turnAway(from, datagram.AppendReset(s.buf[:0], data), &s.Counts.Reset)
	case !fresh:
		s.Counts.Repeated++
		return false
	case up.Kind == datagram.Ended:
		s.leases.remove(l)
		return false
	case s.overRate(party{from, l.channel, true}):
		return false
	}
	s.Counts.Asks++
	s.charge(party{from, l.channel, true}, len(data))
	if up.Version != (datagram.Version{}) { // or else it is as in the last
		l.seen = up.Version
	}
	// The first ask is a proof by itself, since the key has just gone to this address alone.
	if l.heard = s.now; !l.proved || up.Challenge == l.challenge {
		s.listens(l)
	}
	s.down(l, datagram.Down{Kind: datagram.Answer})
	if up.Packet != nil {
		*r = Request{Member: l.member(), Message: up.Packet, Payer: from.Remote.Addr(), Answered: true, from: from}
	}
	return up.Packet != nil
}

// down sends on a lease, if the limits allow. An Answer always goes: it is hardly larger than its ask.
func (s *Server) down(l *lease, d datagram.Down) {
	to, counters := party{s.leases.addr(l), l.channel, l.proved}, l.counters
	d.Version, d.Challenge = l.version, l.challenge
	data := counters.Seal(s.buf[:0], s.keyOf(l), datagram.TypeDown, &d)
	if d.Kind != datagram.Answer {
		if !s.live(l) || len(data) > int(l.allowance) || !l.proved && s.now-l.heard > creditLife || s.overRate(to) {
			return
		}
		l.allowance -= uint16(len(data))
	}
	l.counters = counters
	s.send(to, data)
}

func (s *Server) end(l *lease) {
	s.down(l, datagram.Down{Kind: datagram.Ended})
	s.leases.remove(l)
}

// Leases returns how many there are, counting those that have expired in the last minute.
func (s *Server) Leases() int { return s.leases.count }

// AppendMembers appends those who hold a lease on a channel.
func (s *Server) AppendMembers(members []Member, channel wire.Name) []Member {
	for l := range s.leases.in(channel) {
		members = append(members, l.member())
	}
	return members
}

// Page returns some of all those who hold a lease, or false if n is past the last page.
func (s *Server) Page(n int) (members []Member, ok bool) {
	if n >= len(s.leases.pages) {
		return nil, false
	}
	for i := range s.leases.pages[n] {
		if l := &s.leases.pages[n][i]; s.live(l) {
			members = append(members, l.member())
		}
	}
	return members, true
}

// Holds reports whether a member has a lease.
func (s *Server) Holds(m Member) bool { return s.leaseOf(m) != nil }

func (s *Server) leaseOf(m Member) *lease {
	for l := range s.leases.in(m.Channel) {
		if idOf(l.device) == m.ID && s.live(l) {
			return l
		}
	}
	return nil
}

// Tell gives a member's lease what it can carry of a message that a connection would get unasked:
// a Packet, a Changed or a Refusal. It ignores any other.
func (s *Server) Tell(now time.Time, to Member, m wire.Message) {
	s.setClock(now)
	l := s.leaseOf(to)
	if l == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Packet:
		s.forward(l, m)
	case *wire.Changed:
		l.version.Box++
		s.announce(l, repeat{kind: datagram.Notice, position: m.Position, box: l.version.Box}, 0)
	case *wire.Refusal:
		if m.Code == wire.RefusedStorage {
			s.Tell(now, to, &wire.Changed{})
		} else {
			s.end(l)
		}
	}
}

// forward sends a Packet on a lease, or else has the device dial. A single edit need not wait for a handshake,
// so the first that fits a datagram goes at once. A Dial follows if it may be lost, or if more come.
func (s *Server) forward(l *lease, m *wire.Packet) {
	l.version.Packets++
	switch {
	case len(m.Data) <= datagram.MaxToken:
		s.down(l, datagram.Down{Kind: datagram.Token, Packet: m})
	case l.dialing:
	case len(m.Data) <= datagram.MaxPacket && !l.laden && s.queue(l, repeat{kind: datagram.Dial}, 0):
		l.laden = true
		s.down(l, datagram.Down{Kind: datagram.Token, Packet: m})
	default:
		s.announce(l, repeat{kind: datagram.Dial}, 0)
	}
}

// announce sends a Notice or a Dial that has been sent so many times before, and queues its next copy.
func (s *Server) announce(l *lease, r repeat, times int) {
	s.down(l, datagram.Down{Kind: r.kind, Position: r.position})
	if s.queue(l, r, times) && r.kind == datagram.Dial {
		l.dialing = true
	}
}

// queue plans the copy that follows so many, and reports whether there was room.
func (s *Server) queue(l *lease, r repeat, times int) bool {
	if times >= len(repeatAfter) || len(s.repeats[times]) >= maxRepeats {
		return false
	}
	r.due, r.place, r.serial = s.now+repeatAfter[times], l.place, l.serial
	s.repeats[times] = append(s.repeats[times], r)
	return true
}

// Tick does what is due.
func (s *Server) Tick(now time.Time) {
	s.setClock(now)
	for i := range s.repeats {
		for q := &s.repeats[i]; len(*q) > 0 && (*q)[0].due <= s.now; *q = (*q)[1:] {
			s.repeat((*q)[0], i+1)
		}
	}
	if t := &s.leases; s.now >= s.sweepAt {
		s.sweepAt = s.now + sweepEvery
		part := t.used/sweepParts + 1
		if t.used <= pageSize { // a small table is not worth waking for each second
			s.sweepAt, part = s.now+sweepParts*sweepEvery, t.used
		}
		for range part {
			t.swept = t.swept%t.used + 1
			if l := t.get(t.swept); l.serial != 0 && !s.live(l) {
				t.remove(l)
			}
		}
	}
}

func (s *Server) repeat(r repeat, times int) {
	l := s.leases.get(r.place)
	if l.serial != r.serial {
		return
	}
	unseen := r.box == l.version.Box && l.seen.Box != r.box // a later notice has repeats of its own
	if r.kind == datagram.Dial {
		unseen, l.dialing, l.laden = l.seen.Packets != l.version.Packets, false, false
	}
	switch {
	case !unseen:
	case r.kind == datagram.Notice && times < len(repeatAfter) && s.config.Behind != nil && s.config.Behind():
		// What is missing is probably the ask, which has not been read, and each copy would draw another. So only the last goes.
		s.queue(l, r, times)
	default:
		s.announce(l, r, times)
	}
}

// Due returns when Tick has work next. Only Tell can make that earlier.
func (s *Server) Due() time.Time {
	due := s.sweepAt
	for _, q := range s.repeats {
		if len(q) > 0 {
			due = min(due, q[0].due)
		}
	}
	return s.started.Add(due)
}
