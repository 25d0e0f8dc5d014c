// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"cmp"
	"slices"
)

// Salvage adds, as held for good, the live writes and old values of other that s does not know and whose origin passes.
// other is a snapshot that cannot be trusted, so nothing in it kills a write of s. But whoever has replaced
// or purged a salvaged write did so in place of what it had replaced, and that tombstone is passed on.
// saw reports whether other was made with knowledge of a revision.
func (s *State) Salvage(other *State, saw, pass func(Origin) bool) {
	past := s.pastToSalvage(other, pass)
	s.reviveLinks(other, pass)
	for _, c := range other.sorted(func(c *change) bool { return (!c.spent || past[c] != 0) && pass(c.src.Origin) }) {
		if known := s.changes[c.id]; known != nil {
			if known.copied && !known.applied() {
				// A held copy has come, but it too lacks the changes in between.
				replaced, guessed := s.replacedIn(other, c, saw)
				known.raw = withMoreParents(known.raw, slices.Concat(replaced, guessed))
				s.noteGuesses(known, known.header())
				s.spread(known)
				r := s.records[known.header().record]
				s.finishPurges(r)
				s.refresh(r)
			}
			continue
		}
		src := *c.src
		src.standing = quarantined
		replaced, guessed := s.replacedIn(other, c, saw)
		dead := c.dead &^ past[c]
		raw := withMoreParents(c.without(dead), slices.Concat(replaced, s.absentAncestors(other, c), guessed))
		salvaged, passesState := &change{id: c.id, unproven: true, dead: dead, unknown: dead, raw: raw, src: &src}, s.passesState(c)
		if r := s.add(salvaged); r != nil {
			if passesState {
				s.endStates(salvaged, other)
			}
			s.finishPurges(r)
			s.refresh(r)
		}
	}
}

// reviveLinks makes alive in other the old values that s lacks and has replaced, so that they are salvaged too. They
// die again at once, and pass the tombstone on. Otherwise that would depend on which snapshot a device happens to have.
func (s *State) reviveLinks(other *State, pass func(Origin) bool) {
	for _, c := range other.changes {
		if c.dead != 0 && s.changes[c.id] == nil && pass(c.src.Origin) {
			if links := s.struck(c) & c.dead &^ c.blanks(); links != 0 {
				c.dead, c.spent = c.dead&^links, false
			}
		}
	}
}

// passesState reports whether s has replaced a change's state, which its snapshot has left out as no news.
func (s *State) passesState(c *change) bool {
	_, has := c.find(keyState)
	writesState := func(child *change) bool {
		w, ok := child.find(keyState)
		return ok && (child.applied() || w.dead())
	}
	replaced := s.purged(c) || slices.Contains(s.tombstones[c.id], tombstoneAt(c, keyState)) || slices.ContainsFunc(s.waiting[c.id], writesState)
	return !has && c.blanks() != 0 && replaced
}

// endStates passes that tombstone on to those of its parents' states that other has replaced, and that are no news either.
func (s *State) endStates(c *change, other *State) {
	for p := range s.parentsOf(c) {
		w, ok := p.find(keyState)
		sameFamily := familyOf(p.header().record) == familyOf(c.header().record)
		if theirs := other.changes[p.id]; ok && sameFamily && !w.notable() && (theirs == nil || theirs.dead&w.bit() != 0) {
			p.kill(w.bit())
			s.spread(p)
		}
	}
}

// replacedIn lists the changes of s whose live writes those of by have replaced in other.
// by's own parents will not do, since s lacks the changes in between. guessed is those of them that lie beyond a break in a line.
func (s *State) replacedIn(other *State, by *change, saw func(Origin) bool) (ids, guessed []changeID) {
	var live []*change
	for twin := s.families[familyOf(by.header().record)]; twin != nil; twin = twin.sibling {
		live = append(live, twin.live...)
	}
	slices.SortFunc(live, byID)
	lines := map[string]line{}
	edited := s.struck(by) != 0 && !s.purged(by)
	for _, w := range by.appendLive(nil) {
		l := lineOf(w, other, s)
		if edited && w.content() {
			// A purge in other may have taken a concurrent value, which the author of that edit never saw.
			l.mayGuess = Folder{State: other}.neverPurged
		}
		lines[w.key] = l
	}
	for _, c := range live {
		theirs := other.changes[c.id]
		// A parent loses every write to a key of its child's, so all such values must have been replaced.
		rivals := slices.DeleteFunc(c.appendLive(nil), func(w write) bool { return lines[w.key].known == nil })
		replaced := func(w write) bool { return (theirs == nil || theirs.dead&w.bit() != 0) && lines[w.key].mayLeadTo(c) }
		spared := func(w write) bool { return (w.key[0] == tagField || w.key[0] == tagFile) && !replaced(w) }
		if saw(c.src.Origin) && slices.ContainsFunc(rivals, replaced) && !slices.ContainsFunc(rivals, spared) {
			if ids = append(ids, c.id); slices.ContainsFunc(rivals, func(w write) bool { return w.content() && !lines[w.key].known[c.id] }) {
				guessed = append(guessed, c.id)
			}
		}
	}
	return ids, guessed
}

// absentAncestors lists the changes that s lacks, and from which one of other's descends. Any of them may yet come,
// without those in between.
func (s *State) absentAncestors(other *State, c *change) []changeID {
	return slices.DeleteFunc(other.replacedAncestors(c), func(id changeID) bool { return s.changes[id] != nil })
}

// line is the changes through which a write descends from earlier ones to its key.
type line struct {
	known map[changeID]bool
	// breaksAt is the highest clock of a write in the line that replaced a forgotten one.
	breaksAt uint64
	// twins lists the IDs of the write's record.
	twins []uint64
	// mayGuess, if not nil, picks the changes that can lie beyond a break.
	mayGuess func(*change) bool
}

// lineOf follows a write of the first state back through the changes that either state knows.
func lineOf(last write, first, second *State) line {
	shown := first.shown(last.of.header().record)
	l := line{known: map[changeID]bool{}, twins: append(shown.ties(shown.heads(nil)), shown.id)}
	for todo := []write{last}; len(todo) > 0; todo = todo[1:] {
		h := todo[0].of.header()
		for i, id := range slices.Collect(h.parentIDs()) {
			earlier, found := write{}, false
			if parent := cmp.Or(first.changes[id], second.changes[id]); parent != nil {
				earlier, found = parent.find(last.key)
			}
			if found && !l.known[id] {
				l.known[id], todo = true, append(todo, earlier)
			} else if !found && todo[0].prior == uint64(i+1) {
				l.breaksAt = max(l.breaksAt, h.clock)
			}
		}
	}
	return l
}

// mayLeadTo reports whether a change is in the line, or is of its record and old enough to lie beyond a break.
func (l line) mayLeadTo(c *change) bool {
	h := c.header()
	return l.known[c.id] || h.clock < l.breaksAt && slices.Contains(l.twins, h.record) && (l.mayGuess == nil || l.mayGuess(c))
}

// withMoreParents returns a change's bytes with parents after its own.
func withMoreParents(raw []byte, ids []changeID) []byte {
	r := reader{rest: raw}
	h := r.header()
	own := slices.Collect(h.parentIDs())
	h.parents = slices.Clone(h.parents)
	for _, id := range ids {
		if !slices.Contains(own, id) {
			h.parents = append(h.parents, id[:]...)
		}
	}
	return append(h.append(nil), r.rest...)
}
