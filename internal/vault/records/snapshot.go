package records

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

var errSnapshot = errors.New("malformed snapshot")

// ErrNewer refuses a snapshot in a later format than this version reads.
var ErrNewer = errors.New("the vault's checkpoint was written by a later version of Keystead")

// Origins lists the revisions of which a base claims to have a change.
func (b Base) Origins() (origins []Origin, err error) {
	changes, err := b.Changes()
	for _, c := range changes {
		origins = append(origins, c.src.Origin)
	}
	return origins, err
}

func (b Base) Changes() ([]*Change, error) {
	return (&State{gone: map[codec.ChangeID]struct{}{}}).readSnapshot(b)
}

// sorted returns the changes that keep accepts, in order of ID.
func (s *State) sorted(keep func(*Change) bool) (out []*Change) {
	for _, c := range s.changes {
		if keep(c) {
			out = append(out, c)
		}
	}
	slices.SortFunc(out, byID)
	return out
}

func (src *Source) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, src.Author[:]...), src.Seq)
	b = binary.AppendVarint(append(b, src.Rev[:]...), src.Time)
	return src.appendStanding(binary.BigEndian.AppendUint64(b, src.Edit))
}

func readSource(r *codec.Reader) Source {
	author := format.DeviceID(r.Take(len(format.DeviceID{})))
	return readStanding(r, Source{Origin: Origin{author, r.Uvarint(), format.Hash(r.Take(codec.HashSize)), r.Varint()}, Edit: r.Uint64()})
}

// LiveDigest hashes all that is not dead, held writes too, and none of the history.
func (s *State) LiveDigest() format.Hash {
	return s.digest(func(c *Change) bool { return !c.spent })
}

// AppliedDigest is LiveDigest without the held writes, which not every device may have received.
func (s *State) AppliedDigest() format.Hash {
	return s.digest(func(c *Change) bool { return !c.spent && c.Applied() })
}

func (s *State) digest(include func(*Change) bool) format.Hash {
	sum := sha256.New()
	b := []byte("keystead live 1")
	sum.Write(b)
	for _, c := range s.sorted(include) {
		// Which copy of a change a device knows depends on its checkpoints, and a bare one names more parents.
		src, h := *c.src, c.Header()
		if c.copied {
			src, h.Parents = Source{standing: src.standing}, nil
		}
		b = binary.AppendUvarint(src.append(append(b[:0], c.id[:]...)), c.dead)
		b = h.Append(b)
		for w := range c.Writes() {
			if !w.Dead() {
				b = w.Append(b)
			}
		}
		sum.Write(b)
	}
	return format.Hash(sum.Sum(nil))
}

// readSnapshot returns a base's changes in order of ID, and notes its clock and the
// changes that are gone.
func (s *State) readSnapshot(base Base) ([]*Change, error) {
	r, parts := codec.Reader{Rest: base.Snapshot}, base.Parts
	var changes []*Change
	for more := true; more; more = len(r.Rest)+len(parts) > 0 {
		if len(r.Rest) == 0 && len(parts) > 0 {
			r.Rest, parts = parts[0], parts[1:]
		}
		piece, err := s.readPiece(&r, base)
		if err != nil {
			return nil, err
		}
		for i := range piece {
			changes = append(changes, &piece[i])
		}
	}
	slices.SortFunc(changes, byID)
	for i := 1; i < len(changes); i++ {
		if changes[i-1].id == changes[i].id {
			return nil, errSnapshot
		}
	}
	renamed := false
	for _, c := range changes {
		if c.standIn && base.Lifted != nil && base.Lifted(c.src.Origin) {
			c.swapNames()
			renamed = true
		}
	}
	if renamed {
		slices.SortStableFunc(changes, byID)
	}
	return changes, nil
}

func byID(a, b *Change) int { return bytes.Compare(a.id[:], b.id[:]) }

