package records

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Some writes only carry a value along. An acceptance stands for the held write that it repeats, and so does the copy
// of a present value that a purge of the history may have to make. An edit that replaces the original, or one of its
// copies, has seen the value. So it outdates the other copies. Those are not dead, since devices check each other's
// checkpoints by the dead writes, whatever their releases. They are only left out of the record's heads.
//
// A purge that has seen the original has seen its copies too, wherever they were made. Those are void: no listing has
// them, and edit.Sweep kills them once that purge is beyond recall.

// Repeats returns the change for whose write c's only one stands.
func (c *Change) Repeats() (id codec.ChangeID, ok bool) {
	return c.lastParentIf(codec.ChangeAccepted | codec.ChangeKept)
}

// Accepts returns the held change of which c repeats one write, if it is an acceptance.
func (c *Change) Accepts() (id codec.ChangeID, ok bool) { return c.lastParentIf(codec.ChangeAccepted) }

// isKept reports whether c is the copy of a present value, made by a purge of the history or by an import that agrees with it.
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

// IsIdleMark reports whether a held write only repeats the mark of an edit that the owner settles elsewhere, or has purged.
// Applied, it would beat a delete that had seen that edit.
func (w Write) IsIdleMark() bool { return w.Key == codec.KeyState && (w.Of.outdated || w.Of.void) }

// OutdatedCopy returns a live write that repeats a change's write to a key, and is outdated.
func (r *Merged) OutdatedCopy(of codec.ChangeID, key string) (Write, bool) {
	for _, c := range r.live {
		original, _ := c.Repeats()
		if w, ok := c.Find(key); ok && c.outdated && c.Applied() && !c.void && original == of {
			return w, true
		}
	}
	return Write{}, false
}

// OutdatedBy returns the applied acceptances that a write has outdated, by replacing their held original or a held copy of that.
func (s *State) OutdatedBy(r *Merged, w Write) (accepted []Write) {
	for p := range s.ParentsOf(w.Of) {
		old, ok := p.Find(w.Key)
		if !ok || p.Applied() || s.First(old) == s.First(w) {
			continue
		}
		for _, c := range r.live {
			if other, ok := c.Find(w.Key); ok && c.outdated && c.Applied() && !c.void && !other.Dead() && s.First(other) == s.First(old) {
				accepted = append(accepted, other)
			}
		}
	}
	return accepted
}

// Omits reports whether a change is outdated, and left out of these heads.
func (h Heads) Omits(c *Change) bool {
	return c.Applied() && (c.outdated || c.void) && !slices.ContainsFunc(h, func(w Write) bool { return w.Of == c })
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
		return flags&codec.ChangeMoved != 0 || c.isKept() && !c.Imported() // An import may bring other values too.
	}
	date, ok := c.Find(codec.KeyCreated)
	return ok && date.isRewrite()
}

// acceptsHeldPurge reports whether a change is the acceptance of a purge that is still held.
func (r *Merged) acceptsHeldPurge(c *Change) bool {
	parents := c.Header().Parents
	return c.IsPurge() && slices.ContainsFunc(r.live, func(held *Change) bool {
		return bytes.HasSuffix(parents, held.id[:]) && held.IsPurge() && !held.Applied()
	})
}

// restsOnDiscard reports whether a held change only carries out a discard that is held too: as the purge of the whole record,
// or as part of a purge of the history. The values are on the list again, and it must not take them from an owner who accepts all.
func (r *Merged) restsOnDiscard(c *Change) bool {
	if !c.IsPurge() && !c.removesUnseen() {
		return false
	}
	marks, lists := map[codec.ChangeID]bool{}, []Write{}
	for _, other := range r.live {
		for w := range other.Writes() {
			if _, discards := w.Discards(); discards && !other.Applied() {
				marks[other.id] = true
			} else if other.src.Edit == c.src.Edit && (w.Key == codec.KeyErased || w.DiscardsWhole()) {
				lists = append(lists, w)
			}
		}
	}
	return slices.ContainsFunc(lists, func(list Write) bool {
		return list.DiscardsWhole() || slices.ContainsFunc(slices.Collect(list.Mentions()), func(m codec.Mention) bool { return marks[m.ID] })
	})
}

// removesUnseen reports whether a change only removes a field in which its author saw no value, as a purge of the history may.
func (c *Change) removesUnseen() bool {
	for w := range c.Writes() {
		return w.Content() && w.Unset() && w.Prior == 0 && c.Header().Count == 1
	}
	return false
}

// HasOriginalOf reports whether a change is a copy of a write that the record still has, if only as an old one.
func (r *Merged) HasOriginalOf(c *Change) bool {
	id, isCopy := c.Repeats()
	if !isCopy {
		return false
	}
	for other := range r.All() {
		if other.id != id {
			continue
		}
		for w := range c.Writes() {
			original, ok := other.Find(w.Key)
			return ok && !original.Erased()
		}
	}
	return false
}

// keepsKnownValue reports whether a change is the kept copy of a value that the record has, or has had, in another write.
func (r *Merged) keepsKnownValue(c *Change) bool {
	return c.isKept() && (r.HasOriginalOf(c) || slices.ContainsFunc(c.AppendLive(nil), r.HasHad))
}
