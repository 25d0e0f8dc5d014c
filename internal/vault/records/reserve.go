package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A device that has not heard of a restore may purge the record, which it still sees in the trash. That kills every
// value, and what is dead cannot depend on the release. So a restore takes a reserve of each value with it, under a key
// of its own. A reserve means nothing while its field has a write. Once a purge has left the field without one, the
// reserve is listed as held: it no longer says who wrote the value, and that may have been a thief.

// Plain returns the write for which a reserve stands. Any other is returned as it is.
func (w Write) Plain() Write {
	if name, ok := strings.CutPrefix(w.Key, codec.PastFilePrefix); ok {
		w.Key = string(codec.TagFile) + name
	}
	switch w.Key[0] {
	case codec.TagFieldReserve, codec.TagPastReserve:
		w.Key = string(codec.TagField) + w.Key[1:]
	case codec.TagFileReserve:
		w.Key = string(codec.TagFile) + w.Key[1:]
	}
	return w
}

// Reserves returns the reserves that have not been dropped. An earlier release passes them on unchecked.
func (h Heads) Reserves() (out Heads) {
	for _, w := range h {
		if w.Key[0] > codec.TagFieldReserve {
			break
		}
		if w.IsReserve() && !w.Unset() && !w.Purged() && w.Plain().Valid() {
			out = append(out, w)
		}
	}
	return out
}

// Stranded returns the reserves whose values a purge has taken, by key, the one that was shown first, and each value once.
func (r *Merged) Stranded(h Heads) (out Heads) {
	reserves := h.Reserves()
	if reserves == nil {
		return nil
	}
	written, held := map[string]bool{}, Heads{}
	for _, c := range r.live {
		for _, w := range c.AppendLive(nil) {
			switch {
			case c.void || w.Uncovers(reserves):
			case c.Applied() || w.Key == codec.KeyCreated:
				written[w.Key] = true
			default:
				held = append(held, w)
			}
		}
	}
	for of := range reserves.ByKey() {
		key := of[0].Plain().Key
		for i, w := range of {
			// Of a record without a date nothing else may be left, and a reserve that is not listed could never be erased.
			isHeld := slices.ContainsFunc(held, func(o Write) bool { return o.Key == key && o.Same(w.Plain().Cell) })
			covered := h.Has(key) || (written[key] || isHeld) && written[codec.KeyCreated] || r.removedInSight(h, w.Plain())
			if !covered && !slices.ContainsFunc(of[:i], w.SameReserve) {
				out = append(out, w)
			}
		}
	}
	return out
}

// removedInSight reports whether an edit has removed a value, which is in the history of a record that has others.
func (r *Merged) removedInSight(h Heads, value Write) bool {
	removals := h.Of(value.Key)
	if len(removals) == 0 || removals[0].Uncovers(h.Reserves()) || !h.edited() || !slices.ContainsFunc(h, Write.IsValue) {
		return false
	}
	return r.HasHad(value)
}

// HasHad reports whether an equal value is current, or in the record's own history.
func (r *Merged) HasHad(value Write) bool {
	return slices.ContainsFunc(r.History(), func(c *Change) bool {
		old, ok := c.Find(value.Key)
		return ok && old.Same(value.Cell) && r.Remembers(old)
	})
}

// Uncovers reports whether a write removes a field so that its reserves are held again. Only an undo writes both in one edit.
func (w Write) Uncovers(reserves Heads) bool {
	if w.Of.Header().Flags&codec.ChangeMoved != 0 {
		return w.Flags&codec.WriteFiller != 0
	}
	_, accepted := w.Of.Accepts() // One acceptance may be of a removal and of a restore.
	return !accepted && w.Content() && w.Unset() && slices.ContainsFunc(reserves.Of(codec.ReserveKey(w.Key)), func(o Write) bool { return o.Of.src.Edit == w.Of.src.Edit })
}

func (w Write) SameReserve(o Write) bool { return w.Key == o.Key && w.Plain().Same(o.Plain().Cell) }

// OnlyReserves reports whether nothing is left of a record, applied or held, but its stranded reserves.
func (r *Merged) OnlyReserves() bool {
	return r.hollow && !r.hasRemains(r.Heads(nil)) && !slices.ContainsFunc(r.live, func(c *Change) bool { return !c.Applied() })
}

// HasChunks reports whether the device stores all of a write's attachment.
func (s *State) HasChunks(w Write) bool {
	return !slices.ContainsFunc(w.AppendChunks(nil), func(h format.Hash) bool { return s.Stores == nil || !s.Stores(h) })
}

// SetStore tells s which chunks of attachments the device has, for the drafts that follow. It must not be loading.
func (s *State) SetStore(stores func(format.Hash) bool) { s.Stores = stores }
