package booth

import (
	"hash/maphash"
	"iter"
	"math"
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
	local         uint16 // in leases.locals
	challenge     uint16
	allowance     uint16 // bytes that may be sent unasked
	proved        bool
	dialing       bool // a Dial is being repeated
	laden         bool // it has just been sent a Packet that is more than a token
	tagged        bool // it has an entry in leases.tags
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
	count       int
	chains      [2]map[uint32]place
	seed        maphash.Seed
	swept       place
	tags        map[place]datagram.Tag // apart, since most leases have none
	locals      []netip.Addr           // the server's own addresses
	localPlaces map[netip.Addr]uint16
}

func newLeases() leases {
	return leases{chains: [2]map[uint32]place{{}, {}}, seed: maphash.MakeSeed(), tags: map[place]datagram.Tag{}, locals: []netip.Addr{{}}, localPlaces: map[netip.Addr]uint16{{}: 0}}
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

func (t *leases) tag(l *lease) (tag datagram.Tag) {
	if l.tagged {
		tag = t.tags[l.place]
	}
	return tag
}

func (t *leases) hashChannel(c *wire.Name) uint32 { return uint32(maphash.Bytes(t.seed, c[:])) }

func (t *leases) hashes(l *lease) [2]uint32 {
	return [2]uint32{byRemote: t.hashRemote(l.remote, t.tag(l)), byChannel: t.hashChannel(&l.channel)}
}

// at returns the lease at an address, port and tag, or nil.
func (t *leases) at(from Addr) *lease {
	e := endpointOf(from.Remote)
	l := t.get(t.chains[byRemote][t.hashRemote(e, from.Tag)])
	for l != nil && (l.remote != e || t.tag(l) != from.Tag) {
		l = t.get(l.next[byRemote])
	}
	return l
}

// in yields the leases of a channel, which must not change meanwhile.
func (t *leases) in(channel wire.Name) iter.Seq[*lease] {
	return func(yield func(*lease) bool) {
		l := t.get(t.chains[byChannel][t.hashChannel(&channel)])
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
		t.used++
		p = t.used
	}
	l := t.get(p)
	if *l = (lease{channel: channel, remote: endpointOf(from.Remote), place: p, tagged: tagged(from)}); l.tagged {
		t.tags[p] = from.Tag
	}
	for i, hash := range t.hashes(l) {
		l.next[i], t.chains[i][hash] = t.chains[i][hash], p
	}
	t.count++
	return l
}

func (t *leases) remove(l *lease) {
	for i, hash := range t.hashes(l) {
		switch before := t.get(t.chains[i][hash]); {
		case before != l:
			for before.next[i] != l.place {
				before = t.get(before.next[i])
			}
			before.next[i] = l.next[i]
		case l.next[i] != 0:
			t.chains[i][hash] = l.next[i]
		default:
			delete(t.chains[i], hash)
		}
	}
	delete(t.tags, l.place)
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
	return Addr{Remote: netip.AddrPortFrom(netip.AddrFrom16(l.remote.addr).Unmap(), l.remote.port), Local: t.locals[l.local], Tag: t.tag(l)}
}
