package edit

import (
	"io"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// keepReserves writes a reserve of each value that a record comes back with. writes are the edit's own, which outlive a
// purge anyway. An attachment that is not stored gets none, or the edit could not be synced until it was.
func (e *Editor) keepReserves(r *records.Merged, h records.Heads, writes []Staged) {
	own := keysOf(writes)
	var shown, beneath []Staged
	for of := range h.ByKey() {
		if !of[0].Content() || own[of[0].Key] {
			continue
		}
		for i, w := range of.Distinct() {
			if w.Unset() || !e.State.HasChunks(w) {
				continue
			}
			if w.Key = codec.ReserveKey(w.Key); i == 0 {
				shown = append(shown, Over(h, w.Cell))
			} else {
				beneath = append(beneath, Over(h, w.Cell))
			}
		}
	}
	chunks := e.Chunks
	for step, reserves := range [][]Staged{beneath, shown} {
		for _, w := range reserves { // Stubs name whole changes, and a purge may see the acceptance of only one field.
			e.Emit(e.Header(r.ID(), step), []Staged{w}, nil)
		}
	}
	e.Chunks = chunks // The vault has them already.
	e.keepPastReserves(r, h)
}

func keysOf(writes []Staged) map[string]bool {
	keys := map[string]bool{}
	for _, w := range writes {
		keys[w.Key] = true
	}
	return keys
}

// settleReserves drops the reserves that an edit makes useless, since they would keep old values and attachments for
// good. A stranded one is the last copy of its value, so a write to its field puts it in the history.
func (e *Editor) settleReserves(r *records.Merged, h records.Heads, writes []Staged, deletes bool) {
	if deletes {
		e.settlePastReserves(r, h)
	}
	reserves := h.Reserves()
	if reserves == nil {
		return
	}
	stranded, own := r.Stranded(h), keysOf(writes)
	var useless records.Heads
	for of := range reserves.ByKey() {
		key := of[0].Plain().Key
		switch last := stranded.Of(of[0].Key); {
		case len(last) == 0 && (deletes || own[key]):
			useless = append(useless, of...)
		case own[key]:
			w := &writes[slices.IndexFunc(writes, func(w Staged) bool { return w.Key == key })]
			w.Replaces, w.Fresh = append(e.takeUp(r, h, last, 0), w.Replaces...), false
		}
	}
	e.dropReserves(useless)
}

// takeUp writes the stranded reserves of one field as its values, and returns those changes, the shown one first.
func (e *Editor) takeUp(r *records.Merged, h, stranded records.Heads, flags byte) (ids []codec.ChangeID) {
	for _, w := range slices.Backward(stranded) {
		value, made := w.Plain().Cell, map[string]codec.ChangeID{}
		taken := Over(h, value)             // An undo may have left a removal.
		first := e.State.FirstOf(w.Of.ID()) // A snapshot forgets an accepted reserve once it is dropped.
		taken.Replaces, taken.Fresh = append(slices.DeleteFunc(append(taken.Replaces, w.Of.ID()), func(id codec.ChangeID) bool { return id == first }), first), true
		taken.Flags |= flags | e.copyOf(w).Flags&codec.WriteRevives
		header := e.Header(r.ID(), 1)
		header.Flags = codec.ChangeAccepted
		e.Emit(header, []Staged{taken}, made)
		e.Ticks++
		ids = slices.Insert(ids, 0, made[value.Key])
	}
	e.dropReserves(h.Reserves().Of(stranded[0].Key))
	return ids
}

// acceptReserves takes up the fields of some stranded reserves. One that was in conflict is so again.
func (e *Editor) acceptReserves(chosen []records.Write) {
	type field struct {
		*records.Merged
		key string
	}
	done := map[field]bool{}
	// Each advances the clock, which decides what a conflict shows. That must not be left to their IDs.
	slices.SortStableFunc(chosen, func(a, b records.Write) int { return strings.Compare(a.Key, b.Key) })
	for _, w := range chosen {
		if f := (field{e.State.Shown(w.Of.Header().Record), w.Key}); !done[f] {
			h := f.Heads(nil)
			done[f] = true
			e.takeUp(f.Merged, h, f.Stranded(h).Of(w.Key), codec.WriteRevives)
		}
	}
}

// discardReserves drops the reserves that go with some held values: equal ones, and those of a held restore.
func (e *Editor) discardReserves(r *records.Merged, h records.Heads, discarded []records.Write) {
	drop := slices.DeleteFunc(h.Reserves(), func(w records.Write) bool {
		return !slices.ContainsFunc(discarded, func(o records.Write) bool {
			return w.SameReserve(o) || o.IsPastReserve() && w.FieldValue() == o.FieldValue()
		})
	})
	for _, c := range r.Live() {
		restores := func(w records.Write) bool { return w.Key == codec.KeyState && w.Of.Source().Edit == c.Source().Edit }
		if !c.Applied() && slices.ContainsFunc(discarded, restores) {
			drop = append(drop, slices.DeleteFunc(c.AppendLive(nil), func(w records.Write) bool { return !w.IsReserve() || w.Unset() })...)
		}
	}
	e.dropReserves(drop)
	e.dropPastReserves(r, h, func(past records.Write) bool {
		return slices.ContainsFunc(discarded, func(w records.Write) bool { return w.FieldValue() == past.FieldValue() }) && !r.HasHad(past.Plain())
	})
}

func (e *Editor) dropReserves(reserves []records.Write) {
	drops := map[uint64][]Staged{}
	for _, w := range reserves {
		id := w.Of.Header().Record
		drops[id] = append(drops[id], Staged{Cell: codec.UnsetCell(w.Key), Replaces: []codec.ChangeID{w.Of.ID()}})
	}
	e.EmitEach(drops)
}

// keepPastReserves writes them all anew, since a purge may have seen the earlier ones in the trash.
func (e *Editor) keepPastReserves(r *records.Merged, h records.Heads) {
	var values []records.Write
	for _, c := range r.History() {
		for w := range c.Writes() {
			if w.IsValue() && r.Remembers(w) {
				values = append(values, w)
			}
		}
	}
	e.dropPastReserves(r, h, e.State.HasChunks)
	written := map[records.KeyedValue]bool{}
	var accepted []Staged
	chunks := e.Chunks
	for _, w := range slices.Concat(values, r.Stranded(h), r.Recalled(h)) {
		if v := w.FieldValue(); !written[v] && e.State.HasChunks(w) && w.Plain().PastReserve().Valid() {
			header := e.Header(r.ID(), 0)
			written[v], header.Time = true, w.Of.Header().Time
			reserve, made := w.Plain().PastReserve(), map[string]codec.ChangeID{}
			e.Emit(header, []Staged{{Cell: reserve, Fresh: true}}, made)
			if w.IsPastReserve() && h.Has(records.DiscardKey(w)) { // The owner has accepted it into the history.
				accepted = append(accepted, Staged{Cell: codec.Cell{Key: records.DiscardKeyOf(made[reserve.Key], 0)}, Fresh: true})
			}
		}
	}
	e.Emit(e.Header(r.ID(), 1), accepted, nil)
	e.Chunks = chunks
}

// settlePastReserves drops those that a record does not need in the trash. They would keep it from being purged whole.
func (e *Editor) settlePastReserves(r *records.Merged, h records.Heads) {
	last := map[records.Slot]bool{}
	for _, w := range r.Recalled(h) {
		last[w.Slot()] = true
	}
	e.dropPastReserves(r, h, func(w records.Write) bool { return !last[w.Slot()] })
}

// dropPastReserves drops those that useless picks. One removal does for many, and for the earlier removals.
func (e *Editor) dropPastReserves(r *records.Merged, h records.Heads, useless func(records.Write) bool) {
	for of := range h.PastReserves().ByKey() {
		of = slices.DeleteFunc(of, func(w records.Write) bool { return !w.Unset() && !useless(w) })
		if !of.HasPastReserves() {
			continue
		}
		for some := range slices.Chunk(of, codec.MaxParents) {
			e.Emit(e.Header(r.ID(), 1), []Staged{Over(some, codec.UnsetCell(some[0].Key))}, nil)
		}
	}
}

// Unreserved lists the records that an earlier release took out of the trash, by an edit that picks accepts, and that
// have not been deleted since. It does not matter whether a purge has crossed that edit.
func Unreserved(s *records.State, picks func(records.Origin) bool) []uint64 {
	ids := map[uint64]bool{}
	for r := range s.AllShown() {
		restores := func(c *records.Change) bool {
			w, ok := c.Find(codec.KeyState)
			return ok && w.Value[0] == codec.StateRestored && r.Remembers(w) && picks(c.Source().Origin)
		}
		if !r.Trashed() && slices.ContainsFunc(slices.Collect(r.All()), restores) && !r.Heads(nil).HasPastReserves() {
			ids[r.ID()] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// Reserve drafts the reserves that a restore of some records would write now. The draft may be saved to a later state.
func Reserve(s *records.State, now int64, random io.Reader, ids []uint64) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, id := range ids {
			if r := s.Shown(id); r.Active() {
				e.keepReserves(r, r.Heads(nil), nil)
			}
		}
		return nil
	})
}
