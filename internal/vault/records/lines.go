// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"math"
	"slices"
)

// A snapshot leaves out purged changes, and one of an earlier release all but the latest old ones. If it then has to be given up, its values must
// still end the older ones that they descend from, and only the changes that it left out led to those.

// linesOf returns the Lines of a Forgotten.
func linesOf(forgotten []*change) (lines [][]byte) {
	slices.SortFunc(forgotten, newestFirst)
	for _, c := range slices.Backward(forgotten) {
		lines = append(lines, slices.Concat(c.id[:], c.header().parents))
	}
	return lines
}

// Recall lets a value's ancestors be followed through the Lines of a Forgotten.
func (s *State) Recall(lines [][]byte) {
	s.lines = map[changeID][]changeID{}
	for _, line := range lines {
		if len(line) > idSize && len(line)%idSize == 0 {
			s.lines[changeID(line)] = slices.Collect(changeIDs(line[idSize:]))
		}
	}
}

// ancestorsAliveIn lists the changes that another state has yet to replace, and from which one of s descends by any distance.
func (s *State) ancestorsAliveIn(other *State, id changeID) []changeID {
	c := s.changes[id]
	if c == nil {
		return nil
	}
	return slices.DeleteFunc(s.ancestors(c, math.MaxInt-1, c.mayPassThrough), func(id changeID) bool {
		ours, theirs := s.changes[id], other.changes[id]
		return theirs == nil || !c.rivals(theirs) || ours != nil && c.rivals(ours)
	})
}

// endedBy lists the changes of s that one from an invalidated snapshot has replaced. Without the lines, as on a device that
// erased while locked, that is deduced as in a hand-over. But a thief may have purged a concurrent value from that
// snapshot, so it is not enough that the snapshot has seen the value: the change's own author must have.
func (how Copying) endedBy(s *State, c *change) []changeID {
	ids := how.Snapshot.ancestorsAliveIn(s, c.id)
	if how.AuthorSaw == nil {
		return ids
	}
	creation := how.Snapshot.creationKnownToAll(c.header().record)
	saw := func(o Origin) bool { return creation != nil && creation.src.Origin == o || how.AuthorSaw(o) }
	for _, id := range (Folder{State: how.Snapshot, Saw: saw}).replacedBy(s, c) {
		if old := s.changes[id]; old.applied() && old.header().record == c.header().record && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// creationKnownToAll returns the change that created a record, if everyone who has edited the record had it. One who
// lacked it would have given the record another date, or have known the record by a twin.
func (s *State) creationKnownToAll(record uint64) *change {
	r := s.records[record]
	if r == nil || !s.alone(r) {
		return nil
	}
	h := r.heads(nil)
	if dates := h.of(keyCreated); len(dates) == 1 && dates[0].creates() && len(r.ties(h)) == 0 {
		return dates[0].of
	}
	return nil
}
