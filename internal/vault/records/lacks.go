// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A change that a snapshot lacks, although its checkpoint covers it, was replaced or purged. The exception is
// an edit that the checkpoint's author had only as a link. A snapshot lists those, so that it drops nothing
// of theirs from another snapshot that has them.

// lacks is a set of revisions whose contents have not gone into a state.
type lacks map[format.Ref]bool

// DoWithout notes revisions that a snapshot of s will cover, although s has not merged them.
func (s *State) DoWithout(holes []format.Ref) {
	if s.lacks == nil {
		s.lacks = lacks{}
	}
	for _, ref := range holes {
		s.lacks[ref], s.hasHoles = true, true
	}
}

// makeUp takes some batches off the lacks. Their parents may be in those that remain.
func (s *State) makeUp(batches []Batch) {
	before := len(s.lacks)
	for _, b := range batches {
		delete(s.lacks, format.Ref{Author: b.Author, Seq: b.Seq, Hash: b.Rev})
	}
	s.hasHoles = len(s.lacks) > 0 && len(s.lacks) < before
}

// MissSeal notes that a snapshot of s may cover a seal which it has not merged. As with a hole, any parent may be in it.
func (s *State) MissSeal() { s.hasHoles = true }

// Lacks returns, in order, the revisions that s covers and has not merged.
func (s *State) Lacks() []format.Ref {
	return slices.SortedFunc(maps.Keys(s.lacks), format.Ref.Compare)
}

// DoesWithout reports whether a revision is one of Lacks.
func (s *State) DoesWithout(ref format.Ref) bool { return s.lacks[ref] }

// except returns Saw for a base that has these lacks.
func (l lacks) except(saw func(Origin) bool) func(Origin) bool {
	if len(l) == 0 || saw == nil {
		return saw
	}
	return func(o Origin) bool { return !l[format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev}] && saw(o) }
}

// stillLacking returns those of the bases' lacks that no base has.
func stillLacking(bases []Base, theirs []lacks) lacks {
	all := lacks{}
	for _, l := range theirs {
		for ref := range l {
			if !slices.ContainsFunc(bases, func(b Base) bool { return b.sawOriginal(ref) }) {
				all[ref] = true
			}
		}
	}
	return all
}

func (l lacks) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(l)))
	for _, ref := range slices.SortedFunc(maps.Keys(l), format.Ref.Compare) {
		b = codec.AppendRef(b, ref)
	}
	return b
}

func (l lacks) read(r *codec.Reader) {
	for range r.Count(codec.HashSize) {
		l[r.Ref()] = true
	}
}
