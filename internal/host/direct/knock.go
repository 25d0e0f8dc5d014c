package direct

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/direct/reflector"
	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/transport"
)

const (
	// knockV1 starts a knock. Its top two bits are clear, which tells it from QUIC.
	knockV1   = 0x31
	knockSize = 19
	// Knocks repeat after firstGap, then twice as long each time, up to searchEvery.
	firstGap = 100 * time.Millisecond
	// callTime is long enough for the other end to have begun knocking too.
	callTime = 4 * time.Second
	barTime  = 5 * time.Second
	// maxExpected bounds the addresses from which a QUIC handshake is taken.
	maxExpected = 256
)

var errNoAnswer = errors.New("no device of this vault answers there")

// knock asks whether a path works in both directions, or answers that it does.
// It carries no time, since devices' clocks may be decades apart.
type knock struct {
	answer   bool
	from, to nodeID // to is zero when knocking at a configured address
	peer     uint16 // which configured address, from 1; an answer echoes it
}

func (k knock) encode() []byte {
	b := make([]byte, 1, knockSize)
	if k.answer {
		b[0] = 1
	}
	return binary.BigEndian.AppendUint16(append(append(b, k.from[:]...), k.to[:]...), k.peer)
}

func decodeKnock(b []byte) (knock, bool) {
	if len(b) != knockSize || b[0] > 1 {
		return knock{}, false
	}
	return knock{b[0] == 1, nodeID(b[1:9]), nodeID(b[9:17]), binary.BigEndian.Uint16(b[17:])}, true
}

func (e *Endpoint) knock(addr netip.AddrPort, key *key, k knock) {
	k.from = e.id
	e.write(key.seal([]byte{knockV1}, forKnock, k.encode()), addr)
}

func (e *Endpoint) knockAt(node nodeID, key *key, addrs []netip.AddrPort) {
	for _, addr := range addrs {
		e.knock(addr, key, knock{to: node})
	}
}

// write ignores errors: most candidate addresses are unreachable.
func (e *Endpoint) write(packet []byte, addr netip.AddrPort) {
	if s := e.socket.Load(); s != nil {
		_, _ = s.WriteTo(packet, net.UDPAddrFromAddrPort(addr))
	}
}

// readPackets handles all that reaches the socket and is not QUIC.
func (e *Endpoint) readPackets(s *socket) error {
	b := make([]byte, 128)
	for {
		n, from, err := s.ReadNonQUICPacket(s.ctx, b)
		if err != nil {
			return err
		}
		if id, observed, ok := reflector.ParseAnswer(b[:n]); ok {
			e.mirror.answered(id, observed)
		} else if n > 0 && b[0] == knockV1 {
			plain, key := unseal(e.currentKeys(), forKnock, b[1:n])
			if k, ok := decodeKnock(plain); ok && e.knocks.allow(time.Now(), addrPort(from), 1) {
				for _, reply := range e.knocked(addrPort(from), key, k) {
					e.knock(addrPort(from), key, reply)
				}
			}
		}
	}
}

// knocked returns the replies to a knock. An answer gets none, and only the
// dialling end knocks back, so an exchange always ends.
func (e *Endpoint) knocked(addr netip.AddrPort, key *key, k knock) []knock {
	e.mu.Lock()
	defer e.mu.Unlock()
	if k.to != e.id && (k.answer || k.to != nodeID{}) || e.barred[k.from] {
		return nil
	}
	if (k.answer || k.from == e.id) && k.peer > 0 && int(k.peer) <= len(e.peers) {
		e.peers[k.peer-1].node = k.from
	}
	l, dials := e.links[k.from], e.id.dials(k.from)
	switch {
	case k.from == e.id: // a list of peers that all devices share
		return nil
	case k.answer:
		if dials && l == nil && !e.dialling[k.from] && len(e.dialling) < maxNodes {
			e.dialling[k.from] = true
			e.wg.Go(func() { e.dial(k.from, addr, key) })
		}
		return nil
	}
	replies := []knock{{answer: true, to: k.from, peer: k.peer}}
	switch {
	case !dials:
		if len(e.expected) >= maxExpected {
			clear(e.expected)
		}
		e.expected[addr] = true
	case l != nil: // the other end may have given up on it
		l.probe()
	case !e.dialling[k.from]:
		replies = append(replies, knock{to: k.from})
	}
	return replies
}

// call is a spell of knocking for one endpoint.
type call struct {
	addrs   []netip.AddrPort
	started time.Time
	cancel  context.CancelFunc
}

// call knocks at addrs until node is linked or callTime is up, and reports
// whether that is anything new. It needs e.mu.
func (e *Endpoint) call(node nodeID, key *key, addrs []netip.AddrPort) bool {
	c := &call{addrs: slices.Clone(addrs), started: time.Now()}
	if old := e.calls[node]; old != nil {
		known := !slices.ContainsFunc(addrs, func(a netip.AddrPort) bool { return !slices.Contains(old.addrs, a) })
		if known && time.Since(old.started) < callTime/2 { // its knocks are still close together
			return false
		}
		old.cancel()
		c.addrs = distinct(append(c.addrs, old.addrs...))
	} else if len(e.calls) >= maxNodes {
		return false
	}
	if e.ctx.Err() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(e.ctx, callTime)
	c.cancel, e.calls[node] = cancel, c
	e.wg.Go(func() {
		defer cancel()
		for gap, more := firstGap, true; more; gap *= 2 {
			e.mu.Lock()
			wanted := e.holds(key) && !e.linked(node)
			e.mu.Unlock()
			if wanted {
				e.knockAt(node, key, c.addrs)
			}
			more = sleep.For(ctx, gap) == nil
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.calls[node] == c {
			delete(e.calls, node)
		}
	})
	return true
}

// distinct keeps the first maxCandidates different addresses.
func distinct(addrs []netip.AddrPort) (out []netip.AddrPort) {
	for _, a := range addrs {
		if len(out) < maxCandidates && !slices.Contains(out, a) {
			out = append(out, a)
		}
	}
	return out
}

// peer is a configured address.
type peer struct {
	addr    string
	changed chan struct{}

	// Guarded by Endpoint.mu.
	node nodeID // who last answered there
	err  error
}

// seek knocks at a configured address whenever it has no link.
func (e *Endpoint) seek(ctx context.Context, index int) {
	p := e.peers[index]
	for gap := firstGap; ; gap = min(2*gap, searchEvery) {
		e.mu.Lock()
		keys, linked := e.keys, e.linked(p.node)
		e.mu.Unlock()
		var retry <-chan time.Time
		if !linked {
			addrs, err := transport.LookUp(ctx, p.addr)
			for _, addr := range addrs {
				for _, key := range keys {
					e.knock(addr, key, knock{peer: uint16(index + 1)})
				}
			}
			if err == nil && gap > firstGap {
				err = errNoAnswer
			}
			e.mu.Lock()
			p.err = err
			e.mu.Unlock()
			retry = time.After(gap)
		}
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-p.changed:
			gap = firstGap / 2
		}
	}
}

// Unlinked reports whether a configured address has no link that Config.Handle knows of, and whether
// a device has answered at such an address.
func (e *Endpoint) Unlinked() (some, answered bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range e.peers {
		if l := e.links[p.node]; e.err == nil && p.node != e.id && (l == nil || !l.handled.Load()) {
			some, answered = true, answered || p.node != nodeID{}
		}
	}
	return some, answered
}
