// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A bare or salvaged change is unproven: it comes from a snapshot that this vault does not use. It lacks the writes that
// were dead there, and comes without the ancestors that were. Those may still arrive as they were written, long after
// a checkpoint has forgotten what replaced them. So a snapshot keeps those tombstones, and the written form of a change
// takes the place of an unproven one. The records are then the same in whatever order all this comes.

// tombstones holds, for each change that has yet to arrive whole, the keys that have been replaced in it.
type tombstones map[codec.ChangeID][]tombstone

// tombstone stands for a key in a family. It is a hash, so that a purged record leaves no names.
type tombstone uint64

const tombstoneSize = codec.IDSize + 8

// awaitedPiece begins the piece of a snapshot that lists tombstones and lacks, in place of a version.
const awaitedPiece = 0

func tombstoneAt(c *Change, key string) tombstone {
	return tombstone(codec.Derive("keystead blow 1", append(binary.BigEndian.AppendUint32(nil, uint32(codec.FamilyOf(c.Header().Record))), key...)))
}

// on returns the writes of a change that have been replaced.
func (b tombstones) on(c *Change) (dead uint64) {
	struck := b[c.id]
	if struck == nil {
		return 0
	}
	if b.purges(c) {
		return c.Header().All()
	}
	for w := range c.Writes() {
		if slices.Contains(struck, tombstoneAt(c, w.Key)) {
			dead |= w.Bit()
		}
	}
	return dead
}

func (b tombstones) purges(c *Change) bool {
	return b[c.id] != nil && slices.Contains(b[c.id], tombstoneAt(c, codec.KeyPurge))
}

// tombstonesToKeep returns the tombstones that a snapshot of s must remember.
func (s *State) tombstonesToKeep() tombstones {
	kept := tombstones{}
	await := func(id codec.ChangeID) {
		_, gone := s.gone[id]
		if c := s.changes[id]; !gone && (c == nil || c.unknown != 0 || s.unnamed[c.src.Origin]) {
			kept[id] = slices.Clip(s.tombstones[id])
		}
	}
	for id, struck := range s.tombstones {
		if _, gone := s.gone[id]; gone && len(s.lacks) > 0 {
			kept[id] = slices.Clip(struck) // It may yet come, and lead a purge on to its parents.
		} else if !isPurgeMark(id) {
			await(id)
		}
	}
	for id, c := range s.changes {
		if c.unproven {
			await(id)
		}
		if c.standIn {
			await(*c.alias)
		}
		// What a purge names may be in a seal of version 1 that has not been read. Any parent may be in a hole.
		// A held change may come to pass on a tombstone long after its parent was given up.
		if c.unproven || s.hasHoles || s.upgraded && c.IsPurge() || len(s.lacks) > 0 && !c.Applied() {
			for parent := range c.Header().ParentIDs() {
				await(parent)
			}
		}
		if len(s.unnamed) > 0 && c.Applied() {
			for parent := range s.ParentsOf(c) {
				if s.unnamed[parent.src.Origin] {
					await(parent.id)
				}
			}
		}
	}
	if len(kept) == 0 {
		return kept
	}
	for _, c := range s.changes {
		strike := func(id codec.ChangeID) {
			if struck, awaited := kept[id]; awaited {
				kept[id] = c.appendTombstones(struck, s.changes[id])
			}
		}
		for id := range c.Header().ParentIDs() {
			strike(id)
		}
		for parent := range s.ParentsOf(c) {
			if strike(parent.id); parent.standIn {
				strike(*parent.alias)
			}
		}
	}
	return kept
}

// strikeAbsentParents keeps what a change replaces in the parents that have yet to come, before its own keys are forgotten.
func (s *State) strikeAbsentParents(c *Change) {
	for id := range c.Header().ParentIDs() {
		if s.changes[id] == nil {
			s.tombstones[id] = c.appendTombstones(s.tombstones[id], nil)
		}
	}
}

// appendTombstones appends those that a change leaves on a parent, which is nil if it is absent.
func (c *Change) appendTombstones(struck []tombstone, parent *Change) []tombstone {
	for w := range c.Writes() {
		if parent != nil && w.Content() && c.Guesses(parent) {
			if old, has := parent.Find(w.Key); has && !old.Dead() {
				continue
			}
		}
		if c.Applied() || w.Dead() {
			struck = append(struck, tombstoneAt(c, w.Key))
		}
	}
	return struck
}

