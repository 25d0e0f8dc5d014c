package records

import (
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Bare returns what is alive in s as bare bodies, one batch or more for each revision. That is
// how values are handed over whose revisions have been erased.
func (s *State) Bare() []Batch { return s.bare(nil) }

// bare is Bare with some dead writes.
func (s *State) bare(past map[*Change]uint64) (batches []Batch) {
	bySource := map[Source][]*Change{}
	for _, c := range s.sorted(func(c *Change) bool { return !c.spent || past[c] != 0 }) {
		bySource[*c.src] = append(bySource[*c.src], c)
	}
	for _, src := range slices.SortedFunc(maps.Keys(bySource), func(a, b Source) int { return a.Compare(&b) }) {
		var p codec.Packer
		p.Begin(codec.BodyBare, binary.BigEndian.AppendUint64(nil, src.Edit))
		for _, c := range bySource[src] {
			carried := *c
			carried.dead &^= past[c]
			p.Add(s.appendBare(slices.Clone(c.id[:]), &carried))
		}
		for _, b := range p.Bodies {
			batches = append(batches, Batch{Origin: src.Origin, Held: src.standing != applied, Original: src.original, Body: b.Data})
		}
	}
	return batches
}

// appendBare encodes a change without its dead writes. The changes between it and the values that
// the vault has are not handed over, so it names its earlier ancestors as parents too.
func (s *State) appendBare(b []byte, c *Change) []byte {
	r := codec.Reader{Rest: codec.WithMoreParents(c.raw, s.replacedAncestors(c))}
	h := r.Header()
	b = h.Append(b)
	for i := range h.Count {
		w := Write{r.Cell(), c, i}
		if w.Dead() {
			w.Cell = codec.Cell{Flags: codec.WriteBlank}
		}
		b = w.Append(b)
	}
	return b
}

// BareWithPast is Bare, with each old value from which an unbroken line of applied writes leads to a present one.
func (s *State) BareWithPast() []Batch {
	return s.bare(s.pastThrough(func(Write) bool { return true }))
}