func (s *State) readPiece(r *codec.Reader, base Base) ([]Change, error) {
	v := r.Byte()
	if v == awaitedPiece {
		return nil, s.readAwaited(r)
	}
	clock := r.Uvarint()
	if v > codec.Version && !r.Bad {
		return nil, ErrNewer
	}
	if v != codec.Version || clock > codec.MaxClock {
		return nil, errSnapshot
	}
	s.clock = max(s.clock, clock)
	for id := range codec.ChangeIDs(r.List(codec.IDSize)) {
		s.gone[id] = struct{}{}
	}
	sources := make([]Source, r.Count(codec.HashSize))
	for i := range sources {
		src := readSource(r)
		if r.Bad || src.standing > unproved {
			return nil, errSnapshot
		}
		if src.standing == HeldForNow && base.Lifted != nil && base.Lifted(src.Origin) {
			src.standing = applied
		}
		sources[i] = src
	}
	count := r.Count(codec.IDSize)
	var changes []Change
	if s.only == nil {
		changes = make([]Change, 0, count)
	}
	for range count {
		i := len(changes)
		changes = append(changes, Change{})
		c := &changes[i]
		c.id = codec.ChangeID(r.Take(codec.IDSize))
		src := r.Uvarint()
		readMarks(r, c)
		c.dead, c.raw = r.Uvarint(), r.List(1)
		if !s.only.wants(c) {
			changes = changes[:i]
			continue
		}
		blank, ok := codec.CheckChange(c.raw)
		if !ok || blank&^c.dead != 0 || c.unknown&^blank != 0 || src >= uint64(len(sources)) || i > 0 && byID(&changes[i-1], c) >= 0 {
			return nil, errSnapshot
		}
		c.src = &sources[src]
		for _, other := range c.also {
			if base.Lifted != nil && base.Lifted(other.Origin) {
				other.standing = applied
				c.addSource(other)
			}
		}
	}
	if r.Bad {
		return nil, errSnapshot
	}
	return changes, nil
}

// join returns an empty state and the changes of the bases to add to it: all but
// those that some base has seen and no longer keeps.
func join(bases []Base, doubt *doubt, only *sieve) ([]*Change, *State, error) {
	s := &State{only: only, waiting: map[codec.ChangeID][]*Change{}, gone: map[codec.ChangeID]struct{}{}}
	// Of equally good copies of a change the first stays, so the order of the bases must not be the caller's.
	bases = slices.Clone(bases)
	slices.SortStableFunc(bases, func(a, b Base) int { return bytes.Compare(a.Snapshot, b.Snapshot) })
	lists, theirLacks := make([][]*Change, len(bases)), make([]lacks, len(bases))
	for i, base := range bases {
		var err error
		if lists[i], err = s.readSnapshot(base); err != nil {
			return nil, nil, err
		}
		lists[i] = doubt.note(base, lists[i])
		bases[i].Saw, theirLacks[i], s.lacks = s.lacks.except(base.Saw), s.lacks, nil
	}
	s.lacks = stillLacking(bases, theirLacks)
	holdDoubted(bases, lists)
	dropped := func(c *Change, own int) bool {
		for i, base := range bases {
			if i == own || !c.src.seenBy(base) {
				continue
			}
			if findChange(lists[i], c.id) == nil && findChange(lists[i], c.statedID()) == nil {
				return true
			}
		}
		return false
	}
	var out []*Change
	for i, list := range lists {
		out = slices.Grow(out, len(list))
		for _, c := range list {
			if !dropped(c, i) {
				c.forgetHistoryIfIn(theirLacks)
				s.noteKeptCopy(c)
				out = append(out, c)
			} else if c.dead != c.Header().All() {
				s.crossed = true
			}
		}
	}
	return out, s, nil
}

// Crossed reports whether one of the snapshots that s began from has a value which another has seen and forgotten, as after a purge.
func (s *State) Crossed() bool { return s.crossed }

// forgetHistoryIfIn blanks the dead writes of a change that some base did without. That base may have seen a purge of
// its record, which could not erase them.
func (c *Change) forgetHistoryIfIn(all []lacks) {
	ref := format.Ref{Author: c.src.Author, Seq: c.src.Seq, Hash: c.src.Rev}
	if !c.unproven && slices.ContainsFunc(all, func(l lacks) bool { return l[ref] }) {
		c.raw = c.Without(c.dead)
	}
}

// sourceIsCopy, in a snapshot's byte for a standing, says that the original's name follows.
const sourceIsCopy = 0x80

func (a *Source) appendStanding(b []byte) []byte {
	if a.original.Seq == 0 {
		return append(b, byte(a.standing))
	}
	return codec.AppendRef(append(b, byte(a.standing)|sourceIsCopy), a.original)
}

// readStanding reads what appendStanding wrote into src.
func readStanding(r *codec.Reader, src Source) Source {
	b := r.Byte()
	if src.standing = standing(b &^ sourceIsCopy); b&sourceIsCopy != 0 {
		src.original = r.Ref()
	}
	return src
}
