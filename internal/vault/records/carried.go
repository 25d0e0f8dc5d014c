package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Some writes only carry a value along. An acceptance stands for the held write that it repeats, and so does the copy
// of a present value that a purge of the history may have to make. An edit that replaces the original, or one of its
// copies, has seen the value. So it outdates the other copies. Those are not dead, since devices check each other's
// checkpoints by the dead writes, whatever their releases. They are only left out of the record's heads.

// repeats returns the change for whose write c's only one stands.
func (c *Change) repeats() (id codec.ChangeID, ok bool) {
	return c.lastParentIf(codec.ChangeAccepted | codec.ChangeKept)
}

// Accepts returns the held change of which c repeats one write, if it is an acceptance.
func (c *Change) Accepts() (id codec.ChangeID, ok bool) { return c.lastParentIf(codec.ChangeAccepted) }

// isKept reports whether c is the copy of a present value, made by a purge of the history.
func (c *Change) isKept() bool { return c.Header().Flags&codec.ChangeKept != 0 }

// edited reports whether the heads have the mark or the path of an edit, which no purge has then seen.
func (h Heads) edited() bool {
	return h.Has(codec.KeyState) || slices.ContainsFunc(h.Of(codec.KeyPath), func(w Write) bool { return !w.Of.isKept() })
}

func (c *Change) lastParentIf(flags byte) (id codec.ChangeID, ok bool) {
	h := c.Header()
	if h.Flags&flags == 0 || h.Count != 1 || len(h.Parents) == 0 {
		return id, false
	}
	return codec.ChangeID(h.Parents[len(h.Parents)-codec.IDSize:]), true
}

// OutdatedCopy returns a live write that repeats a change's write to a key, and is outdated.
func (r *Merged) OutdatedCopy(of codec.ChangeID, key string) (Write, bool) {
	for _, c := range r.live {
		original, _ := c.repeats()
		if w, ok := c.Find(key); ok && c.outdated && original == of {
			return w, true
		}
	}
	return Write{}, false
}

// outdate finds the outdated changes of r's family. It goes only by what snapshots keep, so that a checkpoint changes no result.
func (s *State) outdate(r *Merged) {
	var copies []*Change
	for m := range s.Members(r) {
		copies = append(copies, m.copies...)
	}
	if copies == nil {
		return
	}
	replaced, erased := map[Slot]bool{}, s.ErasedIn(r)
	for m := range s.Members(r) {
		for c := range m.All() {
			if c.Applied() && c.Header().Clock > erased {
				c.noteReplaced(replaced)
			}
		}
	}
	// A purge of the history erases those signs. But its author had settled every held value that it erases.
	listed := map[codec.ChangeID]uint64{}
	for _, list := range s.WholeFamily(r).Heads(nil).Of(codec.KeyErased) {
		for m := range list.Mentions() {
			listed[m.ID] |= m.Writes
		}
	}
	settled := func(w Write) bool {
		id, accepts := w.Of.Accepts()
		if _, seen := listed[w.Of.id]; seen || !accepts || !w.Notable() || listed[id] == 0 {
			return false
		}
		held, kept := Write{}, false
		if c := s.changes[id]; c != nil {
			held, kept = c.Find(w.Key)
		}
		return !kept || held.Erased()
	}
	for _, c := range copies {
		original, _ := c.repeats()
		for w := range c.Writes() {
			c.outdated = c.Applied() && (replaced[Slot{original, w.Key}] || settled(w))
		}
	}
}

// noteReplaced notes the originals that a change shows to have been replaced.
func (c *Change) noteReplaced(replaced map[Slot]bool) {
	original, isCopy := c.repeats()
	for w := range c.Writes() {
		if w.Erased() || codec.Label(w.Key) == "" {
			continue
		}
		for id := range c.Header().ParentIDs() {
			if own := isCopy && id == original; own && w.Dead() || !own && w.Notable() && !c.guessed[id] {
				replaced[Slot{id, w.Key}] = true
			}
		}
	}
}

// Omits reports whether a change is outdated, and left out of these heads.
func (h Heads) Omits(c *Change) bool {
	return c.outdated && !slices.ContainsFunc(h, func(w Write) bool { return w.Of == c })
}

// withoutOutdated leaves out of some heads the outdated ones, but for the last of a key.
func (h Heads) withoutOutdated() Heads {
	others := map[string]bool{}
	for _, w := range h {
		others[w.Key] = others[w.Key] || !w.Of.outdated
	}
	return slices.DeleteFunc(h, func(w Write) bool { return w.Of.outdated && others[w.Key] })
}

// Housekeeping reports whether a change shows that its edit has only carried values along, and so is no creation and has
// nothing to undo. That is its author's word, so the log still lists it.
func (c *Change) Housekeeping() bool {
	flags := c.Header().Flags
	if flags&codec.ChangeAfterPurge == 0 {
		return flags&(codec.ChangeMoved|codec.ChangeKept) != 0
	}
	date, ok := c.Find(codec.KeyCreated)
	return ok && date.isRewrite()
}
