package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// This file works out what becomes of the copies that carried.go describes.

// lineOf returns a change's ID, and those of the changes for whose writes to a key it stands. The first write's is last.
func (s *State) lineOf(id codec.ChangeID) []codec.ChangeID {
	line := []codec.ChangeID{id}
	for c := s.changes[id]; c != nil; c = s.changes[id] {
		var isCopy bool
		if id, isCopy = c.Repeats(); !isCopy || slices.Contains(line, id) { // A forged snapshot could have a loop.
			break
		}
		line = append(line, id)
	}
	return line
}

// FirstOf returns the change for whose write another stands, directly or not. For any but a copy that is itself.
func (s *State) FirstOf(id codec.ChangeID) codec.ChangeID {
	line := s.lineOf(id)
	return line[len(line)-1]
}

// outdate finds the outdated and void changes of r's family. It goes only by what snapshots keep, so that a checkpoint changes no result.
func (s *State) outdate(r *Merged) {
	s.voidLateReserves(r)
	s.noteLeftovers(r)
	var copies []*Change
	for m := range s.Members(r) {
		copies = append(copies, m.copies...)
	}
	if copies == nil {
		return
	}
	f := s.fateIn(r)
	for _, c := range copies {
		for w := range c.Writes() {
			if s.setVoid(c, f.voids(w)); c.Applied() {
				// What would show that a purged removal has been replaced is erased with it.
				c.outdated = f.replaced[s.firstAt(c.id, w.Key)] || w.Content() && w.Unset() && w.Purged()
			} else {
				c.outdated = f.addsNothing(w)
			}
		}
	}
}

// addsNothing reports whether a write is an acceptance whose original is known. If it is held, the owner settles just that.
func (f fate) addsNothing(w Write) bool {
	id, accepts := w.Of.Accepts()
	original, kept := f.writeAt(id, w.Key)
	discarded := f.discards[id] != nil
	settled := discarded
	for _, list := range f.lists {
		if erased, seen := list.seen[w.Of.id]; seen && erased == 0 && !discarded && kept && !original.Dead() {
			return false // The purge has left the value in this write alone.
		}
		settled = settled || list.seen[id] != 0
	}
	return accepts && w.Flags&codec.WriteRevives == 0 && (kept && original.Same(w.Cell) || !kept && settled)
}

// fate is what has become of the originals in one family.
type fate struct {
	*State
	// replaced has the first writes that an edit has replaced, themselves or in a copy.
	replaced map[Slot]bool
	// lists has the purges of the history, by edit.
	lists map[uint64]*purgedPast
	// purged has what purges of the record have seen, and dropped also what went with a record that was discarded whole.
	purged, dropped map[codec.ChangeID]bool
	// discards has, for each discarded change, those with the marks.
	discards map[codec.ChangeID][]codec.ChangeID
	// relayed has the copies that have given way to another of the same write.
	relayed map[codec.ChangeID]bool
}

// purgedPast is one purge of the history.
type purgedPast struct {
	// seen has the changes that its author had, with the writes that it erases.
	seen map[codec.ChangeID]uint64
	// spared has the first writes of what it has left, and applies says for each of their keys whether any does.
	spared  map[Slot]bool
	applies map[string]bool
}

func (s *State) fateIn(r *Merged) fate {
	type set = map[codec.ChangeID]bool
	f := fate{s, map[Slot]bool{}, map[uint64]*purgedPast{}, set{}, set{}, map[codec.ChangeID][]codec.ChangeID{}, set{}}
	for m := range s.Members(r) {
		for _, c := range m.copies {
			for id := range c.Header().ParentIDs() {
				f.relayed[id] = f.relayed[id] || c.Applied() && s.FirstOf(id) == s.FirstOf(c.id)
			}
		}
		for _, c := range m.live {
			if c.Applied() {
				f.noteLists(c)
			}
		}
	}
	erased := s.ErasedIn(r)
	for m := range s.Members(r) {
		for c := range m.All() {
			if c.Applied() && c.Header().Clock > erased || erased == 0 {
				f.noteWrites(c)
			}
		}
	}
	return f
}

func (f fate) noteLists(c *Change) {
	for _, w := range c.AppendLive(nil) {
		switch id, discards := w.Discards(); {
		case w.Key == codec.KeyErased:
			if f.lists[c.src.Edit] == nil {
				f.lists[c.src.Edit] = &purgedPast{map[codec.ChangeID]uint64{}, map[Slot]bool{}, map[string]bool{}}
			}
			for m := range w.Mentions() {
				f.lists[c.src.Edit].seen[m.ID] |= m.Writes
			}
		case w.Key == codec.KeyPurged:
			for m := range w.Mentions() {
				f.purged[m.ID], f.dropped[m.ID] = f.purged[m.ID] || m.Writes != codec.OnlyHeldCopies, true
			}
		case discards:
			f.discards[id] = append(f.discards[id], c.id)
		}
	}
}

