package records

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge that crosses a restore takes the record's old values too. So a restore also writes a past reserve of each value
// that a field has or has had: a change of its own, with that value's date. It is never applied. It is listed
// in the history once the write that it repeats is gone, unless the owner purged just that history: then it is held.

// PastReserves returns the writes to the keys of past reserves, removals included.
func (h Heads) PastReserves() (out Heads) {
	for _, w := range h {
		if w.Key[0] > codec.TagPastReserve {
			break
		}
		if w.IsPastReserve() && !w.Purged() && w.Plain().Valid() {
			out = append(out, w)
		}
	}
	return out
}

func (h Heads) HasPastReserves() bool {
	return slices.ContainsFunc(h.PastReserves(), func(w Write) bool { return !w.Unset() })
}

// KeyedValue is what two writes have in common if one repeats the other.
type KeyedValue struct{ Key, Value string }

func (w Write) FieldValue() KeyedValue { return KeyedValue{w.Plain().Key, w.Value} }

// IsPast reports whether a reserve can only join the history. Up to release 0.6.0 attachments had no past reserves, but a device
// that was behind has taken a reserve of one that is old by now.
func (h Heads) IsPast(w Write) bool {
	return w.IsPastReserve() || w.Key[0] == codec.TagFileReserve && h.Has(w.Plain().Key) && h.HistoryPurged()
}

func (h Heads) recallable() Heads {
	return slices.DeleteFunc(append(h.Reserves(), h.PastReserves()...), func(w Write) bool { return w.Unset() || !h.IsPast(w) })
}

// Recalled returns those reserves that are the last copies of their values, newest first.
func (r *Merged) Recalled(h Heads) (out Heads) {
	reserves := h.recallable()
	if len(reserves) == 0 {
		return nil
	}
	listed := map[KeyedValue]bool{}
	for _, w := range r.Stranded(h) {
		listed[w.FieldValue()] = true
	}
	for c := range r.All() {
		for w := range c.Writes() {
			if w.IsValue() && (r.Remembers(w) || !c.Applied() && !w.Purged() && !c.void) {
				listed[w.FieldValue()] = true
			}
		}
	}
	for _, w := range reserves {
		if !listed[w.FieldValue()] {
			listed[w.FieldValue()], out = true, append(out, w)
		}
	}
	slices.SortStableFunc(out, func(a, b Write) int { return cmp.Compare(b.Of.Header().Time, a.Of.Header().Time) })
	return out
}

// isRewrite reports whether a write of a record's date is the one that a purge of its history made, in release 0.6.0 or before.
func (w Write) isRewrite() bool {
	return w.Creates() && w.Of.Header().Flags&codec.ChangeAfterPurge != 0
}

// HistoryPurged reports whether the owner has ever purged the history alone.
func (h Heads) HistoryPurged() bool {
	return h.Has(codec.KeyErased) || slices.ContainsFunc(h.Of(codec.KeyCreated), Write.isRewrite)
}

// HoldsPast reports whether a recalled value waits for the owner, since he has purged the history that it would join.
func (h Heads) HoldsPast(w Write) bool {
	return h.HistoryPurged() && !h.Has(DiscardKey(w))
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
