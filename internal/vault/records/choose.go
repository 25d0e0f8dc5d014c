package records

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// prefixes resolves abbreviated IDs against candidates offered one at a time.
type prefixes[T comparable] struct {
	what    string
	lengths []int
	found   map[string][]T // at most two each
}

func newPrefixes[T comparable](what string, ids []string) *prefixes[T] {
	p := &prefixes[T]{what: what, found: map[string][]T{}}
	for _, id := range ids {
		if p.found[id] = nil; id != "" && !slices.Contains(p.lengths, len(id)) {
			p.lengths = append(p.lengths, len(id))
		}
	}
	return p
}

func (p *prefixes[T]) offer(id string, v T) {
	for _, n := range p.lengths {
		prefix := id[:min(n, len(id))]
		if found, ok := p.found[prefix]; ok && len(found) < 2 && !slices.Contains(found, v) {
			p.found[prefix] = append(found, v)
		}
	}
}

func (p *prefixes[T]) resolve() (out []T, err error) {
	for _, id := range slices.Sorted(maps.Keys(p.found)) {
		switch len(p.found[id]) {
		case 0:
			return nil, fmt.Errorf("%s %q %w", p.what, id, ErrNotFound)
		case 2:
			return nil, fmt.Errorf("%w ID: more than one %s starts with %q", ErrInvalid, p.what, id)
		}
		out = append(out, p.found[id][0])
	}
	return out, nil
}

// values returns the writes with these IDs for each record, newest first.
func (s *State) values(ids []string) (map[uint64][]write, error) {
	type place struct {
		of    *change
		index int
	}
	p := newPrefixes[place]("value", ids)
	for r := range s.allShown() {
		// A conflict may list a write that is not notable, such as the mark of an edit.
		conflict := s.inConflict(r)
		for c := range r.all() {
			for w := range c.writes() {
				if (r.remembers(w) || !w.dead()) && w.notable() || conflict && c.applied() && !w.dead() && !w.isReserve() {
					p.offer(w.handle(), place{c, w.index})
				}
			}
		}
		if r.tally.held > 0 {
			for _, w := range r.stranded(r.heads(nil)) {
				p.offer(w.handle(), place{w.of, w.index})
			}
		}
		for _, w := range append(r.recalled(r.heads(nil)), s.salvagedPast(r)...) {
			p.offer(w.handle(), place{w.of, w.index})
		}
	}
	places, err := p.resolve()
	slices.SortStableFunc(places, func(a, b place) int { return newestFirst(a.of, b.of) })
	out, seen := map[uint64][]write{}, map[place]bool{}
	for _, at := range places {
		for w := range at.of.writes() {
			if id := s.shown(at.of.header().record).id; w.index == at.index && !seen[at] {
				if w.isPastReserve() && !s.shown(id).heads(nil).holdsPast(w) {
					w = w.plain() // It is an old value, and not a held one.
				}
				out[id], seen[at] = append(out[id], w), true
			}
		}
	}
	return out, err
}

// Choose drafts making the values with these IDs, or unique prefixes, current. That
// resolves a conflict, restores from history or accepts a held write. Of several held
// writes to one field the newest is taken.
func (s *State) Choose(now int64, random io.Reader, ids ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error { return e.chooseAll(ids, func(*record, []write) error { return nil }) })
}

// Choice is the ID of a value, and the Version of its record that the owner was looking at.
type Choice struct{ ID, Base string }

// Resolve is Choose, but fails with ErrChanged rather than replace a value, or a delete, that is not in the choice's base.
func (s *State) Resolve(now int64, random io.Reader, choices ...Choice) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		ids, seen := make([]string, len(choices)), map[changeID]bool{}
		for i, c := range choices {
			_, base, ok := parseVersion(c.Base)
			if ids[i] = c.ID; !ok {
				return fmt.Errorf("%w version for the value %.60q", ErrInvalid, c.ID)
			}
			for _, id := range base {
				seen[id] = true
			}
		}
		return e.chooseAll(ids, func(r *record, chosen []write) error {
			keys := map[string]bool{}
			for _, w := range chosen {
				keys[w.plain().key] = true
			}
			for _, w := range r.heads(nil) {
				if !seen[w.of.id] && (keys[w.key] || keys[keyPurge] || w.key == keyState && w.removes()) {
					return changed(s.name(r))
				}
			}
			return nil
		})
	})
}

func (e *editor) chooseAll(ids []string, check func(*record, []write) error) error {
	values, err := e.s.values(ids)
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(values)) {
		r := e.s.shown(id)
		if err := check(r, values[id]); err != nil {
			return err
		}
		if err := e.choose(r, values[id]); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) choose(r *record, chosen []write) error {
	if slices.ContainsFunc(chosen, func(w write) bool { return w.key == keyPurge }) {
		e.purge(r)
		return nil
	}
	var writes []staged
	h, at, spill := r.heads(nil), map[string]int{}, e.s.spillFrom(r)
	for _, w := range chosen {
		if w = w.plain(); w.content() && w.dead() {
			w.key = h.keyFor(w.key[0], w.key[1:]) // The name may have been given another spelling since.
		}
		i, again := at[w.key]
		switch {
		case !again:
			i, at[w.key], writes = len(writes), len(writes), append(writes, h.over(w.cell))
		case w.of.applied() && !w.same(writes[i].cell):
			return fmt.Errorf("%w choice: two values for %q of %q", ErrInvalid, label(w.key), e.s.name(r))
		}
		switch {
		case w.of.applied():
		case spill.of(w):
			e.markDiscarded([]write{w})
		default:
			writes[i].replaces = append(writes[i].replaces, w.of.id)
		}
	}
	if i, ok := at[keyPath]; ok {
		writes[i].value = e.freePath(writes[i].value, r)
	}
	if _, ok := at[keyState]; !ok && r.trashed {
		writes = append(writes, h.over(stateCell(stateRestored)))
	} else if !ok && h.nameless() {
		writes = append(writes, h.over(stateCell(stateEdited))) // With a state of its choosing, it gets a path too.
	}
	e.change(r, writes, nil)
	return nil
}
