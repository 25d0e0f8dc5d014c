package records

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Two devices that create one path, each unaware of the other, make twins: records whose IDs have
// the same first half, called their family. While twins stay at that path they are shown as one
// record. An edit to that record ties them for good, but a twin that is moved or deleted by a
// device that has not met the other goes its own way. Twins that were imported from one item are tied from the start.

// newRecord adds an empty record to the state.
func (s *State) newRecord(id uint64) *Merged {
	if s.families == nil {
		s.families = map[codec.Family]*Merged{}
	}
	r := &Merged{id: id, erased: s.purgedUpTo(id), sibling: s.families[codec.FamilyOf(id)]}
	s.records[id], s.families[codec.FamilyOf(id)] = r, r
	s.revisit(r)
	return r
}

// Members yields the records of r's family, r among them.
func (s *State) Members(r *Merged) iter.Seq[*Merged] {
	return func(yield func(*Merged) bool) {
		for m := s.families[codec.FamilyOf(r.id)]; m != nil && yield(m); m = m.sibling {
		}
	}
}

// Alone reports whether a record has no twin.
func (s *State) Alone(r *Merged) bool {
	return r.sibling == nil && s.families[codec.FamilyOf(r.id)] == r
}

// Shown returns the record in which the owner sees the changes with this record ID, or nil.
func (s *State) Shown(id uint64) *Merged {
	if r := s.records[id]; r != nil {
		return r.shown
	}
	return nil
}

// AllShown yields each record as the owner sees it, once.
func (s *State) AllShown() iter.Seq[*Merged] {
	return func(yield func(*Merged) bool) {
		for id, r := range s.records {
			if r.shown.id == id && !yield(r.shown) {
				return
			}
		}
	}
}

// Twin returns the one of r's twins that has this ID, or r if it has none.
func (r *Merged) Twin(id uint64) *Merged {
	for _, twin := range r.twins {
		if twin.id == id {
			return twin
		}
	}
	return r
}

// Tie returns the twin to which a write ties its record, if it does.
func (w Write) Tie() (id uint64, ok bool) {
	if w.Key[0] != codec.TagTie || len(w.Key) != 1+8 {
		return 0, false
	}
	id = codec.Number(w.Key[1:])
	return id, codec.FamilyOf(id) == codec.FamilyOf(w.Of.Header().Record)
}

// Ties returns, in order, the IDs other than its own that r stands for. A checkpoint forgets a twin
// whose values have all been replaced, so some may be known from a tie alone.
func (r *Merged) Ties(h Heads) (ids []uint64) {
	for _, twin := range r.twins {
		ids = append(ids, twin.id)
	}
	for _, w := range h {
		if id, ok := w.Tie(); ok {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == r.id })
}

// regroup returns the records that the owner sees of r's family.
func (s *State) regroup(r *Merged) (shown []*Merged) {
	atPath := map[string][]*Merged{}
	for _, group := range s.TiedGroups(r) {
		if whole := Combine(group); whole.Active() && (whole.NeverMoved() || whole.unplaced()) {
			path := names.Normal(whole.path)
			atPath[path] = append(atPath[path], group...)
		} else {
			shown = append(shown, whole)
		}
	}
	for group := range maps.Values(atPath) {
		shown = append(shown, Combine(group))
	}
	return shown
}

// TiedGroups splits r's family into the groups that ties hold together, directly or not.
func (s *State) TiedGroups(r *Merged) iter.Seq2[uint64, []*Merged] {
	links := map[uint64]uint64{} // from an ID to a lower one of its group
	lowest := func(id uint64) uint64 {
		for next, ok := links[id]; ok; next, ok = links[id] {
			id = next
		}
		return id
	}
	ofItem := map[string]uint64{}
	for m := range s.Members(r) {
		h := m.Heads(nil)
		ties := m.Ties(h)
		for item := range h.importedItems() {
			if first, ok := ofItem[item]; ok {
				ties = append(ties, first)
			} else {
				ofItem[item] = m.id
			}
		}
		for _, id := range ties {
			if a, b := lowest(m.id), lowest(id); a != b {
				links[max(a, b)] = min(a, b)
			}
		}
	}
	groups := map[uint64][]*Merged{}
	for m := range s.Members(r) {
		groups[lowest(m.id)] = append(groups[lowest(m.id)], m)
	}
	return maps.All(groups)
}

// importedItems yields the items of other products that a record stands for. One whose import was undone, or that came in
// that product's trash, stands for none: nobody has deleted it here.
func (h Heads) importedItems() iter.Seq[string] {
	return func(yield func(string) bool) {
		marks, state := h.Of(codec.KeySource), h.Of(codec.KeyState)
		undone := slices.ContainsFunc(marks, func(w Write) bool { return strings.HasPrefix(w.Value, string(codec.SourceUndone)) })
		if undone || len(state) > 0 && state[0].Removes() && state[0].Of.Imported() {
			return
		}
		for _, w := range marks {
			if len(w.Value) > codec.SourceItemAt && !yield(w.Value[codec.SourceItemAt:]) {
				return
			}
		}
	}
}

// NeverMoved reports whether the record is still at the path that it was created with.
func (r *Merged) NeverMoved() bool {
	paths := r.Heads(nil).Of(codec.KeyPath)
	return len(paths) > 0 && paths[0].Prior == 0
}

// unplaced reports whether purges have taken a record's path and state, and so its ties too.
func (r *Merged) unplaced() bool {
	h := r.Heads(nil)
	return r.path == NamelessPath && !h.Has(codec.KeyPath) && !h.Has(codec.KeyState)
}

// Combine returns the one record that stands for some twins.
func Combine(twins []*Merged) *Merged {
	if len(twins) == 1 {
		return twins[0]
	}
	// It takes the ID of a twin that has a current write, which no device can have forgotten.
	forgettable := func(r *Merged) bool { return !slices.ContainsFunc(r.live, (*Change).Applied) }
	slices.SortFunc(twins, func(a, b *Merged) int {
		return cmp.Or(FalseFirst(forgettable(a), forgettable(b)), cmp.Compare(a.id, b.id))
	})
	whole := &Merged{id: twins[0].id, twins: twins}
	for _, twin := range twins {
		whole.live = append(whole.live, twin.live...)
	}
	whole.summarize(nil)
	return whole
}
