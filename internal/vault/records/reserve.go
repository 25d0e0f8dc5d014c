package records

import (
	"cmp"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A device that has not heard of a restore may purge the record, which it still sees in the trash. That kills every
// value, and what is dead cannot depend on the release. So a restore takes a reserve of each value that the record has or
// has had: a change of its own, with that value's date, under a key of its own. A reserve is listed in the history once
// the write that it repeats is gone. It is never current: it no longer says who wrote the value, nor what had replaced it.
// See journal/reserves-only-join-the-history.md.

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

// Reserves returns the writes to the keys of reserves, removals included. An earlier release passes them on unchecked.
func (h Heads) Reserves() (out Heads) {
	for _, w := range h {
		if w.Key[0] > codec.TagPastReserve {
			break
		}
		if w.IsReserve() && !w.Purged() && w.Plain().Valid() {
			out = append(out, w)
		}
	}
	return out
}

// HasReserves reports whether any has not been dropped.
func (h Heads) HasReserves() bool { return len(h.recallable()) > 0 }

func (h Heads) recallable() Heads { return slices.DeleteFunc(h.Reserves(), Write.Unset) }

// KeyedValue is what two writes have in common if one repeats the other.
type KeyedValue struct{ Key, Value string }

func (w Write) FieldValue() KeyedValue { return KeyedValue{w.Plain().Key, w.Value} }

// Recalled returns those reserves that are the last copies of their values, newest first.
func (r *Merged) Recalled(h Heads) (out Heads) {
	reserves := h.recallable()
	if len(reserves) == 0 {
		return nil
	}
	listed := map[KeyedValue]bool{}
	for c := range r.All() {
		for w := range c.Writes() {
			if w.IsValue() && (r.Remembers(w) || !c.Applied() && !w.Purged() && !c.void) {
				listed[w.FieldValue()] = true
			}
		}
	}
	// The other reserves of earlier releases have the date of their restore.
	slices.SortStableFunc(reserves, func(a, b Write) int { return FalseFirst(!a.IsPastReserve(), !b.IsPastReserve()) })
	for _, w := range reserves {
		if !listed[w.FieldValue()] {
			listed[w.FieldValue()], out = true, append(out, w)
		}
	}
	slices.SortStableFunc(out, func(a, b Write) int { return cmp.Compare(b.Of.Header().Time, a.Of.Header().Time) })
	return out
}

// HasHad reports whether an equal value is current, or in the record's own history.
func (r *Merged) HasHad(value Write) bool {
	return slices.ContainsFunc(r.History(), func(c *Change) bool {
		old, ok := c.Find(value.Key)
		return ok && old.Same(value.Cell) && r.Remembers(old)
	})
}

// isRewrite reports whether a write of a record's date is the one that a purge of its history made, in release 0.6.0 or before.
func (w Write) isRewrite() bool {
	return w.Creates() && w.Of.Header().Flags&codec.ChangeAfterPurge != 0
}

// HistoryPurged reports whether the owner has ever purged the history alone.
func (h Heads) HistoryPurged() bool {
	return h.Has(codec.KeyErased) || slices.ContainsFunc(h.Of(codec.KeyCreated), Write.isRewrite)
}

// HoldsPast reports whether a recalled value waits for the owner before it joins the history: he has purged that, or only
// a follower of a move had the value.
func (h Heads) HoldsPast(w Write) bool {
	return (h.HistoryPurged() || w.Flags&codec.WriteFiller != 0) && !h.Has(DiscardKey(w))
}

// heldPast returns those values. Discarding one drops it. Accepting one only marks it as off the list, and so it is history.
func (r *Merged) heldPast(h Heads) Heads {
	if !slices.ContainsFunc(h.recallable(), h.HoldsPast) {
		return nil
	}
	return slices.DeleteFunc(r.Recalled(h), func(w Write) bool { return !h.HoldsPast(w) })
}

// recalledPast returns the other recalled values.
func (r *Merged) recalledPast(h Heads) Heads { return slices.DeleteFunc(r.Recalled(h), h.HoldsPast) }

// showRecalled lists those as old ones.
func (r *Merged) showRecalled(h Heads, path string) (out []Value) {
	for _, w := range r.recalledPast(h) {
		v := w.Plain().Show(path, false)
		v.Replaced, v.Unapplied = true, w.Flags&codec.WriteWasHeld != 0
		out = append(out, v)
	}
	return out
}

// OnlyHeldReserves reports whether nothing is left of a record, applied or held, but reserves that wait for the owner.
func (r *Merged) OnlyHeldReserves(h Heads) bool {
	return r.hollow && !r.hasRemains(h) && len(r.recalledPast(h)) == 0 && !slices.ContainsFunc(r.live, func(c *Change) bool { return !c.Applied() })
}

// HasChunks reports whether the device stores all of a write's attachment.
func (s *State) HasChunks(w Write) bool {
	return !slices.ContainsFunc(w.AppendChunks(nil), func(h format.Hash) bool { return s.Stores == nil || !s.Stores(h) })
}

// SetStore tells s which chunks of attachments the device has, for the drafts that follow. It must not be loading.
func (s *State) SetStore(stores func(format.Hash) bool) { s.Stores = stores }