// awaited returns the piece with a snapshot's tombstones and its lacks, if there are any.
func (s *State) awaited() []byte {
	b := s.withPurgeMarks(s.tombstonesToKeep())
	var items []byte
	byBytes := func(x, y codec.ChangeID) int { return bytes.Compare(x[:], y[:]) }
	for _, id := range slices.SortedFunc(maps.Keys(b), byBytes) {
		for _, key := range slices.Compact(slices.SortedFunc(slices.Values(b[id]), cmp.Compare)) {
			items = binary.BigEndian.AppendUint64(append(items, id[:]...), uint64(key))
		}
	}
	if items == nil && len(s.lacks) == 0 {
		return nil
	}
	return s.lacks.append(codec.AppendList([]byte{awaitedPiece}, items, tombstoneSize))
}

func (s *State) readAwaited(r *codec.Reader) error {
	if s.tombstones == nil {
		s.tombstones = tombstones{}
	}
	for item := range slices.Chunk(r.List(tombstoneSize), tombstoneSize) {
		id := codec.ChangeID(item)
		s.tombstones[id] = append(s.tombstones[id], tombstone(binary.BigEndian.Uint64(item[codec.IDSize:])))
	}
	if s.lacks == nil {
		s.lacks = lacks{}
	}
	if s.lacks.read(r); r.Bad {
		return errSnapshot
	}
	return nil
}

// Blanks has a bit for each write that a snapshot or a bare body has left out.
func (c *Change) Blanks() uint64 {
	blank, _ := codec.CheckChange(c.raw)
	return blank
}

// The bits of an entry's marks, in a snapshot.
const (
	markCopied = 1 << iota
	markUnproven
	markAlias
	markStandIn
	markAlso
	markMore
)

func (c *Change) appendMarks(b []byte) []byte {
	b = append(b, markCopied*codec.BoolByte(c.copied)|markUnproven*codec.BoolByte(c.unproven)|
		markAlias*codec.BoolByte(c.alias != nil)|markStandIn*codec.BoolByte(c.standIn)|markAlso*codec.BoolByte(len(c.also) > 0)|markMore*codec.BoolByte(len(c.also) > 1))
	if c.unproven {
		b = binary.AppendUvarint(b, c.unknown)
	}
	if c.alias != nil {
		b = append(b, c.alias[:]...)
	}
	if len(c.also) > 1 {
		b = binary.AppendUvarint(b, uint64(len(c.also)))
	}
	for _, src := range c.also {
		b = src.append(b)
	}
	return b
}

// readMarks reads what appendMarks wrote into c.
func readMarks(r *codec.Reader, c *Change) {
	marks := r.Byte()
	c.copied, c.unproven, c.standIn = marks&markCopied != 0, marks&markUnproven != 0, marks&markStandIn != 0
	if c.unproven {
		c.unknown = r.Uvarint()
	}
	if marks&markAlias != 0 {
		c.alias = new(codec.ChangeID(r.Take(codec.IDSize)))
	}
	others := int(codec.BoolByte(marks&markAlso != 0))
	if marks&markMore != 0 {
		if others = r.Count(codec.HashSize); others < 2 || marks&markAlso == 0 {
			r.Fail()
		}
	}
	for range others {
		src := new(readSource(r))
		if src.standing != HeldForNow || c.also != nil && c.also[len(c.also)-1].Compare(src) >= 0 {
			r.Fail()
		}
		c.also = append(c.also, src)
	}
	if marks >= markMore<<1 || c.standIn && (c.alias == nil || !c.unproven) {
		r.Fail()
	}
}

// noteKeptCopy keeps a copy's own tombstones from erasing the history of its original, should another base bring that first.
func (s *State) noteKeptCopy(c *Change) {
	if !c.unproven || !c.Applied() {
		return
	}
	if s.keptInCopies == nil {
		s.keptInCopies = map[codec.ChangeID]uint64{}
	}
	s.keptInCopies[c.id] |= c.Header().All() &^ c.Blanks()
}
