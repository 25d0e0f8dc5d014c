// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Salvage adds, as held for good, the live writes and old values of other that s does not know and whose origin passes.
// other is a snapshot that cannot be trusted, so nothing in it kills a write of s. But whoever has replaced
// or purged a salvaged write did so in place of what it had replaced, and that tombstone is passed on.
// saw reports whether other was made with knowledge of a revision.
func (s *State) Salvage(other *State, saw, pass func(Origin) bool) {
	past := s.pastToSalvage(other, pass)
	s.reviveLinks(other, pass)
	for _, c := range other.sorted(func(c *Change) bool { return (!c.spent || past[c] != 0) && pass(c.src.Origin) }) {
		if known := s.changes[c.id]; known != nil {
			if known.copied && !known.Applied() {
				// A held copy has come, but it too lacks the changes in between.
				replaced, guessed := s.replacedIn(other, c, saw)
				known.raw = codec.WithMoreParents(known.raw, slices.Concat(replaced, guessed))
				s.noteGuesses(known, known.Header())
				s.spread(known)
				r := s.records[known.Header().Record]
				s.finishPurges(r)
				s.refresh(r)
			}
			continue
		}
		src := *c.src
		src.standing = quarantined
		replaced, guessed := s.replacedIn(other, c, saw)
		dead := c.dead &^ past[c]
		raw := codec.WithMoreParents(c.Without(dead), slices.Concat(replaced, s.absentAncestors(other, c), guessed))
		salvaged, passesState := &Change{id: c.id, unproven: true, dead: dead, unknown: dead, raw: raw, src: &src}, s.passesState(c)
		if r := s.Add(salvaged); r != nil {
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
			if links := s.struck(c) & c.dead &^ c.Blanks(); links != 0 {
				c.dead, c.spent = c.dead&^links, false
			}
		}
	}
}

// passesState reports whether s has replaced a change's state, which its snapshot has left out as no news.
func (s *State) passesState(c *Change) bool {
	_, has := c.Find(codec.KeyState)
	writesState := func(child *Change) bool {
		w, ok := child.Find(codec.KeyState)
		return ok && (child.Applied() || w.Dead())
	}
	replaced := s.Purged(c) || slices.Contains(s.tombstones[c.id], tombstoneAt(c, codec.KeyState)) || slices.ContainsFunc(s.waiting[c.id], writesState)
	return !has && c.Blanks() != 0 && replaced
}

// endStates passes that tombstone on to those of its parents' states that other has replaced, and that are no news either.
func (s *State) endStates(c *Change, other *State) {
	for p := range s.ParentsOf(c) {
		w, ok := p.Find(codec.KeyState)
		if theirs := other.changes[p.id]; ok && sameFamily(p, c) && !w.Notable() && (theirs == nil || theirs.dead&w.Bit() != 0) {
			p.kill(w.Bit())
			s.spread(p)
		}
	}
}

// replacedIn lists the changes of s whose live writes those of by have replaced in other.
// by's own parents will not do, since s lacks the changes in between. guessed is those of them that lie beyond a break in a line.
func (s *State) replacedIn(other *State, by *Change, saw func(Origin) bool) (ids, guessed []codec.ChangeID) {
	var live []*Change
	for twin := s.families[codec.FamilyOf(by.Header().Record)]; twin != nil; twin = twin.sibling {
		live = append(live, twin.live...)
	}
	slices.SortFunc(live, byID)
	lines := map[string]line{}
	edited := s.struck(by) != 0 && !s.Purged(by)
	for _, w := range by.AppendLive(nil) {
		l := LineOf(w, other, s)
		if edited && w.Content() {
			// A purge in other may have taken a concurrent value, which the author of that edit never saw.
			l.mayGuess = other.NeverPurged
		}
		lines[w.Key] = l
	}
	for _, c := range live {
		theirs := other.changes[c.id]
		// A parent loses every write to a key of its child's, so all such values must have been replaced.
		rivals := slices.DeleteFunc(c.AppendLive(nil), func(w Write) bool { return lines[w.Key].Known == nil })
		replaced := func(w Write) bool { return (theirs == nil || theirs.dead&w.Bit() != 0) && lines[w.Key].MayLeadTo(c) }
		spared := func(w Write) bool { return (w.Key[0] == codec.TagField || w.Key[0] == codec.TagFile) && !replaced(w) }
		if saw(c.src.Origin) && slices.ContainsFunc(rivals, replaced) && !slices.ContainsFunc(rivals, spared) {
			if ids = append(ids, c.id); slices.ContainsFunc(rivals, func(w Write) bool { return w.Content() && !lines[w.Key].Known[c.id] }) {
				guessed = append(guessed, c.id)
			}
		}
	}
	return ids, guessed
}

// absentAncestors lists the changes that s lacks, and from which one of other's descends. Any of them may yet come,
// without those in between.
func (s *State) absentAncestors(other *State, c *Change) []codec.ChangeID {
	return slices.DeleteFunc(other.replacedAncestors(c), func(id codec.ChangeID) bool { return s.changes[id] != nil })
}
