package records

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/names"
)

// Two devices that create one path, each unaware of the other, make twins: records whose IDs have
// the same first half, called their family. While twins stay at that path they are shown as one
// record. An edit to that record ties them for good, but a twin that is moved or deleted by a
// device that has not met the other goes its own way.

// family is the half of a record ID that follows from the record's first path.
type family uint32

func familyOf(id uint64) family { return family(id >> 32) }

// newRecord adds an empty record to the state.
func (s *State) newRecord(id uint64) *record {
	if s.families == nil {
		s.families = map[family]*record{}
	}
	r := &record{id: id, erased: s.purgedUpTo(id), sibling: s.families[familyOf(id)]}
	s.records[id], s.families[familyOf(id)] = r, r
	s.revisit(r)
	return r
}

// members yields the records of r's family, r among them.
func (s *State) members(r *record) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for m := s.families[familyOf(r.id)]; m != nil && yield(m); m = m.sibling {
		}
	}
}

func (s *State) alone(r *record) bool { return r.sibling == nil && s.families[familyOf(r.id)] == r }

// shown returns the record in which the owner sees the changes with this record ID, or nil.
func (s *State) shown(id uint64) *record {
	if r := s.records[id]; r != nil {
		return r.shown
	}
	return nil
}

// allShown yields each record as the owner sees it, once.
func (s *State) allShown() iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for id, r := range s.records {
			if r.shown.id == id && !yield(r.shown) {
				return
			}
		}
	}
}

// twin returns the one of r's twins that has this ID, or r if it has none.
func (r *record) twin(id uint64) *record {
	for _, twin := range r.twins {
		if twin.id == id {
			return twin
		}
	}
	return r
}

func tieCell(id uint64) cell { return cell{key: string(tagTie) + numberValue(id)} }

// tie returns the twin to which a write ties its record, if it does.
func (w write) tie() (id uint64, ok bool) {
	if w.key[0] != tagTie || len(w.key) != 1+8 {
		return 0, false
	}
	id = number(w.key[1:])
	return id, familyOf(id) == familyOf(w.of.header().record)
}

// ties returns, in order, the IDs other than its own that r stands for. A checkpoint forgets a twin
// whose values have all been replaced, so some may be known from a tie alone.
func (r *record) ties(h heads) (ids []uint64) {
	for _, twin := range r.twins {
		ids = append(ids, twin.id)
	}
	for _, w := range h {
		if id, ok := w.tie(); ok {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == r.id })
}

// regroup returns the records that the owner sees of r's family.
func (s *State) regroup(r *record) (shown []*record) {
	atPath := map[string][]*record{}
	for _, group := range s.tiedGroups(r) {
		if whole := combine(group); whole.active() && whole.neverMoved() {
			path := names.Normal(whole.path)
			atPath[path] = append(atPath[path], group...)
		} else {
			shown = append(shown, whole)
		}
	}
	for group := range maps.Values(atPath) {
		shown = append(shown, combine(group))
	}
	return shown
}

// tiedGroups splits r's family into the groups that ties hold together, directly or not.
func (s *State) tiedGroups(r *record) iter.Seq2[uint64, []*record] {
	links := map[uint64]uint64{} // from an ID to a lower one of its group
	lowest := func(id uint64) uint64 {
		for next, ok := links[id]; ok; next, ok = links[id] {
			id = next
		}
		return id
	}
	for m := range s.members(r) {
		for _, id := range m.ties(m.heads(nil)) {
			if a, b := lowest(m.id), lowest(id); a != b {
				links[max(a, b)] = min(a, b)
			}
		}
	}
	groups := map[uint64][]*record{}
	for m := range s.members(r) {
		groups[lowest(m.id)] = append(groups[lowest(m.id)], m)
	}
	return maps.All(groups)
}

// neverMoved reports whether the record is still at the path that it was created with.
func (r *record) neverMoved() bool {
	paths := r.heads(nil).of(keyPath)
	return len(paths) > 0 && paths[0].prior == 0
}

// combine returns the one record that stands for some twins.
func combine(twins []*record) *record {
	if len(twins) == 1 {
		return twins[0]
	}
	// It takes the ID of a twin that has a current write, which no device can have forgotten.
	forgettable := func(r *record) bool { return !slices.ContainsFunc(r.live, (*change).applied) }
	slices.SortFunc(twins, func(a, b *record) int {
		return cmp.Or(falseFirst(forgettable(a), forgettable(b)), cmp.Compare(a.id, b.id))
	})
	whole := &record{id: twins[0].id, twins: twins}
	for _, twin := range twins {
		whole.live = append(whole.live, twin.live...)
	}
	whole.summarize(nil)
	return whole
}
