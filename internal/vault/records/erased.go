package records

import (
	"iter"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge erases only what its author had seen: the changes that it names, and the writes that those had replaced.
// A purge of the history ends no present value. So it names the old ones in a list, and not as its parents.
// Purges of earlier releases go by a clock; see survivors.go.

// Erased reports whether a dead write has been purged by name.
func (w Write) Erased() bool { return w.Of.dead&w.Of.erased&w.Bit() != 0 }

// Purged is Erased, for a live write too. A purged old value is live again once a removal holds what had replaced it.
func (w Write) Purged() bool { return w.Of.erased&w.Bit() != 0 }

// Intact reports whether a change has all its writes, and will in a snapshot.
func (c *Change) Intact() bool { return c.Blanks() == 0 && c.dead&c.erased == 0 }

// PastErased reports whether a purge of the history has seen a change, and so has erased all that it replaced.
func (c *Change) PastErased() bool { return c.pastErased }

// PriorErased reports whether such a purge has erased a value that the write replaced.
func (w Write) PriorErased() bool { return w.Of.pastErased && w.Prior != 0 }

// PurgesHistory reports whether a write is the purge of a record's history alone.
func (w Write) PurgesHistory() bool {
	return w.Key == codec.KeyPurge && w.Of.Header().Flags&codec.ChangeExact != 0 && w.Value == codec.PurgeCell(true).Value
}

// erase marks what the purges in r's family have erased.
func (s *State) erase(r *Merged) {
	purges, lists := map[uint64][]*Change{}, map[uint64][]Write{} // by edit
	for m := range s.Members(r) {
		for _, c := range m.erasers {
			if list, ok := c.Find(codec.KeyErased); ok && c.Applied() {
				lists[c.src.Edit] = append(lists[c.src.Edit], list)
			} else if c.spent && c.IsPurge() { // It applies, or has been accepted.
				purges[c.src.Edit] = append(purges[c.src.Edit], c)
			}
		}
	}
	for _, parts := range lists {
		s.eraseListed(parts)
	}
	for _, parts := range purges {
		s.eraseNamed(parts)
	}
}

func (s *State) eraseListed(parts []Write) {
	meant, seen := map[uint64]bool{}, map[*Change]uint64{}
	for _, list := range parts {
		for m := range list.Mentions() {
			for _, c := range append(slices.Clip(s.aliases[m.ID]), s.changes[m.ID]) {
				if c != nil && sameFamily(c, list.Of) {
					c.erased, c.pastErased = c.erased|m.Writes, true
					meant[c.Header().Record], seen[c] = list.Of.Header().Flags&codec.ChangeMoved == 0, c.Header().All()
				}
			}
		}
	}
	s.eraseAncestors(seen, meant)
}

// Mentioned yields the writes that a list names, of those that s has.
func (s *State) Mentioned(list Write) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for m := range list.Mentions() {
			if c := s.changes[m.ID]; c != nil {
				for w := range c.Writes() {
					if m.Writes&w.Bit() != 0 && !yield(w) {
						return
					}
				}
			}
		}
	}
}

// BasesKeepErased reports whether the snapshots that s began from have both the purge of a history and a value that it
// erases. Releases up to 0.6.0 write such snapshots, since they ignore its list.
func (s *State) BasesKeepErased() bool { return s.basesKeepErased }

// keepErased reports whether a list among some merged entries erases a value among them, which a new snapshot would leave out.
func (s *State) keepErased(entries []*Change) bool {
	erased := map[*Change]uint64{}
	for _, c := range entries {
		if !c.Applied() || c.Header().Flags&codec.ChangeExact == 0 {
			continue
		}
		if list, ok := c.Find(codec.KeyErased); ok {
			for w := range s.Mentioned(list) {
				if w.Erased() && w.IsValue() {
					erased[w.Of] |= w.Bit()
				}
			}
		}
	}
	if len(erased) == 0 {
		return false
	}
	kept := s.oldValues()
	return slices.ContainsFunc(entries, func(c *Change) bool { return erased[c]&^kept[c] != 0 })
}

// eraseNamed carries out the purges of one edit. It has one for each twin that it is meant for, and the others keep their histories.
func (s *State) eraseNamed(purges []*Change) {
	meant, seen := map[uint64]bool{}, map[*Change]uint64{}
	for _, purge := range purges {
		meant[purge.Header().Record] = purge.Header().Flags&codec.ChangeSweeps == 0
		for p := range s.ParentsOf(purge) {
			if sameFamily(p, purge) {
				p.erased = p.Header().All()
				seen[p] = p.erased
			}
		}
	}
	s.eraseAncestors(seen, meant)
}

// eraseAncestors erases the other writes that some seen changes have replaced in some records, directly or not.
func (s *State) eraseAncestors(seen map[*Change]uint64, meant map[uint64]bool) {
	var todo []Write
	for c := range seen {
		todo = slices.AppendSeq(todo, c.Writes())
	}
	todo = slices.DeleteFunc(todo, func(w Write) bool { return !w.Of.Applied() && !w.Dead() })
	for ; len(todo) > 0; todo = todo[1:] {
		if !todo[0].SawParents() {
			continue
		}
		for p := range s.ParentsOf(todo[0].Of) {
			if old, ok := p.Find(todo[0].Key); ok && seen[p]&old.Bit() == 0 && meant[p.Header().Record] && old.Dead() {
				p.erased, seen[p], todo = p.erased|old.Bit(), seen[p]|old.Bit(), append(todo, old)
			}
		}
	}
}

// SawParents reports whether a write's author had seen what it replaces. A move puts concurrent old values in one line.
func (w Write) SawParents() bool {
	return w.Of.Header().Flags&codec.ChangeMoved == 0 || w.Flags&codec.WriteInLine != 0
}

func sameFamily(a, b *Change) bool {
	return codec.FamilyOf(a.Header().Record) == codec.FamilyOf(b.Header().Record)
}

// MayHaveErased reports whether a purge of the history came late enough to have seen a change that s lacks. Its list
// need not tell, since a later one names only what was left.
func (s *State) MayHaveErased(c *Change) bool {
	h := c.Header()
	r := s.records[h.Record]
	return r != nil && slices.ContainsFunc(s.WholeFamily(r).Heads(nil).Of(codec.KeyErased), func(list Write) bool { return list.Of.Header().Clock > h.Clock })
}

// Remnant reports whether a purge has left only old values of the record. It is then in the trash, where the owner can
// read them or purge them, although no edit has put it there.
func (r *Merged) Remnant() bool { return r.remnant }

// hasRemains reports whether a record with no present value has an old one.
func (r *Merged) hasRemains(h Heads) bool {
	for c := range r.All() {
		for w := range c.Writes() {
			heldPast := !c.Applied() && w.Dead() && !w.Erased() && !c.void && !c.outdated && r.Twin(c.Header().Record).erased == 0 && !h.Has(DiscardKey(w))
			if w.IsValue() && (heldPast || r.Remembers(w)) {
				return true
			}
		}
	}
	return false
}
