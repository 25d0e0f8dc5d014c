package records

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot can lack old values that a device still has elsewhere: an earlier release kept ten of a field, and one that
// is written over holes has none of theirs. A snapshot also lacks what was purged, and keeps no trace of that. But a
// purge takes the record's creation too. So while that is alive, a missing old value was only left out.

// Regain adds to the history of s the old values that it lacks and other has, and reports whether there were any. It
// changes no value that is current or held. saw reports whether the snapshots of s cover a revision, and applies
// whether that revision applies.
func (s *State) Regain(other *State, saw, applies func(Origin) bool) (found bool) {
	born := s.sharedCreations(other)
	changes := other.sorted(func(c *Change) bool {
		h := c.Header()
		since, shared := born[h.Record]
		return shared && h.Clock >= since && c.Applied() && saw(c.src.Origin) && applies(c.src.Origin) && !s.unnamed[c.src.Origin]
	})
	slices.SortFunc(changes, NewestFirst) // Each may be what has replaced the next.
	next := s.successors()
	var stale []*Merged
	for _, c := range changes {
		if r := s.regain(c, other.records[c.Header().Record], next); r != nil {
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
	creates := func(c *Change) bool {
		if c == nil || !c.Applied() {
			return false
		}
		w, ok := c.Find(codec.KeyCreated)
		return ok && !w.Dead()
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
			born[id] = max(born[id], c.Header().Clock)
		}
	}
	return born
}

// regain adds the missing old values of a change in another state's record. It returns the record to refresh, or nil.
func (s *State) regain(c *Change, theirs *Merged, next successors) *Merged {
	h, known := c.Header(), s.changes[c.id]
	r := s.records[h.Record]
	if r == nil || h.Clock <= s.ErasedIn(r) || s.MayHaveErased(c) || s.tombstones.purges(c) || slices.ContainsFunc(next[c.id], (*Change).IsPurge) {
		return nil
	}
	gaveUp := s.lacks[c.src.ref()]
	var missing uint64
	for w := range c.Writes() {
		if w.Notable() && !w.IsReserve() && theirs.Remembers(w) {
			missing |= w.Bit()
		}
	}
	var replaced uint64
	for _, child := range next[c.id] {
		replaced |= child.replaces(c)
	}
	old := &Change{id: c.id, alias: c.alias, src: c.src, raw: c.Without(h.All() &^ missing), dead: h.All()}
	switch {
	case known != nil && known.Applied():
		missing &= known.Blanks() & (replaced | ^known.unknown)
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
	if _, sound := codec.CheckChange(old.raw); !sound || missing&^old.Blanks() == 0 || s.endsLiveWrite(old) {
		return nil
	}
	if known == nil {
		_, wasGone := s.gone[c.id]
		delete(s.gone, c.id)
		// Only unproven keeps its old values under a tombstone, or in an edit that was given up.
		old.copied, old.unproven = c.copied || wasGone, c.unproven || gaveUp || s.tombstones[c.id] != nil
		for id := range h.ParentIDs() {
			next[id] = append(next[id], old)
		}
		return s.Add(old)
	}
	if !known.Applied() { // It was salvaged, and has been replaced.
		known.src, known.also, known.unknown, known.unproven = c.src, nil, 0, true
		old.raw = codec.WithMoreParents(old.raw, slices.Collect(known.Header().ParentIDs()))
	}
	known.raw, known.unknown, known.unproven = old.raw, known.unknown&^missing, known.unproven || s.lacks[known.src.ref()]
	return r
}

// endsLiveWrite reports whether adding a change would kill a write. Peers check a snapshot by those that are alive.
func (s *State) endsLiveWrite(c *Change) bool {
	for p := range s.ParentsOf(c) {
		if c.replaces(p)&^p.dead != 0 {
			return true
		}
	}
	return false
}

// filledFrom returns a change's bytes with some of its blank writes taken from another copy of it.
func (c *Change) filledFrom(other *Change, writes uint64) []byte {
	ours, theirs := codec.Reader{Rest: c.raw}, codec.Reader{Rest: other.raw}
	h := ours.Header()
	if o := theirs.Header(); o.Count != h.Count || o.Record != h.Record {
		return c.raw
	}
	raw := h.Append(nil)
	for i := range h.Count {
		w, fill := Write{ours.Cell(), c, i}, theirs.Cell()
		if writes&w.Bit() != 0 {
			w.Cell = fill
		}
		raw = w.Append(raw)
	}
	return raw
}

func (o Origin) ref() format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }
