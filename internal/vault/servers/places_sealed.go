package servers

import (
	"cmp"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
)

// A sweep may find a slot whose head is for none of this folder's keys. It copies the slot as it is, which needs no key.
// The copy is a doubt until a peer says that it has read that writer, the paper key opens it, or the owner gives it up.

// Sealed is such a copy. Its head, and each range of its parts, is an entry of its own in Meta.
type Sealed struct {
	Box  wire.Name `cbor:"1,keyasint"`
	Mark wire.Mark `cbor:"2,keyasint"`
	// Writer is the link key that the head claims. Any past member can claim any.
	Writer format.PublicKey `cbor:"3,keyasint"`
	// Counter is that of its statement, by the same claim, or 0 while the writer is unknown. Place is for working it out then.
	Counter uint64       `cbor:"4,keyasint,omitempty"`
	Place   crypt.Secret `cbor:"7,keyasint,omitzero"`
	// Listed says that the mailbox has named the slot's parts.
	Listed bool         `cbor:"5,keyasint,omitempty"`
	Parts  []SealedPart `cbor:"6,keyasint,omitempty"`
}

// SealedPart is as the mailbox has listed it. Have is how much of it is stored.
type SealedPart struct {
	_          struct{} `cbor:",toarray"`
	ID         wire.PartID
	Size, Have int
}

const (
	// SealedRange is the unit in which parts are fetched and stored.
	SealedRange = 32 << 10
	// One slot's bound is the usual quota. The others bound what a thief can fill, since he can make up writers.
	maxSealedSlot, maxSealedBytes, maxSealedSlots, maxSealedParts = 16 << 20, 64 << 20, 128, 4 * wire.MaxParts
)

func (s *Sealed) key(part wire.PartID, offset int) []byte {
	key := slices.Concat([]byte("swept bytes"), s.Box[:8], s.Mark.Slot[:], s.Mark.Digest[:8], part[:])
	return binary.BigEndian.AppendUint32(key, uint32(offset))
}

// headKey has an offset at which no range begins.
func (s *Sealed) headKey() []byte { return s.key(wire.PartID{}, 1) }

// keys returns those of all its entries.
func (s *Sealed) keys() [][]byte {
	keys := [][]byte{s.headKey()}
	for _, p := range s.Parts {
		for offset := 0; offset < p.Have; offset += SealedRange {
			keys = append(keys, s.key(p.ID, offset))
		}
	}
	return keys
}

// isWithinBounds is false only for a copy that a forged backup or damage has made up.
func (s *Sealed) isWithinBounds() bool {
	if s == nil || len(s.Parts) > wire.MaxParts {
		return false
	}
	room := maxSealedSlot
	for _, p := range s.Parts {
		if p.Have < 0 || p.Have > p.Size || p.Size > room {
			return false
		}
		room -= p.Size
	}
	return true
}

// Next returns the part that is to be fetched, or nil.
func (s *Sealed) Next() *SealedPart {
	if i := slices.IndexFunc(s.Parts, func(p SealedPart) bool { return p.Have < p.Size }); i >= 0 {
		return &s.Parts[i]
	}
	return nil
}

// IsWhole reports whether nothing more is to be fetched.
func (s *Sealed) IsWhole() bool { return s.Listed && s.Next() == nil }

// CounterOffset is added to a device's counters in one box, so that they differ from server to server.
func CounterOffset(place crypt.Secret, box wire.Name, id format.DeviceID) uint64 {
	s := place.Derive("slot counter", box[:], id[:])
	return uint64(binary.BigEndian.Uint32(s[:]) >> 2)
}

// CopyOf returns the copy of a slot, and begins one if there is none. It returns nil if there are too many.
func (pl *Places) CopyOf(place crypt.Secret, box wire.Name, slot *wire.Slot, writer format.PublicKey, counter uint64) *Sealed {
	found := pl.found()
	if i := slices.IndexFunc(found.Copies, func(s *Sealed) bool { return s.Box == box && s.Mark == slot.Mark() }); i >= 0 {
		return found.Copies[i]
	}
	if len(found.Copies) >= maxSealedSlots {
		pl.NoteBound()
		return nil
	}
	s := &Sealed{Place: place, Box: box, Mark: slot.Mark(), Writer: writer, Counter: counter}
	found.Copies = append(found.Copies, s)
	pl.local.Tx.Put(kv.Meta, s.headKey(), slices.Clone(slot.Head))
	pl.saveFound()
	return s
}

// HasCopy is false once a copy is dropped.
func (pl *Places) HasCopy(s *Sealed) bool { return slices.Contains(pl.found().Copies, s) }