// noteWrites notes the first writes that a change shows to have been replaced or spared.
func (f fate) noteWrites(c *Change) {
	original, isCopy := c.Repeats()
	for w := range c.Writes() {
		own := f.firstAt(c.id, w.Key)
		for _, list := range f.lists {
			if erased, seen := list.seen[c.id]; seen && (erased&w.Bit() == 0 || w.Unset() && !w.Dead()) {
				list.spared[own], list.applies[w.Key] = true, list.applies[w.Key] || c.Applied()
			}
		}
		if w.Erased() || codec.Label(w.Key) == "" || !c.Applied() && (!w.Dead() || f.discards[c.id] != nil && !f.keepsHeld(w)) {
			continue
		}
		if isCopy && c.Applied() {
			f.replaced[own] = f.replaced[own] || w.Dead() && !f.relayed[c.id]
		}
		for id := range c.Header().ParentIDs() {
			if first := f.firstAt(id, w.Key); first != own && id != original && !c.isKept() && !c.guessed[id] {
				f.replaced[first] = true
			}
		}
	}
}

// firstAt returns the write for which a change's write to a key stands. The acceptances of a reserve stand for each other alone.
func (s *State) firstAt(id codec.ChangeID, key string) Slot {
	first := s.FirstOf(id)
	if first == id {
		return Slot{id, key}
	}
	switch w, ok := s.writeAt(id, key); {
	case !ok:
		return Slot{id, key}
	case w.Flags&codec.WriteRevives != 0:
		return Slot{first, codec.ReserveKey(key)}
	}
	return Slot{first, key}
}

func (s *State) writeAt(id codec.ChangeID, key string) (Write, bool) {
	if c := s.changes[id]; c != nil {
		return c.Find(key)
	}
	return Write{}, false
}

// voids reports whether a purge that had not seen a copy has erased the value that it repeats.
func (f fate) voids(w Write) bool {
	line := f.lineOf(w.Of.id)
	if f.VoidedBy(w.Of) != nil {
		return true
	}
	if w.Of.Revives() {
		return false
	}
	if slices.ContainsFunc(line, func(id codec.ChangeID) bool { return f.purged[id] || f.dropped[id] && !w.Of.Applied() }) {
		return true
	}
	for _, list := range f.lists {
		nearest := slices.IndexFunc(line, func(id codec.ChangeID) bool { _, seen := list.seen[id]; return seen })
		first := f.firstAt(w.Of.id, w.Key)
		if nearest <= 0 || codec.Label(w.Plain().Key) == "" || list.spared[first] {
			continue
		}
		id := line[nearest]
		// A purge of the history ends no present value, and an acceptance beats a discard that crosses it.
		applies, succeeded := list.applies[w.Key]
		replaced, removed := succeeded && (w.Dead() || f.replaced[first]), !succeeded && !f.dropped[id]
		discarded := slices.ContainsFunc(f.discards[id], func(mark codec.ChangeID) bool { _, seen := list.seen[mark]; return seen || !w.Dead() })
		isPast := !w.Of.Applied() || !discarded && (applies || replaced || removed || w.IsReserve())
		if may, sure := f.erases(list.seen[id], id, w.Key); isPast && (sure || may && (applies || !w.Of.Applied())) {
			return true
		}
	}
	return false
}

// erases reports whether a list's set of writes has a change's write to a key. Another purge may have left a snapshot without that.
func (f fate) erases(writes uint64, id codec.ChangeID, key string) (may, sure bool) {
	if w, kept := f.writeAt(id, key); kept {
		return writes&w.Bit() != 0, writes&w.Bit() != 0
	}
	if c := f.changes[id]; c != nil {
		return writes != 0, writes != 0 && c.Blanks()&^writes == 0
	}
	return writes != 0, writes == codec.EveryWrite
}

// First returns the write for which another stands.
func (s *State) First(w Write) Slot { return s.firstAt(w.Of.id, w.Key) }

// FirstsBefore returns the first writes that a write has replaced, directly or not, themselves or in a copy.
func (s *State) FirstsBefore(last Write) map[Slot]bool {
	firsts, visited := map[Slot]bool{}, map[codec.ChangeID]bool{}
	for todo := []*Change{last.Of}; len(todo) > 0; todo = todo[1:] {
		for id := range todo[0].Header().ParentIDs() {
			if visited[id] || todo[0].guessed[id] {
				continue
			}
			visited[id], firsts[s.firstAt(id, last.Key)] = true, true
			if w, ok := s.writeAt(id, last.Key); ok {
				todo = append(todo, w.Of)
			}
		}
	}
	delete(firsts, s.First(last))
	return firsts
}
