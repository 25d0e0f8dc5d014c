package edit

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// discardReserves drops the reserves that go with some held values: equal ones, and those of a held restore.
func (e *Editor) discardReserves(r *records.Merged, h records.Heads, discarded []records.Write) {
	drops := map[uint64][]Staged{}
	for _, c := range r.Live() {
		restores := func(w records.Write) bool { return w.Key == codec.KeyState && w.Of.Source().Edit == c.Source().Edit }
		if !c.Applied() && slices.ContainsFunc(discarded, restores) {
			for _, w := range slices.DeleteFunc(c.AppendLive(nil), func(w records.Write) bool { return !w.IsReserve() || w.Unset() }) {
				drops[c.Header().Record] = append(drops[c.Header().Record], Staged{Cell: codec.UnsetCell(w.Key), Replaces: []codec.ChangeID{c.ID()}})
			}
		}
	}
	e.EmitEach(drops)
	e.dropReserves(r, h, func(past records.Write) bool {
		return slices.ContainsFunc(discarded, func(w records.Write) bool { return w.FieldValue() == past.FieldValue() }) && !r.HasHad(past.Plain())
	})
}

// keepReserves writes a reserve of each value that a record comes back with, present or old. All are new, since a purge may have
// seen the earlier ones in the trash. An attachment that is not stored gets none, or the edit could not be synced until it was.
func (e *Editor) keepReserves(r *records.Merged, h records.Heads) {
	var values []records.Write
	for _, c := range r.History() {
		for w := range c.Writes() {
			if w.IsValue() && r.Remembers(w) {
				values = append(values, w)
			}
		}
	}
	e.dropReserves(r, h, e.State.HasChunks)
	written, newer := map[records.KeyedValue]bool{}, map[string]int64{}
	var accepted []Staged
	chunks := e.Chunks
	for _, w := range slices.Concat(values, r.Recalled(h)) {
		if v := w.FieldValue(); !written[v] && e.State.HasChunks(w) {
			header := e.Header(r.ID(), 0)
			written[v], header.Time = true, w.Of.Header().Time
			// Only their dates order reserves, so each must be earlier than that of the value which came after it.
			if next, has := newer[v.Key]; has {
				header.Time = max(min(header.Time, next-1), 0)
			}
			newer[v.Key] = header.Time
			reserve, made := w.Plain().Reserve(), map[string]codec.ChangeID{}
			if w.IsReserve() {
				reserve.Flags = w.Flags // One that is held stays so.
			}
			e.Emit(header, []Staged{{Cell: reserve, Fresh: true}}, made)
			if w.IsReserve() && h.Has(records.DiscardKey(w)) { // The owner has accepted it into the history.
				accepted = append(accepted, Staged{Cell: codec.Cell{Key: records.DiscardKeyOf(made[reserve.Key], 0)}, Fresh: true})
			}
		}
	}
	e.Emit(e.Header(r.ID(), 1), accepted, nil)
	e.Chunks = chunks // The vault has them already.
}

// settleReserves drops those that a record does not need in the trash. They would keep it from being purged whole.
func (e *Editor) settleReserves(r *records.Merged, h records.Heads) {
	last := map[records.Slot]bool{}
	for _, w := range r.Recalled(h) {
		last[w.Slot()] = true
	}
	e.dropReserves(r, h, func(w records.Write) bool { return !last[w.Slot()] })
}

// dropReserves drops those that useless picks. One removal does for many, and for the earlier removals.
func (e *Editor) dropReserves(r *records.Merged, h records.Heads, useless func(records.Write) bool) {
	for of := range h.Reserves().ByKey() {
		of = slices.DeleteFunc(of, func(w records.Write) bool { return !w.Unset() && !useless(w) })
		if !of.HasReserves() {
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
	ids, isDated := map[uint64]bool{}, func(w records.Write) bool { return w.IsPastReserve() && !w.Unset() }
	for r := range s.AllShown() {
		restores := func(c *records.Change) bool {
			w, ok := c.Find(codec.KeyState)
			return ok && w.Value[0] == codec.StateRestored && r.Remembers(w) && picks(c.Source().Origin)
		}
		if !r.Trashed() && slices.ContainsFunc(slices.Collect(r.All()), restores) && !slices.ContainsFunc(r.Heads(nil).Reserves(), isDated) {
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
				e.keepReserves(r, r.Heads(nil))
			}
		}
		return nil
	})
}
