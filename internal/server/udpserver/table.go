package udpserver

import (
	"hash/maphash"
	"iter"
	"math"
	"math/bits"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// lease is all that a server holds for a device that is online. It has no pointers, so the collector skips it.
type lease struct {
	channel wire.Name
	device  uint64
	serial  uint64 // 0 while the place is free
	heard   time.Duration
	place   place
	next    [2]place // in its two chains; the first also links free places

	counters      datagram.Counters
	version, seen datagram.Version
	remote        endpoint
	tag           datagram.Tag
	local         uint16 // in leases.locals
	challenge     uint16
	allowance     uint16 // bytes that may be sent unasked
	proved        bool
	dialing       bool   // a Dial is being repeated
	laden         bool   // it has just been sent a Packet that is more than a token
	request       uint32 // the fingerprint of the request that brought it, or 0: see crosses
}

func (l *lease) member() Member { return Member{l.channel, idOf(l.device)} }

type endpoint struct {
	addr [16]byte
	port uint16
}

func endpointOf(a netip.AddrPort) endpoint { return endpoint{a.Addr().As16(), a.Port()} }

// place is where a lease is in the table, counted from 1.
type place uint32

// Each lease is in two chains: of those whose remote has the same hash, and of those whose channel has.
const byRemote, byChannel = 0, 1

const pageSize = 256

// leases is a table that grows a page at a time, and never moves a lease.
type leases struct {
	pages       []*[pageSize]lease
	used, free  place
	count, tags int        // the latter of those that have one
	heads       [][2]place // of the chains. Each place that is used for the first time adds a pair
	seed        maphash.Seed
	swept       place
	locals      []netip.Addr // the server's own addresses
	localPlaces map[netip.Addr]uint16
}

func newLeases() leases {
	return leases{heads: make([][2]place, 1), seed: maphash.MakeSeed(), locals: []netip.Addr{{}}, localPlaces: map[netip.Addr]uint16{{}: 0}}
}

func (t *leases) get(p place) *lease {
	if p == 0 {
		return nil
	}
	return &t.pages[(p-1)/pageSize][(p-1)%pageSize]
}

func (t *leases) hashRemote(e endpoint, tag datagram.Tag) uint32 {
	type flow struct {
		endpoint
		tag datagram.Tag
	}
	return uint32(maphash.Comparable(t.seed, flow{e, tag}))
}

func (t *leases) hashChannel(c *wire.Name) uint32 { return uint32(maphash.Bytes(t.seed, c[:])) }

func (t *leases) hash(l *lease, chain int) uint32 {
	if chain == byRemote {
		return t.hashRemote(l.remote, l.tag)
	}
	return t.hashChannel(&l.channel)
}

// head returns the start of a hash's chain. This is linear hashing, which grows without a pause. A map would miss the processor's cache twice more for each datagram.
func (t *leases) head(chain int, hash uint32) *place {
	mask := uint32(1)<<bits.Len(uint(len(t.heads))) - 1
	if int(hash&mask) >= len(t.heads) {
		mask >>= 1
	}
	return &t.heads[hash&mask][chain]
}

// addHead divides one pair of chains, and keeps their order.
func (t *leases) addHead() {
	n := len(t.heads)
	from := n - 1<<(bits.Len(uint(n))-1)
	t.heads = append(t.heads, [2]place{})
	for chain := range t.heads[n] {
		for link, end := &t.heads[from][chain], &t.heads[n][chain]; *link != 0; {
			if l := t.get(*link); t.head(chain, t.hash(l, chain)) == &t.heads[from][chain] {
				link = &l.next[chain]
			} else {
				*link, *end, l.next[chain], end = l.next[chain], l.place, 0, &l.next[chain]
			}
		}
	}
}

// at returns the lease at an address, port and tag, or nil.
func (t *leases) at(from Addr) *lease {
	e := endpointOf(from.Remote)
	l := t.get(*t.head(byRemote, t.hashRemote(e, from.Tag)))
	for l != nil && (l.remote != e || l.tag != from.Tag) {
		l = t.get(l.next[byRemote])
	}
	return l
}

// in yields the leases of a channel, which must not change meanwhile.
func (t *leases) in(channel wire.Name) iter.Seq[*lease] {
	return func(yield func(*lease) bool) {
		l := t.get(*t.head(byChannel, t.hashChannel(&channel)))
		for l != nil && (l.channel != channel || yield(l)) {
			l = t.get(l.next[byChannel])
		}
	}
}

func (t *leases) add(channel wire.Name, from Addr) *lease {
	p := t.free
	if p != 0 {
		t.free = t.get(p).next[0]
	} else {
		if t.used%pageSize == 0 {
			t.pages = append(t.pages, new([pageSize]lease))
		}
		t.addHead()
		t.used++
		p = t.used
	}
	l := t.get(p)
	if *l = (lease{channel: channel, remote: endpointOf(from.Remote), place: p, tag: from.Tag}); tagged(from) {
		t.tags++
	}
	for chain := range l.next {
		head := t.head(chain, t.hash(l, chain))
		l.next[chain], *head = *head, p
	}
	t.count++
	return l
}

func (t *leases) remove(l *lease) {
	for chain, next := range l.next {
		link := t.head(chain, t.hash(l, chain))
		for *link != l.place {
			link = &t.get(*link).next[chain]
		}
		*link = next
	}
	if l.tag != (datagram.Tag{}) {
		t.tags--
	}
	*l, t.free = lease{next: [2]place{t.free}}, l.place
	t.count--
}

// setLocal leaves the source to the system once the server has been asked at more addresses than fit.
func (t *leases) setLocal(l *lease, addr netip.Addr) {
	i, known := t.localPlaces[addr]
	if !known && len(t.locals) <= math.MaxUint16 {
		i = uint16(len(t.locals))
		t.locals, t.localPlaces[addr] = append(t.locals, addr), i
	}
	l.local = i
}

func (t *leases) addr(l *lease) Addr {
	return Addr{Remote: netip.AddrPortFrom(netip.AddrFrom16(l.remote.addr).Unmap(), l.remote.port), Local: t.locals[l.local], Tag: l.tag}
}