// NoteUnsealed has the sweep pass over the edits that the paper key has taken from the copies.
func (pl *Places) NoteUnsealed(taken *Abandoned) {
	if a := pl.sweep(); a != nil {
		a.Aside = append(a.Aside, taken.Aside...)
	}
}

// IsCopying reports whether a copy that is not whole may have what no other does.
func (pl *Places) IsCopying() bool {
	a := pl.sweep()
	return a != nil && !a.Enough && !a.Read
}

// HasRoomToCopy reports whether the disk can take another range.
func (pl *Places) HasRoomToCopy() bool { return pl.local.Room == nil || pl.local.Room() >= SealedRange }

// ListSealed takes the mailbox's list of a slot's parts. The small ones come first, since pages mostly are.
// A slot with no parts has no edits, so its copy is dropped.
func (pl *Places) ListSealed(s *Sealed, parts []wire.Extent) {
	if s.Listed || !pl.HasCopy(s) {
		return
	}
	room, count := maxSealedBytes, maxSealedParts
	for _, o := range pl.found().Copies {
		for _, p := range o.Parts {
			room, count = room-p.Size, count-1
		}
	}
	room, count = min(room, maxSealedSlot), min(count, wire.MaxParts)
	for _, p := range slices.SortedStableFunc(slices.Values(parts), func(a, b wire.Extent) int { return cmp.Compare(a.Size, b.Size) }) {
		if p.Size == 0 {
			continue
		}
		if int64(p.Size) > int64(room) || len(s.Parts) >= count {
			pl.NoteBound()
			break
		}
		room, s.Parts = room-int(p.Size), append(s.Parts, SealedPart{ID: p.Part, Size: int(p.Size)})
	}
	s.Listed = true
	pl.saveFound()
	pl.DropSealed(func(o *Sealed) bool { return o == s && o.Parts == nil })
}

// StoreSealed takes the next range of the next part. A range that is short ends the part, and the paper key then finds it cut.
func (pl *Places) StoreSealed(s *Sealed, id wire.PartID, offset int, data []byte) {
	p := s.Next()
	if !pl.HasCopy(s) || p == nil || p.ID != id || p.Have != offset {
		return
	}
	if data = data[:min(len(data), SealedRange, p.Size-p.Have)]; len(data) > 0 {
		pl.local.Tx.Put(kv.Meta, s.key(id, offset), slices.Clone(data))
	}
	if p.Have += len(data); len(data) < SealedRange {
		p.Size = p.Have
	}
	pl.saveFound()
}

// Sealed returns the copies.
func (pl *Places) Sealed() []*Sealed { return slices.Clone(pl.found().Copies) }

// SealedHead returns a copy's head.
func (pl *Places) SealedHead(s *Sealed) []byte { return pl.local.Tx.Optional(s.headKey()) }

// SealedPart returns what is stored of a part.
func (pl *Places) SealedPart(s *Sealed, id wire.PartID) (data []byte) {
	for _, p := range s.Parts {
		for offset := 0; p.ID == id && offset < p.Have; offset += SealedRange {
			data = append(data, pl.local.Tx.Optional(s.key(id, offset))...)
		}
	}
	return data
}

// SealedWriters counts the writers of the copies. A slot counts once it is known to have parts.
func (pl *Places) SealedWriters() int {
	writers := map[format.PublicKey]bool{}
	for _, s := range pl.found().Copies {
		if s.Listed && !pl.IsOfPeer(s) {
			writers[s.Writer] = true
		}
	}
	return len(writers)
}

// IsOfPeer reports whether a copy's writer has turned out to be paired. The copy is then no doubt, but it stays, since that device may be lost too.
func (pl *Places) IsOfPeer(s *Sealed) bool {
	return pl.trust.Roster().ByLinkKey(s.Writer, format.DeviceID{}).Paired()
}

// hasComeFromPeer reports whether such a writer has since sent all that it had then.
func (pl *Places) hasComeFromPeer(s *Sealed) bool {
	p := pl.peers.LinkedPeer(s.Writer)
	return p != nil && s.Counter != 0 && p.Stated.Counter >= s.Counter && pl.local.Graph.HoldsAll(p.Frontier)
}

// DropSealed erases some copies.
func (pl *Places) DropSealed(drops func(*Sealed) bool) {
	found := pl.found()
	if !slices.ContainsFunc(found.Copies, drops) {
		return
	}
	found.Copies = slices.DeleteFunc(found.Copies, func(s *Sealed) bool {
		if !drops(s) {
			return false
		}
		for _, key := range s.keys() {
			pl.local.Tx.Put(kv.Meta, key, nil)
		}
		return true
	})
	pl.saveFound()
}
