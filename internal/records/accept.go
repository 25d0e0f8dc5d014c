package records

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
)

// heldFields returns, in order, the names of the record's fields that have a held value.
func (r *record) heldFields(h heads) (fields []string) {
	if r.tally.held == 0 {
		return nil
	}
	for _, w := range r.held(h) {
		fields = append(fields, strings.Clone(label(w.key)))
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// HeldAt reports whether a held write belongs to a record with this path, or would move one there.
func (s *State) HeldAt(path string) bool {
	return s.total.held > 0 && slices.ContainsFunc(s.Held(), func(v Value) bool {
		return names.Same(v.Path, path) || v.Field == FieldPath && names.Same(v.Value, path)
	})
}

// Accept drafts applying the held values with these IDs, or unique prefixes. Each replaces only what
// its author had seen, so a value that was written meanwhile stays, and conflicts with it.
func (s *State) Accept(now int64, random io.Reader, ids ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		values, err := s.values(ids)
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(values)) {
			if i := slices.IndexFunc(values[id], func(w write) bool { return w.of.applied() }); i >= 0 {
				return fmt.Errorf("%w ID: value %s is not held", ErrInvalid, values[id][i].handle())
			}
			a := accepting{editor: e, r: s.shown(id), made: map[*change]map[string]changeID{}}
			a.run(values[id])
		}
		return nil
	})
}

// accepting is the work of Accept on one record.
type accepting struct {
	*editor
	r     *record
	heads heads
	// made has, for each held change, the new change that has each of its keys.
	made map[*change]map[string]changeID
	step int
}

// run accepts writes, which come newest first.
func (a *accepting) run(chosen []write) {
	a.heads = a.r.heads(nil)
	byChange := map[*change][]write{}
	for _, w := range chosen {
		byChange[w.of] = append(byChange[w.of], w)
	}
	for _, c := range slices.Backward(slices.SortedFunc(maps.Keys(byChange), newestFirst)) {
		a.accept(c, byChange[c])
	}
	has := func(key string) bool { return slices.ContainsFunc(chosen, func(w write) bool { return w.key == key }) }
	if !a.heads.has(keyPath) && !has(keyPath) && !has(keyPurge) {
		// The record was purged, or is held as a whole, and its values need a path to be found under.
		writes := []staged{a.r.adopt(a.heads.over(cell{key: keyPath, value: a.freePath(a.r.path, a.r)}))}
		a.emit(a.header(a.r.id, a.step+1), writes, nil)
	}
}

// accept writes some values of one held change again, with that change as their parent. Once dead,
// a held write passes the blow on to what it had replaced.
func (a *accepting) accept(c *change, chosen []write) {
	a.step++
	h := a.header(c.header().record, a.step)
	if chosen[0].key == keyPurge {
		parents, through := a.purged(c), min(number(chosen[0].value), h.clock-1)
		if len(parents) > 1 {
			through = h.clock - 1 // Acceptances are newer than all that the held purge saw, and must not stay as history.
		}
		a.emit(h, []staged{{cell: cell{key: keyPurge, value: numberValue(through)}, replaces: parents, fresh: true}}, nil)
		return
	}
	// Marks such as that of an edit, which beats a concurrent delete, come along.
	chosen = append(chosen, slices.DeleteFunc(c.appendLive(nil), func(w write) bool { return w.notable() || w.key[0] == tagDiscard })...)
	a.made[c] = map[string]changeID{}
	ancestors := a.heldAncestors(c)
	// Each write is a change of its own, since a change replaces all its keys in all its parents.
	for _, w := range chosen {
		again := staged{cell: w.cell, replaces: []changeID{c.id}}
		for _, old := range ancestors {
			again.replaces = append(again.replaces, a.acceptances(old, w.key)...)
		}
		// Undo should bring back the value that is shown now.
		shown := a.heads.of(w.key)
		if again.fresh = len(shown) == 0; !again.fresh && a.names(append(ancestors, c), shown[0].of) {
			again.replaces = slices.Insert(again.replaces, 0, shown[0].of.id)
		}
		a.emit(a.beneathNewer(h, w, again), []staged{again}, a.made[c])
	}
}

// names reports whether one of some changes has parent as a parent.
func (a *accepting) names(changes []*change, parent *change) bool {
	return slices.ContainsFunc(changes, func(c *change) bool { return slices.Contains(slices.Collect(c.header().parentIDs()), parent.id) })
}

// beneathNewer returns a header under which an accepted write is not shown in place of a later one that it conflicts with.
func (a *accepting) beneathNewer(h header, w write, again staged) header {
	written := w.of.header().time
	for _, rival := range a.heads.of(w.key) {
		if theirs := rival.of.header(); theirs.time > written && !slices.Contains(again.replaces, rival.of.id) {
			h.clock, h.time = min(h.clock, theirs.clock), written
		}
	}
	return h
}

// heldAncestors returns the held changes that c was built on, directly or through others of them.
func (a *accepting) heldAncestors(c *change) []*change {
	found, seen := []*change{c}, map[*change]bool{c: true}
	for i := 0; i < len(found); i++ {
		for id := range found[i].header().parentIDs() {
			if p := a.s.changes[id]; p != nil && !p.applied() && !seen[p] {
				found, seen[p] = append(found, p), true
			}
		}
	}
	return found[1:]
}

// acceptances returns the changes by which a held change's write to a key has been accepted.
func (a *accepting) acceptances(old *change, key string) (ids []changeID) {
	if id, ok := a.made[old][key]; ok {
		return []changeID{id}
	}
	if was, ok := old.find(key); ok {
		for _, w := range a.heads.of(key) {
			if w.same(was.cell) && a.names([]*change{w.of}, old) {
				ids = append(ids, w.of.id)
			}
		}
	}
	return ids
}

// purged returns the parents for accepting a held purge: itself, and the acceptances of what it saw.
func (a *accepting) purged(purge *change) []changeID {
	ids := []changeID{purge.id}
	for _, old := range a.heldAncestors(purge) {
		for w := range old.writes() {
			ids = append(ids, a.acceptances(old, w.key)...)
		}
	}
	return ids
}
