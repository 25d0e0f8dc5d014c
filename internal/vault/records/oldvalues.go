package records

import "slices"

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
func (s *State) oldValues() map[*change]uint64 {
	kept := map[*change]uint64{}
	for _, first := range s.families {
		s.addOldValues(first, kept)
	}
	return kept
}

// addOldValues adds those of one family.
func (s *State) addOldValues(first *record, kept map[*change]uint64) {
	if c := first.changes; first.sibling == nil && (c == nil || c.next == nil && c.dead == 0) {
		return // Most records have never changed.
	}
	depths := map[string]int{}
	keep := func(newestFirst []*change, wanted func(write) bool) {
		clear(depths)
		for _, c := range newestFirst {
			imported := c.header().flags&changeImported != 0
			for w := range c.writes() {
				if !w.dead() || !wanted(w) || w.isReserve() || w.key == keyState && !w.notable() && !imported {
					continue
				}
				if s.shallow && !imported {
					if depths[w.key]++; depths[w.key] > FormerDepth {
						continue
					}
				}
				kept[c] |= w.bit()
			}
		}
	}
	for r := range s.members(first) {
		keep(r.history(), r.remembers)
		keep(s.heldHistory(r), func(w write) bool { return w.key != keyPurge && !s.discarded(w) })
		for _, w := range s.salvagedPast(r) {
			kept[w.of] |= w.bit()
		}
	}
	s.keepOpenGuesses(familyOf(first.id), kept)
}

// heldHistory returns, newest first, the held changes whose dead writes join a record's history if their revisions come
// to apply. After a purge there are none: it does not name them, and their clocks may be above any that it knew.
func (s *State) heldHistory(r *record) (out []*change) {
	for c := range r.all() {
		if c.src.standing == held && c.dead != 0 && !c.unproven {
			out = append(out, c)
		}
	}
	if out == nil || s.mayBePurged(r) {
		return nil
	}
	slices.SortFunc(out, newestFirst)
	return out
}

// mayBePurged reports whether a purge in r's family may have meant r. One that leaves r in sight, and has touched none of
// the twins that are shown with it, was of a twin that had parted.
func (s *State) mayBePurged(r *record) bool {
	for m := range s.members(r) {
		if m.erased != 0 && (m.shown == r.shown || !r.shown.visible) {
			return true
		}
	}
	return false
}
