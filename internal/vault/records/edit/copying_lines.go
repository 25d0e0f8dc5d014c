// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package edit

import (
	"encoding/binary"
	"math"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// ancestorsAliveIn lists the changes that another state has yet to replace, and from which one of s descends by any distance.
func ancestorsAliveIn(s *records.State, other *records.State, id codec.ChangeID) []codec.ChangeID {
	c := s.Change(id)
	if c == nil {
		return nil
	}
	return slices.DeleteFunc(s.Ancestors(c, math.MaxInt-1, c.MayPassThrough), func(id codec.ChangeID) bool {
		ours, theirs := s.Change(id), other.Change(id)
		return theirs == nil || !c.Rivals(theirs) || ours != nil && c.Rivals(ours)
	})
}

// endedBy lists the changes of s that one from an invalidated snapshot has replaced. Without the lines, as on a device that
// erased while locked, that is deduced as in a hand-over. But a thief may have purged a concurrent value from that
// snapshot, so it is not enough that the snapshot has seen the value: the change's own author must have.
func (how HowToCopy) endedBy(s *records.State, c *records.Change) []codec.ChangeID {
	ids := ancestorsAliveIn(how.Snapshot, s, c.ID())
	if how.AuthorSaw == nil {
		return ids
	}
	creation := creationKnownToAll(how.Snapshot, c.Header().Record)
	saw := func(o records.Origin) bool {
		return creation != nil && creation.Source().Origin == o || how.AuthorSaw(o)
	}
	for _, id := range (EarlierFolder{State: how.Snapshot, Saw: saw}).replacedBy(s, c) {
		if old := s.Change(id); old.Applied() && old.Header().Record == c.Header().Record && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// creationKnownToAll returns the change that created a record, if everyone who has edited the record had it. One who
// lacked it would have given the record another date, or have known the record by a twin.
func creationKnownToAll(s *records.State, record uint64) *records.Change {
	r := s.Twin(record)
	if r == nil || !s.Alone(r) {
		return nil
	}
	h := r.Heads(nil)
	if dates := h.Of(codec.KeyCreated); len(dates) == 1 && dates[0].Creates() && len(r.Ties(h)) == 0 {
		return dates[0].Of
	}
	return nil
}

// PurgeAgain returns a bare body with a PurgeMade's change, or nil if none of the changes that it named is alive.
// It keeps its ID, so that it is one change with its original, and is not held beside that if its signer is removed.
func PurgeAgain(s *records.State, made []byte) []byte {
	if len(made) < codec.IDSize {
		return nil
	}
	raw := append(make([]byte, records.RecordIDSize), made[codec.IDSize:]...)
	if _, ok := codec.CheckChange(raw); !ok {
		return nil
	}
	for id := range (&codec.Reader{Rest: raw}).Header().ParentIDs() {
		if named := s.Change(id); named != nil && !named.Spent() {
			binary.BigEndian.PutUint64(raw, named.Header().Record)
			var p codec.Packer
			p.Begin(codec.BodyBare, made[:8])
			p.Add(slices.Concat(made[:codec.IDSize], raw))
			return p.Bodies[0].Data
		}
	}
	return nil
}
