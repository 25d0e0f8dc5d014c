package liar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

func (l *Liar) junk(n int) []byte {
	b := make([]byte, 0, n+8)
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, l.random.Uint64())
	}
	return b[:n]
}

func (l *Liar) flip(data []byte) []byte {
	data = bytes.Clone(data)
	if len(data) > 0 {
		data[l.random.IntN(len(data))] ^= 1 << l.random.IntN(8)
	}
	return data
}

// tamperSlot alters the head, and half of the time makes the digest match it.
func (l *Liar) tamperSlot(s wire.Slot) wire.Slot {
	if len(s.Head) > 0 {
		if s.Head = l.flip(s.Head); l.random.IntN(2) == 0 {
			s.Digest = sha256.Sum256(s.Head)
		}
	}
	return s
}

// tamper returns m itself if it carries nothing to alter.
func (l *Liar) tamper(m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Packet:
		if len(m.Data) > 0 {
			return &wire.Packet{Peer: m.Peer, Data: l.flip(m.Data)}
		}
	case *wire.Changed:
		return l.forgeChange(m)
	case *wire.Range:
		if len(m.Data) > 0 {
			lied := *m
			lied.Data = l.flip(m.Data)
			return &lied
		}
	case *wire.CheckedIn:
		if slices.ContainsFunc(m.Slots, func(s wire.Slot) bool { return len(s.Head) > 0 }) {
			lied := *m
			lied.Slots = nil
			for _, s := range m.Slots {
				show(&lied, l.tamperSlot(s))
			}
			lied.Backlog = slices.Clone(m.Backlog)
			for i, b := range m.Backlog {
				lied.Backlog[i].Parts = nil
				for _, p := range b.Parts {
					lied.Backlog[i].Parts = append(lied.Backlog[i].Parts, wire.Part{ID: p.ID, Data: l.flip(p.Data)})
				}
			}
			lied.Receipt.Sign(l.config.Key)
			return &lied
		}
	}
	return m
}

// show puts s in a reply and its receipt, which must then be signed again.
func show(reply *wire.CheckedIn, s wire.Slot) {
	other := func(m wire.Mark) bool { return m.Slot == s.ID() }
	marks := append(slices.DeleteFunc(slices.Clone(reply.Receipt.Marks), other), s.Mark())
	slices.SortFunc(marks, func(a, b wire.Mark) int { return bytes.Compare(a.Slot[:], b.Slot[:]) })
	reply.Receipt.Marks = marks
	reply.Slots = append(slices.Clip(reply.Slots), s)
}

// forgeEnvelope keeps the start of a real envelope, so as to get past its header.
func (l *Liar) forgeEnvelope(model []byte) []byte {
	if len(model) < 32 {
		return l.junk(64 + l.random.IntN(1000))
	}
	data := l.junk(min(len(model), 4096))
	copy(data, model[:l.random.IntN(len(data)-16)])
	return data
}

// forgeSlot invents a deposit: by a stranger and well signed, or in the name of
// a real device, ahead of its counter.
func (l *Liar) forgeSlot(box wire.Name, model *wire.Slot) wire.Slot {
	head := l.forgeEnvelope(model.Head)
	if model.Key == (wire.Key{}) || l.random.IntN(2) == 0 {
		return wire.NewSlot(ed25519.NewKeyFromSeed(l.junk(ed25519.SeedSize)), box, 1+l.random.Uint64N(1000), head)
	}
	return wire.Slot{Key: model.Key, Counter: model.Counter + 1 + l.random.Uint64N(1000), Digest: sha256.Sum256(head), Sig: model.Sig, Head: head}
}

// forgeChange announces a deposit that nobody has made.
func (l *Liar) forgeChange(model *wire.Changed) *wire.Changed {
	return &wire.Changed{Position: wire.Position{Slot: model.Slot, Counter: model.Counter + 1 + l.random.Uint64N(1000)}}
}

// forge invents a message like model, which may be nil.
func (l *Liar) forge(ch *channel, model wire.Message) wire.Message {
	switch m := model.(type) {
	case *wire.Changed:
		return l.forgeChange(m)
	case *wire.Packet:
		return &wire.Packet{Peer: m.Peer, Data: l.forgeEnvelope(m.Data)}
	}
	if l.config.Role == wire.Mailbox && l.random.IntN(2) == 0 {
		return l.forgeChange(&wire.Changed{Position: wire.Position{Slot: wire.SlotID(l.junk(8))}})
	}
	return &wire.Packet{Peer: 1 + l.random.Uint32N(uint32(len(ch.conns)+1)), Data: l.forgeEnvelope(nil)}
}

// forgeReply adds an invented deposit to a reply, and vouches for it.
func (l *Liar) forgeReply(reply *wire.CheckedIn) *wire.CheckedIn {
	if len(reply.Receipt.Marks) == wire.MaxSlots {
		return reply
	}
	lied, model := *reply, &wire.Slot{}
	if len(reply.Slots) > 0 {
		model = &reply.Slots[l.random.IntN(len(reply.Slots))]
	}
	forged := l.forgeSlot(reply.Receipt.Box, model)
	lied.Slots = slices.DeleteFunc(slices.Clone(reply.Slots), func(s wire.Slot) bool { return s.Key == forged.Key })
	show(&lied, forged)
	lied.Receipt.Sign(l.config.Key)
	return &lied
}
