package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot keeps every value that has been replaced, until its record is purged. Nothing here can tell which old
// password a site still takes, so any bound by count, age or size would sooner or later drop that one.

// FormerDepth is how many old values of a field the snapshots of the first five releases have.
const FormerDepth = 10

// KeepFormerDepth makes the snapshots of s like those. Vaults still store such snapshots, and tests of reading them need new ones.
func (s *State) KeepFormerDepth() { s.shallow = true }

// KeepsAll reports whether the snapshots of s have every old value that s has.
func (s *State) KeepsAll() bool { return !s.shallow }

// Changes returns how many changes s has, current or not. The size of a snapshot follows that.
func (s *State) Changes() int { return len(s.changes) }

// oldValues returns the dead writes that a snapshot keeps: all but bookkeeping, and what the owner has purged or discarded.
func (s *State) oldValues() map[*Change]uint64 {
	kept := map[*Change]uint64{}
	for _, first := range s.families {
		s.addOldValues(first, kept)
	}
	return kept
}

// addOldValues adds those of one family.
func (s *State) addOldValues(first *Merged, kept map[*Change]uint64) {
	if c := first.Changes; first.sibling == nil && (c == nil || c.Next == nil && c.dead == 0) {
		return // Most records have never changed.
	}
	depths := map[string]int{}
	keep := func(newestFirst []*Change, wanted func(Write) bool) {
		clear(depths)
		for _, c := range newestFirst {
			imported := c.Header().Flags&codec.ChangeImported != 0
			_, isCopy := c.Repeats() // Its death outdates the other copies.
			for w := range c.Writes() {
				if !w.Dead() || !wanted(w) || w.IsReserve() || w.Key == codec.KeyStubs || w.Key == codec.KeyState && !w.Notable() && !imported && !isCopy && s.shallow {
					continue
				}
				if s.shallow && !imported {
					if depths[w.Key]++; depths[w.Key] > FormerDepth {
						continue
					}
				}
				kept[c] |= w.Bit()
			}
		}
	}
	for r := range s.Members(first) {
		keep(r.History(), r.Remembers)
		keep(s.heldHistory(r), s.keepsHeld)
		for _, w := range s.SalvagedPast(r) {
			kept[w.Of] |= w.Bit()
		}
	}
	s.keepOpenGuesses(codec.FamilyOf(first.id), kept)
}

// keepsHeld reports whether a dead write of heldHistory is kept.
func (s *State) keepsHeld(w Write) bool {
	return w.Key != codec.KeyPurge && !w.Erased() && (!w.Of.void || s.acceptedBeside(w)) && (!s.discarded(w) || s.accepted(w))
}

// acceptedBeside reports whether a held copy repeats the same write as one that applies. Only the first shows that an edit
// which replaced it has outdated the second.
func (s *State) acceptedBeside(w Write) bool {
	return slices.ContainsFunc(s.records[w.Of.Header().Record].copies, func(c *Change) bool {
		own, has := c.Find(w.Key)
		return has && c.Applied() && !c.void && !own.Dead() && s.First(own) == s.First(w)
	})
}

// accepted reports whether a held write has an acceptance that applies. That beats a discard, and leads by way of the
// write to what this had replaced.
func (s *State) accepted(w Write) bool {
	return slices.ContainsFunc(s.records[w.Of.Header().Record].copies, func(c *Change) bool {
		id, accepts := c.Accepts()
		own, has := c.Find(w.Key)
		return accepts && id == w.Of.id && c.Applied() && has && !own.Erased()
	})
}

// heldHistory returns, newest first, the held changes that have dead writes, but for those of SalvagedPast. A purge that goes by a
// clock leaves only those that follow it: it does not name the others, and their clocks may be above any that it knew.
func (s *State) heldHistory(r *Merged) (out []*Change) {
	for c := range r.All() {
		if !c.Applied() && c.dead != 0 && !c.salvaged() {
			out = append(out, c)
		}
	}
	if out != nil && s.mayBePurged(r) {
		later := s.afterPurges(r)
		out = slices.DeleteFunc(out, func(c *Change) bool { return !later[c.id] })
	}
	slices.SortFunc(out, NewestFirst)
	return out
}

// afterPurges returns the changes that descend from one which was written after r's purges, and has outlived them all.
func (s *State) afterPurges(r *Merged) map[codec.ChangeID]bool {
	erased, later := s.ErasedIn(r), map[codec.ChangeID]bool{}
	for _, c := range slices.Backward(slices.SortedFunc(r.All(), NewestFirst)) {
		h := c.Header()
		follows := c.Applied() && h.Flags&codec.ChangeAfterPurge != 0 && h.Clock > erased
		for id := range h.ParentIDs() {
			follows = follows || later[id]
		}
		later[c.id] = follows
	}
	return later
}

// mayBePurged reports whether a purge in r's family may have meant r. One that leaves r in sight, and has touched none of
// the twins that are shown with it, was of a twin that had parted.
func (s *State) mayBePurged(r *Merged) bool {
	for m := range s.Members(r) {
		if m.erased != 0 && (m.shown == r.shown || !r.shown.visible) {
			return true
		}
	}
	return false
}
