package records

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Packing makes a snapshot of a State that goes on changing. After a change, only the work for its record is done again.
type Packing struct {
	walk
	oldValues func(first *Merged, kept map[*Change]uint64)

	// What Step has taken from the State. Nothing in it changes with that.
	taken   []*packedFamily
	clock   uint64
	gone    []codec.ChangeID
	awaited []byte

	families []*packedFamily   // in order
	encoded  map[*entry]*Piece // by their first entries
}

// packedFamily is one family's share of a Packed.
type packedFamily struct {
	family               codec.Family
	entries              []*entry // in order of record
	gone                 []codec.ChangeID
	attachments, present []format.Hash
	forgotten, purges    []*Change
}

// Packed is a snapshot, and what its checkpoint says of it.
type Packed struct {
	// Pieces stay the same, as pointers too, for as long as their records do.
	Pieces []*Piece
	// Attachments are the chunks that it refers to, and Present is those of values which apply and have not been replaced.
	Attachments, Present []format.Hash
	Forgotten
}

// Forgotten is what a snapshot leaves out, and a device remembers in case that snapshot has to be given up.
type Forgotten struct {
	// Purges are those that apply, of the edits that the records were merged from.
	Purges []PurgeMade
	// Lines has, oldest first, the ID of each other change, followed by its parents' IDs. So it says nothing of any record.
	Lines [][]byte
}

// BeginPacking returns a Packing that has done nothing yet.
func (s *State) BeginPacking() *Packing { return &Packing{walk: walk{s: s}, oldValues: s.addOldValues} }

// Forgotten returns what a snapshot of s leaves out.
func (s *State) Forgotten() Forgotten {
	p := s.BeginPacking()
	p.catchUp()
	p.sortIn()
	return p.forgotten()
}

// Step reads a few records, and reports whether the Packing has all of them as they now are.
func (p *Packing) Step() (done bool) {
	if done = p.step(p.take); done {
		p.clock, p.gone, p.awaited = p.s.clock, slices.Collect(maps.Keys(p.s.gone)), p.s.awaited()
	}
	return done
}

// Finish returns the snapshot of the records as they now are.
func (p *Packing) Finish() Packed {
	p.catchUp()
	return p.Encode()
}

func (p *Packing) catchUp() {
	for done := false; !done; {
		done = p.Step()
	}
}

func (p *Packing) take(f codec.Family, first *Merged) {
	s, part, kept := p.s, &packedFamily{family: f}, map[*Change]uint64{}
	p.oldValues(first, kept)
	for m := range s.Members(first) {
		for c := range m.All() {
			if !c.spent || kept[c] != 0 || c.unknown != 0 {
				part.entries = append(part.entries, newEntry(c, m.id, kept[c]))
			} else if c.copied || c.unproven {
				part.gone = append(part.gone, c.id)
			}
			part.attachments = c.appendAttachments(part.attachments, kept[c], s.keepsAttachment)
			part.present = c.appendAttachments(part.present, 0, isApplied)
			switch purge := c.IsPurge(); {
			case purge && c.Applied():
				part.purges = append(part.purges, new(*c))
			case !purge && c.spent && kept[c] == 0 && len(c.Header().Parents) > 0:
				part.forgotten = append(part.forgotten, new(*c))
			}
		}
	}
	slices.SortFunc(part.entries, func(a, b *entry) int { return cmp.Compare(a.record, b.record) })
	p.taken = append(p.taken, part)
}

// sortIn moves what has been taken into families, in place of any earlier share.
func (p *Packing) sortIn() {
	byFamily := func(a, b *packedFamily) int { return cmp.Compare(a.family, b.family) }
	slices.Reverse(p.taken)
	slices.SortStableFunc(p.taken, byFamily)
	merged, old := make([]*packedFamily, 0, len(p.families)+len(p.taken)), p.families
	for _, part := range slices.CompactFunc(p.taken, func(a, b *packedFamily) bool { return a.family == b.family }) {
		i, replaces := slices.BinarySearchFunc(old, part, byFamily)
		if merged, old = append(append(merged, old[:i]...), part), old[i:]; replaces {
			old = old[1:]
		}
	}
	merged = append(merged, old...)
	p.families, p.taken = merged, nil
}

// Encode returns the snapshot as of the last Step, which must have been done. It reads nothing of the State, which may change meanwhile.
func (p *Packing) Encode() (out Packed) {
	p.sortIn()
	gone, entries := slices.Clone(p.gone), make([]*entry, 0, len(p.families))
	for _, part := range p.families {
		gone, entries = append(gone, part.gone...), append(entries, part.entries...)
		out.Attachments, out.Present = append(out.Attachments, part.attachments...), append(out.Present, part.present...)
	}
	slices.SortFunc(gone, func(a, b codec.ChangeID) int { return bytes.Compare(a[:], b[:]) })
	out.Attachments, out.Present, out.Forgotten = onceEach(out.Attachments), onceEach(out.Present), p.forgotten()
	var stubs, rest []*entry
	for _, e := range entries {
		if e.record == StubsRecord {
			stubs = append(stubs, e)
		} else {
			rest = append(rest, e)
		}
	}
	if groups := divide(rest); groups == nil {
		out.Pieces = []*Piece{encodePiece(p.clock, gone, entries)}
	} else {
		// The clock moves with every edit, and the stubs with every purge, so they have a piece to themselves.
		out.Pieces = p.appendGroups([]*Piece{encodePiece(p.clock, gone, stubs)}, groups)
	}
	if p.awaited != nil {
		out.Pieces = append(out.Pieces, &Piece{Data: p.awaited})
	}
	return out
}

func (p *Packing) appendGroups(pieces []*Piece, groups [][]*entry) []*Piece {
	encoded := make(map[*entry]*Piece, len(groups))
	for _, group := range groups {
		piece := p.encoded[group[0]]
		if piece == nil || !slices.Equal(piece.entries, group) {
			piece = encodePiece(0, nil, group)
		}
		pieces, encoded[group[0]] = append(pieces, piece), piece
	}
	p.encoded = encoded
	return pieces
}

func (p *Packing) forgotten() Forgotten {
	var forgotten, purges []*Change
	for _, part := range p.families {
		forgotten, purges = append(forgotten, part.forgotten...), append(purges, part.purges...)
	}
	return Forgotten{purgesMade(purges), linesOf(forgotten)}
}
