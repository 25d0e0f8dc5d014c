package records

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A snapshot can lack old values that a device still has elsewhere: an earlier release kept ten of a field, and one that
// is written over holes has none of theirs. A snapshot also lacks what was purged, and keeps no trace of that. But a
// purge takes the record's creation too. So while that is alive, a missing old value was only left out.

// Regain adds to the history of s the old values that it lacks and other has, and reports whether there were any. It
// changes no value that is current or held. saw reports whether the snapshots of s cover a revision, and applies
// whether that revision applies.
func (s *State) Regain(other *State, saw, applies func(Origin) bool) (found bool) {
	born := s.sharedCreations(other)
	changes := other.sorted(func(c *change) bool {
		h := c.header()
		since, shared := born[h.record]
		return shared && h.clock >= since && c.applied() && saw(c.src.Origin) && applies(c.src.Origin) && !s.unnamed[c.src.Origin]
	})
	slices.SortFunc(changes, newestFirst) // Each may be what has replaced the next.
	next := s.successors()
	var stale []*record
	for _, c := range changes {
		if r := s.regain(c, other.records[c.header().record], next); r != nil {
			stale, found = touch(stale, r), true
		}
	}
	for _, r := range stale {
		if r.stale { // or else it was refreshed with its family
			s.refresh(r)
		}
	}
	return found
}

// sharedCreations returns the clocks at which other's records were created, if those creations are still alive in s.
func (s *State) sharedCreations(other *State) map[uint64]uint64 {
	creates := func(c *change) bool {
		if c == nil || !c.applied() {
			return false
		}
		w, ok := c.find(keyCreated)
		return ok && !w.dead()
	}
	born := map[uint64]uint64{}
	for id, r := range other.records {
		for _, c := range r.live {
			if !creates(c) {
				continue
			}
			if !creates(s.changes[c.id]) {
				delete(born, id)
				break
			}
			born[id] = max(born[id], c.header().clock)
		}
	}
	return born
}

// regain adds the missing old values of a change in another state's record. It returns the record to refresh, or nil.
func (s *State) regain(c *change, theirs *record, next successors) *record {
	h, known := c.header(), s.changes[c.id]
	r := s.records[h.record]
	if r == nil || h.clock <= s.erasedIn(r) || s.tombstones.purges(c) || slices.ContainsFunc(next[c.id], (*change).isPurge) {
		return nil
	}
	gaveUp := s.lacks[c.src.ref()]
	var missing uint64
	for w := range c.writes() {
		if w.notable() && !w.isReserve() && theirs.remembers(w) {
			missing |= w.bit()
		}
	}
	var replaced uint64
	for _, child := range next[c.id] {
		replaced |= child.replaces(c)
	}
	old := &change{id: c.id, alias: c.alias, src: c.src, raw: c.without(h.all() &^ missing), dead: h.all()}
	switch {
	case known != nil && known.applied():
		missing &= known.blanks() & (replaced | ^known.unknown)
		old.raw, old.dead = known.filledFrom(c, missing), known.dead
	case known != nil && (!known.spent || known.alias != nil):
		return nil
	case gaveUp || known != nil:
		// No snapshot has judged these writes, and one that nothing here has replaced may yet come to be current.
		if missing&^replaced != 0 {
			return nil
		}
	}
	// A false snapshot may have given another change this ID.
	if _, sound := checkChange(old.raw); !sound || missing&^old.blanks() == 0 || s.endsLiveWrite(old) {
		return nil
	}
	if known == nil {
		_, wasGone := s.gone[c.id]
		delete(s.gone, c.id)
		// Only unproven keeps its old values under a tombstone, or in an edit that was given up.
		old.copied, old.unproven = c.copied || wasGone, c.unproven || gaveUp || s.tombstones[c.id] != nil
		for id := range h.parentIDs() {
			next[id] = append(next[id], old)
		}
		return s.add(old)
	}
	if !known.applied() { // It was salvaged, and has been replaced.
		known.src, known.also, known.unknown, known.unproven = c.src, nil, 0, true
		old.raw = withMoreParents(old.raw, slices.Collect(known.header().parentIDs()))
	}
	known.raw, known.unknown, known.unproven = old.raw, known.unknown&^missing, known.unproven || s.lacks[known.src.ref()]
	return r
}

// endsLiveWrite reports whether adding a change would kill a write. Peers check a snapshot by those that are alive.
func (s *State) endsLiveWrite(c *change) bool {
	for p := range s.parentsOf(c) {
		if c.replaces(p)&^p.dead != 0 {
			return true
		}
	}
	return false
}

// filledFrom returns a change's bytes with some of its blank writes taken from another copy of it.
func (c *change) filledFrom(other *change, writes uint64) []byte {
	ours, theirs := reader{rest: c.raw}, reader{rest: other.raw}
	h := ours.header()
	if o := theirs.header(); o.count != h.count || o.record != h.record {
		return c.raw
	}
	raw := h.append(nil)
	for i := range h.count {
		w, fill := write{ours.cell(), c, i}, theirs.cell()
		if writes&w.bit() != 0 {
			w.cell = fill
		}
		raw = w.append(raw)
	}
	return raw
}

func (o Origin) ref() format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }
