package records

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

var errSnapshot = errors.New("malformed snapshot")

// ErrNewer refuses a snapshot in a later format than this version reads.
var ErrNewer = errors.New("the vault's checkpoint was written by a later version of Keystead")

// Check returns the error that Load would give for a base.
func (b Base) Check() error {
	_, err := b.Origins()
	return err
}

// Origins lists the revisions of which a base claims to have a change.
func (b Base) Origins() (origins []Origin, err error) {
	changes, err := b.changes()
	for _, c := range changes {
		origins = append(origins, c.src.Origin)
	}
	return origins, err
}

func (b Base) changes() ([]*change, error) {
	return (&State{gone: map[changeID]struct{}{}}).readSnapshot(b)
}

// sorted returns the changes that keep accepts, in order of ID.
func (s *State) sorted(keep func(*change) bool) (out []*change) {
	for _, c := range s.changes {
		if keep(c) {
			out = append(out, c)
		}
	}
	slices.SortFunc(out, byID)
	return out
}

func (src *source) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, src.Author[:]...), src.Seq)
	b = binary.AppendVarint(append(b, src.Rev[:]...), src.Time)
	return src.appendStanding(binary.BigEndian.AppendUint64(b, src.edit))
}

func (r *reader) source() source {
	author := format.DeviceID(r.take(len(format.DeviceID{})))
	return r.standing(source{Origin: Origin{author, r.uvarint(), format.Hash(r.take(hashSize)), r.varint()}, edit: r.uint64()})
}

// LiveDigest hashes all that is not dead, held writes too, and none of the history.
func (s *State) LiveDigest() format.Hash {
	return s.digest(func(c *change) bool { return !c.spent })
}

// AppliedDigest is LiveDigest without the held writes, which not every device may have received.
func (s *State) AppliedDigest() format.Hash {
	return s.digest(func(c *change) bool { return !c.spent && c.applied() })
}

func (s *State) digest(include func(*change) bool) format.Hash {
	sum := sha256.New()
	b := []byte("keystead live 1")
	sum.Write(b)
	for _, c := range s.sorted(include) {
		// Which copy of a change a device knows depends on its checkpoints, and a bare one names more parents.
		src, h := *c.src, c.header()
		if c.copied {
			src, h.parents = source{standing: src.standing}, nil
		}
		b = binary.AppendUvarint(src.append(append(b[:0], c.id[:]...)), c.dead)
		b = h.append(b)
		for w := range c.writes() {
			if !w.dead() {
				b = w.append(b)
			}
		}
		sum.Write(b)
	}
	return format.Hash(sum.Sum(nil))
}

// readSnapshot returns a base's changes in order of ID, and notes its clock and the
// changes that are gone.
func (s *State) readSnapshot(base Base) ([]*change, error) {
	r, parts := reader{rest: base.Snapshot}, base.Parts
	var changes []*change
	for more := true; more; more = len(r.rest)+len(parts) > 0 {
		if len(r.rest) == 0 && len(parts) > 0 {
			r.rest, parts = parts[0], parts[1:]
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

func byID(a, b *change) int { return bytes.Compare(a.id[:], b.id[:]) }

func (s *State) readPiece(r *reader, base Base) ([]change, error) {
	v := r.byte()
	if v == awaitedPiece {
		return nil, s.readAwaited(r)
	}
	clock := r.uvarint()
	if v > version && !r.bad {
		return nil, ErrNewer
	}
	if v != version || clock > maxClock {
		return nil, errSnapshot
	}
	s.clock = max(s.clock, clock)
	for id := range changeIDs(r.list(idSize)) {
		s.gone[id] = struct{}{}
	}
	sources := make([]source, r.count(hashSize))
	for i := range sources {
		src := r.source()
		if r.bad || src.standing > unproved {
			return nil, errSnapshot
		}
		if src.standing == held && base.Lifted != nil && base.Lifted(src.Origin) {
			src.standing = applied
		}
		sources[i] = src
	}
	count := r.count(idSize)
	var changes []change
	if s.only == nil {
		changes = make([]change, 0, count)
	}
	for range count {
		i := len(changes)
		changes = append(changes, change{})
		c := &changes[i]
		c.id = changeID(r.take(idSize))
		src := r.uvarint()
		r.marks(c)
		c.dead, c.raw = r.uvarint(), r.list(1)
		if !s.only.wants(c) {
			changes = changes[:i]
			continue
		}
		blank, ok := checkChange(c.raw)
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
	if r.bad {
		return nil, errSnapshot
	}
	return changes, nil
}

// join returns an empty state and the changes of the bases to add to it: all but
// those that some base has seen and no longer keeps.
func join(bases []Base, doubt *doubt, only *sieve) ([]*change, *State, error) {
	s := &State{only: only, waiting: map[changeID][]*change{}, gone: map[changeID]struct{}{}}
	// Of equally good copies of a change the first stays, so the order of the bases must not be the caller's.
	bases = slices.Clone(bases)
	slices.SortStableFunc(bases, func(a, b Base) int { return bytes.Compare(a.Snapshot, b.Snapshot) })
	lists, theirLacks := make([][]*change, len(bases)), make([]lacks, len(bases))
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
	dropped := func(c *change, own int) bool {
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
	var out []*change
	for i, list := range lists {
		out = slices.Grow(out, len(list))
		for _, c := range list {
			if !dropped(c, i) {
				c.forgetHistoryIfIn(theirLacks)
				out = append(out, c)
			} else if c.dead != c.header().all() {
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
func (c *change) forgetHistoryIfIn(all []lacks) {
	ref := format.Ref{Author: c.src.Author, Seq: c.src.Seq, Hash: c.src.Rev}
	if !c.unproven && slices.ContainsFunc(all, func(l lacks) bool { return l[ref] }) {
		c.raw = c.without(c.dead)
	}
}
