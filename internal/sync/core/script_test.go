package core_test

import (
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// script turns a fuzzer's bytes into choices. Random bytes would never pass a
// signature or name a stored hash, so they choose among things that do.
type script struct {
	rest    []byte
	rig     *rig
	devices []format.DeviceID
	refs    []format.Ref
	puppet  *crypt.Device
}

func (s *script) number(below int) int {
	if len(s.rest) == 0 {
		return 0
	}
	n := int(s.rest[0])
	s.rest = s.rest[1:]
	return n % below
}

func (s *script) sometimes() bool { return s.number(4) == 3 }

func (s *script) bytes() []byte {
	n := s.number(48)
	b := s.rest[:min(n, len(s.rest))]
	s.rest = s.rest[len(b):]
	return b
}

func pick[T any](s *script, items ...T) T { return items[s.number(len(items))] }

func some[T any](s *script, item func() T) (items []T) {
	for range s.number(4) {
		items = append(items, item())
	}
	return items
}

// damage now and then replaces a few bytes.
func (s *script) damage(data []byte) []byte {
	if s.number(8) != 7 {
		return data
	}
	at := (s.number(256)<<8 | s.number(256)) % (len(data) + 1)
	end := min(at+s.number(8), len(data))
	return slices.Concat(data[:at], s.bytes(), data[end:])
}

func (s *script) count() uint64 {
	return pick(s, 1, 0, 2, 3, 5, 8, 13, 1000, 1<<32, format.MaxCount-1, format.MaxCount, uint64(1<<64-1))
}

func (s *script) device() format.DeviceID { return pick(s, s.devices...) }

func (s *script) ref() format.Ref {
	if s.sometimes() {
		return format.Ref{Author: s.device(), Seq: s.count(), Hash: format.Hash{byte(s.number(2))}}
	}
	return s.refs[len(s.refs)-1-s.number(len(s.refs))]
}

func (s *script) hash() format.Hash { return s.ref().Hash }

func (s *script) chunk() []byte { return []byte{byte(s.number(3))} }

func (s *script) chunkHash() format.Hash { return sha256.Sum256(s.chunk()) }

func (s *script) cut() format.Cut {
	cut := format.Cut{Device: s.device(), Acts: some(s, s.hash)}
	cut.Tips = slices.DeleteFunc(some(s, s.ref), func(t format.Ref) bool { return t.Author != cut.Device })
	return cut
}

func (s *script) receipt(path wire.Path) wire.Receipt {
	r := wire.Receipt{Box: path.Channel, Incarnation: wire.Incarnation{byte(1 + s.number(2))}, Follows: wire.Incarnation{byte(s.number(3))}}
	for i := range s.number(3) {
		r.Marks = append(r.Marks, wire.Mark{Slot: wire.SlotID{byte(i)}, Counter: s.count()})
	}
	r.Sign(s.rig.servers[path.Server.Key])
	return r
}

func (s *script) revision(t *thief, victim *member) format.Signed {
	h := format.Header{Kind: format.Kind(s.number(12)), Time: int64(s.count()), Op: &format.Op{Generation: s.count(), After: some(s, s.hash)}}
	var body []byte
	switch op := h.Op; h.Kind {
	case format.Genesis:
		op.Device, op.Paper, h.Parents = t.keys.Identity, s.puppet.Identity, []format.Ref{}
	case format.Admit:
		op.Device, op.Consent = s.puppet.Identity, s.puppet.Consent(t.Replica.Vault().Hint(), format.Hash{})
	case format.Approve:
		op.Target = new(s.device())
	case format.Remove:
		op.Cuts, body = some(s, s.cut), make([]byte, 32)
	case format.Keep:
		op.Cuts = some(s, s.cut)
	case format.Keys:
		op.Grants = []format.Grant{{To: s.device(), IDs: []format.KeyID{{1}}, Sealed: s.bytes()}}
	case format.Servers:
		body = s.damage(s.rig.list.Marshal())
	case format.Evidence:
		server := pick(s, s.rig.list.Mailboxes...)
		op.Fault = &format.Fault{Server: server.Key, Receipts: some(s, func() format.Receipt {
			return format.Receipt{Receipt: s.receipt(wire.Path{Server: server})}
		})}
	case format.Checkpoint:
		h.Chunks, op.Snapshot, op.Applied = some(s, s.chunkHash), 1, some(s, s.ref)
		op.Trails = some(s, func() format.Trail {
			return format.Trail{Author: s.device(), From: s.count(), Steps: some(s, func() format.Step { return s.ref().Step() })}
		})
	default:
		h.Op, h.Chunks, body = nil, some(s, s.chunkHash), s.bytes()
	}
	switch s.number(4) {
	case 1:
		h.Parents = victim.Replica.Graph().Frontier()
	case 2:
		h.Parents = some(s, s.ref)
		slices.SortFunc(h.Parents, format.Ref.Compare)
		h.Parents = slices.Compact(h.Parents)
	}
	signed := t.sign(h, body)
	s.refs = append(s.refs, t.tips[0])
	if header := s.damage(signed.Header); !slices.Equal(header, signed.Header) {
		signed.Header = header
		if r, err := format.ParseRevision(t.Replica.Vault(), signed); err == nil {
			signed.Sig = t.keys.Author.Sign(r.Hash)
		}
	}
	return signed
}

func (s *script) statement(t *thief) []byte {
	st := format.Statement{
		Device: t.Replica.ID(), Counter: 1<<20 - uint64(len(s.rest)), Time: int64(s.count()), Restored: s.sometimes(),
		Beacon: uint32(s.count()), Reach: uint8(s.number(256)), Acts: uint32(s.count()),
		Bases: some(s, func() format.Digest { return s.hash().Short() }),
	}
	for _, tip := range some(s, s.ref) {
		row := format.Row{Device: tip.Author, Tips: []format.Tip{{Seq: tip.Seq, Hash: tip.Hash}}, Gap: s.count(), Echo: s.count(), Diverged: s.count()}
		st.Rows = append(st.Rows, row)
	}
	slices.SortFunc(st.Rows, func(a, b format.Row) int { return a.Device.Compare(b.Device) })
	st.Rows = slices.CompactFunc(st.Rows, func(a, b format.Row) bool { return a.Device == b.Device })
	return format.NewStatement(t.Replica.Vault(), st, t.keys.Link.Sign).Raw
}

// envelope returns a letter that t has validly signed and sealed.
func (s *script) envelope(t *thief, victim *member, box wire.Path) []byte {
	revision := func() format.Signed { return s.revision(t, victim) }
	l := &format.Letter{Purpose: format.Purpose(s.number(8)), Serial: s.count(), Revisions: some(s, revision)}
	if s.sometimes() {
		l.Acts = some(s, revision)
	}
	if !s.sometimes() {
		l.Statement = s.statement(t)
	}
	if s.sometimes() {
		l.Chunks, l.Want, l.Marks, l.Gossip = some(s, s.chunk), some(s, s.chunkHash), some(s, s.ref), some(s, s.bytes)
	}
	if s.sometimes() {
		l.Receipts = some(s, func() format.Receipt { return format.Receipt{Receipt: s.receipt(box)} })
		l.Offer = some(s, func() format.Item {
			return format.Item{ID: s.chunkHash(), Kind: format.ItemKind(s.number(4)), Size: uint32(s.count()), Last: some(s, s.count)}
		})
	}
	if s.sometimes() {
		l.Range = &format.Range{ID: s.chunkHash(), Offset: uint32(s.count()), Length: uint32(s.count()), Counter: s.count()}
		l.Piece = &format.Piece{ID: s.chunkHash(), Offset: uint32(s.count()), Data: s.chunk()}
	}
	if s.sometimes() {
		l.Held, l.Full, l.Copied = some(s, func() format.Digest { return s.hash().Short() }), s.sometimes(), s.sometimes()
	}
	return t.post.Seal(rand.Reader, []format.PublicKey{victim.keys.Identity.LinkDH}, s.damage(format.Encode(l)))
}
