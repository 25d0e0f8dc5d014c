package udpserver

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
)

// recent is a map that keeps each entry for its life, or until limit others have been put, and at most twice that many.
type recent[K comparable, V any] struct {
	limit      int
	life       time.Duration
	young, old map[K]V
	since      time.Duration // when young was begun
}

func (r *recent[K, V]) get(k K) (V, bool) {
	v, ok := r.young[k]
	if !ok {
		v, ok = r.old[k]
	}
	return v, ok
}

func (r *recent[K, V]) put(now time.Duration, k K, v V) {
	if r.young == nil || len(r.young) >= r.limit || now-r.since > r.life {
		r.young, r.old, r.since = map[K]V{}, r.young, now
	}
	r.young[k] = v
}

// floor is the stamp of a device's latest request. Two bytes of that try's ID tell a
// duplicate, which is ignored, from another folder's use of the same ticket and stamp.
type floor uint64

func floorOf(p *datagram.Piece) floor {
	return floor(p.Stamp<<16) | floor(binary.BigEndian.Uint16(p.Try[:]))
}
func (f floor) stamp() uint64 { return uint64(f >> 16) }

// floors outlast leases, since a replayed request would take a device's lease.
type floors = recent[uint64, floor]

// Floors returns what a later Server needs to refuse replays of this one's requests.
func (s *Server) Floors() (saved []byte) {
	for _, floors := range []map[uint64]floor{s.floors.old, s.floors.young} {
		for device, f := range floors {
			saved = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(saved, device), uint64(f))
		}
	}
	return saved
}

// SetFloors takes what Floors has returned. Damage costs a device a handshake at worst.
func (s *Server) SetFloors(saved []byte) {
	for ; len(saved) >= 16; saved = saved[16:] {
		s.floors.put(s.now, binary.BigEndian.Uint64(saved), floor(binary.BigEndian.Uint64(saved[8:])))
	}
}

// crossWithin is longer than a first try's patience, and shorter than the wait until a third.
const crossWithin = 800 * time.Millisecond

// fingerprint is the same for the tries of one request, until any part of a reply has reached the device and changed its ticket.
func (s *Server) fingerprint(pass *datagram.Pass, whole []byte) uint32 {
	return uint32(maphash.Bytes(s.leases.seed, whole)^maphash.Bytes(s.leases.seed, pass.Secret[:])) | 1
}

// crosses reports whether a try only repeats one that is being served, or whose answer is on its way. A server that is behind
// answers later than devices repeat, and would otherwise serve most requests twice. A third try is served, in case that answer was lost.
func (s *Server) crosses(from Addr, fingerprint uint32) bool {
	l := s.leases.at(from)
	if l == nil || l.request != fingerprint || s.now-l.heard >= crossWithin || s.config.Behind == nil || !s.config.Behind() {
		return false
	}
	l.request = 0
	return true
}

const (
	// maxTries bounds the tries whose datagrams are being gathered, which hold up to 4 kB each.
	maxTries = 2048
	// tryLife is long enough for several tries that share a link of 16 kbit/s.
	tryLife = 10 * time.Second
)

type tries = recent[tryKey, *try]

type tryKey struct {
	device uint64
	id     datagram.TryID
}

// try is the datagrams of one try that have come so far.
type try struct {
	from   netip.AddrPort
	pieces [datagram.MaxRequestPieces]struct {
		data []byte
		size int
		at   time.Duration
	}
}

// gather returns a try's data once that is whole, and how many of its bytes came lately enough to earn credit.
func (s *Server) gather(key tryKey, from netip.AddrPort, p *datagram.Piece, size int) (whole []byte, received int, fresh bool) {
	t, known := s.tries.get(key)
	if !known && p.Count == 1 && p.Index == 0 {
		return bytes.Clone(p.Data), size, true
	} else if !known {
		t = &try{from: from}
		s.tries.put(s.now, key, t)
	}
	if t.pieces[p.Index].size != 0 || t.from != from {
		return nil, 0, false
	}
	if t.pieces[p.Index].size, t.pieces[p.Index].at = size, s.now; p.Index < p.Count {
		t.pieces[p.Index].data = bytes.Clone(p.Data)
	}
	var data [datagram.MaxRequestPieces][]byte
	for i, piece := range t.pieces {
		if data[i] = piece.data; i < p.Count && piece.data == nil {
			return nil, 0, true
		}
		if s.now-piece.at <= creditLife {
			received += piece.size
		}
	}
	delete(s.tries.young, key)
	return slices.Concat(data[:p.Count]...), received, true
}
