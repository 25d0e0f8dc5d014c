package records

import (
	"cmp"
	"math/bits"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// MaxAncestors bounds the parents that a bare change gains. It is well above FormerDepth.
const MaxAncestors = 64

// replacedAncestors lists the earlier ancestors that a change can name as parents, and so replace nothing that is alive.
func (s *State) replacedAncestors(c *Change) (ids []codec.ChangeID) {
	if c.spent {
		return nil // It is only an old value, whose line is whole.
	}
	h := c.Header()
	parents := slices.Collect(h.ParentIDs())
	inLine := s.Ancestors(c, MaxAncestors, c.MayPassThrough)
	for _, id := range s.Ancestors(c, MaxAncestors, func(*Change) bool { return true }) {
		fits := len(c.raw)+len(h.Parents)+len(ids)*codec.IDSize < codec.ChangeRoom
		if old := s.changes[id]; fits && !slices.Contains(parents, id) && (old == nil && slices.Contains(inLine, id) || old != nil && !c.Rivals(old)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// MayPassThrough reports whether an ancestor may have written one of a change's keys, and so lead on to a value that it
// replaces. Nearly every change writes the state, and a snapshot leaves that out, so it counts only if there is no other.
func (c *Change) MayPassThrough(old *Change) bool {
	writes := slices.DeleteFunc(c.AppendLive(nil), func(w Write) bool { return w.Key == codec.KeyState })
	shared := func(w Write) bool { _, has := old.Find(w.Key); return has }
	_, hasState := old.Find(codec.KeyState)
	return old.id == c.id || len(writes) == 0 || slices.ContainsFunc(writes, shared) || bits.OnesCount64(old.Blanks()) > int(codec.BoolByte(!hasState))
}

// Ancestors returns the IDs that can be reached from c through the lines that s knows, and its changes that pass, nearest first.
func (s *State) Ancestors(c *Change, limit int, pass func(*Change) bool) []codec.ChangeID {
	found, seen := []codec.ChangeID{c.id}, map[codec.ChangeID]bool{c.id: true}
	for i := 0; i < len(found) && len(found) <= limit; i++ {
		parents := s.lines[found[i]]
		if known := s.changes[found[i]]; known != nil {
			if parents = nil; pass(known) {
				parents = slices.Collect(known.Header().ParentIDs())
			}
		}
		for _, id := range parents {
			if !seen[id] {
				found, seen[id] = append(found, id), true
			}
		}
	}
	return found[1:min(len(found), limit+1)]
}

// Rivals reports whether two changes both have a live write to some key.
func (c *Change) Rivals(other *Change) bool {
	return slices.ContainsFunc(c.AppendLive(nil), func(w Write) bool {
		theirs, ok := other.Find(w.Key)
		return ok && !theirs.Dead()
	})
}

// Purged reports whether a change that s lacks has been purged, or has come and gone.
func (s *State) Purged(c *Change) bool {
	_, gone := s.gone[c.id]
	purges := func(child *Change) bool { return child.IsPurge() && (child.Applied() || child.spent) }
	isAncestor := slices.Contains(s.tombstones[c.id], ancestorTombstone(c.Header().Record))
	return gone || isAncestor || s.tombstones.purges(c) || slices.ContainsFunc(s.waiting[c.id], purges)
}

// Outlived reports whether a change that s lacks has been replaced or purged all the same.
func (s *State) Outlived(c *Change) bool {
	_, gone := s.gone[c.id]
	return gone || c.dead|s.struck(c) == c.Header().All()
}

// struck returns the writes that s has replaced or purged in a change that it lacks.
func (s *State) struck(c *Change) uint64 {
	dead := s.tombstones.on(c)
	for _, child := range s.waiting[c.id] {
		dead |= child.replaces(c)
	}
	return dead
}

// pastThrough returns those old values, following each line back only through the writes that pass.
func (s *State) pastThrough(pass func(Write) bool) map[*Change]uint64 {
	past := map[*Change]uint64{}
	var todo []Write
	for _, c := range s.changes {
		if c.Applied() {
			todo = c.AppendLive(todo)
		}
	}
	for kept := s.oldValues(); len(todo) > 0; todo = todo[1:] {
		if !pass(todo[0]) {
			continue
		}
		for p := range s.ParentsOf(todo[0].Of) {
			w, ok := p.Find(todo[0].Key)
			if ok && w.Content() && p.Applied() && todo[0].Of.replaces(p)&kept[p]&^past[p]&w.Bit() != 0 {
				past[p], todo = past[p]|w.Bit(), append(todo, w)
			}
		}
	}
	return past
}

// HasHeardOf reports whether s knows of a change, or has known, otherwise than as its author wrote it.
func (s *State) HasHeardOf(c *Change) bool {
	if known := s.changes[c.id]; known != nil {
		return known.unproven
	}
	_, gone := s.gone[c.id]
	return gone || s.aliases[c.id] != nil || s.tombstones[c.id] != nil || s.waiting[c.id] != nil
}

// NeverPurged reports whether s still has the creation of the record that a change was made to.
func (s *State) NeverPurged(c *Change) bool {
	h := c.Header()
	r := s.records[h.Record]
	return r != nil && slices.ContainsFunc(r.Heads(nil).Of(codec.KeyCreated), func(w Write) bool { return w.Creates() && w.Of.Header().Clock <= h.Clock })
}

// line is the changes through which a write descends from earlier ones to its key.
type line struct {
	Known map[codec.ChangeID]bool
	// breaksAt is the highest clock of a write in the line that replaced a forgotten one.
	breaksAt uint64
	// twins lists the IDs of the write's record.
	twins []uint64
	// mayGuess, if not nil, picks the changes that can lie beyond a break.
	mayGuess func(*Change) bool
}

// LineOf follows a write of the first state back through the changes that either state knows.
func LineOf(last Write, first, second *State) line {
	shown := first.Shown(last.Of.Header().Record)
	l := line{Known: map[codec.ChangeID]bool{}, twins: append(shown.Ties(shown.Heads(nil)), shown.id)}
	for todo := []Write{last}; len(todo) > 0; todo = todo[1:] {
		h := todo[0].Of.Header()
		for i, id := range slices.Collect(h.ParentIDs()) {
			earlier, found := Write{}, false
			if parent := cmp.Or(first.changes[id], second.changes[id]); parent != nil {
				earlier, found = parent.Find(last.Key)
				found = found && (last.Key != codec.KeyState || !earlier.Erased()) // as after a checkpoint
			}
			if found && !l.Known[id] {
				l.Known[id], todo = true, append(todo, earlier)
			} else if !found && todo[0].Prior == uint64(i+1) {
				l.breaksAt = max(l.breaksAt, h.Clock)
			}
		}
	}
	return l
}

// MayLeadTo reports whether a change is in the line, or is of its record and old enough to lie beyond a break.
func (l line) MayLeadTo(c *Change) bool {
	h := c.Header()
	return l.Known[c.id] || h.Clock < l.breaksAt && slices.Contains(l.twins, h.Record) && (l.mayGuess == nil || l.mayGuess(c))
}
