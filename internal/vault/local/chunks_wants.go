package local

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A letter asks for a few chunks by hash. Those may all be lost, so if it needs more it also names them briefly. Whatever
// is concluded from a chunk's absence from a letter needs a list that is known to be whole.

// moreWanted ends a list of wanted chunks that leaves some out for lack of room. No chunk has this hash.
var moreWanted format.Hash

// Wanted is what a letter asks for by hash, given the missing chunks that there is room for.
func (s *ChunkSet) Wanted(wanted []format.Hash) []format.Hash {
	if len(wanted) < len(s.missing) {
		wanted = append(wanted, moreWanted)
	}
	return wanted[:min(len(wanted), format.MaxWant)]
}

// RotateWants asks for other chunks first, so that those which nobody has do not hide the rest.
func (s *ChunkSet) RotateWants() {
	if len(s.missing) > format.MaxWant {
		s.missing = slices.Concat(s.missing[format.MaxWant:], s.missing[:format.MaxWant])
	}
}

// ListsAllChunks reports whether the sender of a letter lacks no chunks but those that it asks for by hash.
func ListsAllChunks(wanted []format.Hash) bool {
	return len(wanted) < format.MaxWant && !slices.Contains(wanted, moreWanted)
}

// Lacks returns what a letter says beside a Wanted that does not list all. Where even the brief names are too
// many, it has one stretch of them. Any Stretches consecutive ones have them all.
func (s *ChunkSet) Lacks(stretch uint32, noRoom bool) *format.Lacks {
	names := s.missingNames()
	lacks := &format.Lacks{Names: names, NoRoom: noRoom}
	if len(names) > format.MaxLacks {
		first := uint64(stretch) * format.MaxLacks % uint64(len(names))
		lacks.Names, lacks.Sum = slices.Concat(names[first:], names[:first])[:format.MaxLacks], new(sumOfNames(names))
	}
	return lacks
}

// ChunkStretches returns how many letters it takes to name so many missing chunks.
func ChunkStretches(missing int) int { return (missing + format.MaxLacks - 1) / format.MaxLacks }

func (s *ChunkSet) missingNames() []format.Digest {
	names := make([]format.Digest, len(s.missing))
	for i, h := range s.missing {
		names[i] = h.Short()
	}
	slices.SortFunc(names, func(a, b format.Digest) int { return bytes.Compare(a[:], b[:]) })
	return names
}

func sumOfNames(names []format.Digest) format.Hash { return format.Sum("lacks", format.Encode(names)) }

// LackingChunks is what a letter says of the chunks that its sender lacks.
type LackingChunks struct {
	names  map[format.Digest]bool
	Whole  bool // it lacks no others
	NoRoom bool // it wants only those that it asks for by hash
}

// Has reports whether the sender has named a chunk.
func (l LackingChunks) Has(h format.Hash) bool { return l.names[h.Short()] }

// LackingIn reads what a letter says of the chunks that its sender lacks.
func (s *ChunkSet) LackingIn(letter *format.Letter) LackingChunks {
	l := LackingChunks{Whole: ListsAllChunks(letter.Want)}
	var names []format.Digest
	if more := letter.Lacks; more != nil {
		names, l.Whole, l.NoRoom = more.Names, more.Sum == nil, more.NoRoom
		if !l.Whole {
			if own := s.missingNames(); sumOfNames(own) == *more.Sum {
				names, l.Whole = own, true
			}
		}
	}
	if len(names)+len(letter.Want) > 0 {
		l.names = make(map[format.Digest]bool, len(names)+len(letter.Want))
	}
	for _, name := range names {
		l.names[name] = true
	}
	for _, h := range letter.Want {
		l.names[h.Short()] = true
	}
	return l
}

// HeldOf returns the chunks held here that a letter names, in order of hash.
func (s *ChunkSet) HeldOf(l LackingChunks) (held []format.Hash) {
	for h, size := range s.sizes {
		if size > 0 && l.Has(h) {
			held = append(held, h)
		}
	}
	slices.SortFunc(held, format.Hash.Compare)
	return held
}

// WantsOf returns the chunks that a letter asks for by hash, and then those held here that it asks for briefly.
func (s *ChunkSet) WantsOf(letter *format.Letter) []format.Hash {
	if letter.Lacks == nil || letter.Lacks.NoRoom {
		return letter.Want
	}
	asked := func(h format.Hash) bool { return slices.Contains(letter.Want, h) }
	return slices.Concat(letter.Want, slices.DeleteFunc(s.HeldOf(s.LackingIn(letter)), asked))
}
