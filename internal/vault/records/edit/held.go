package edit

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Discard drafts taking held values off the list. No current value is touched. The last ones of a record that has
// nothing else take it along, and that waits as a purge does.
func Discard(s *records.State, now int64, random io.Reader, ids ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		values, err := heldValues(s, ids)
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(values)) {
			r := s.Shown(id)
			h := r.Heads(nil)
			listed := slices.DeleteFunc(values[id], func(w records.Write) bool { return h.Has(records.DiscardKey(w)) })
			if len(listed) == int(r.Tally().Held) && (whollyHeld(s, r, h) || r.OnlyHeldReserves(h)) {
				if err := s.AwaitErasures(r); err != nil {
					return err
				}
				e.voidHeldCopies(r)
				e.purgeWith(r, func(record uint64, ids []codec.ChangeID) { // Nothing else is left of it.
					e.EmitPurge(record, slices.DeleteFunc(ids, func(id codec.ChangeID) bool {
						return h.Has(codec.KeyArchived) && h.Of(codec.KeyArchived)[0].Of.ID() == id
					}))
				})
			} else {
				e.discardReserves(r, h, listed)
				e.markDiscarded(slices.DeleteFunc(listed, records.Write.IsReserve))
			}
		}
		return nil
	})
}

// whollyHeld reports whether a record has no current value, and is built on nothing outside itself.
// A parent that is absent may be a current value that this device has yet to read.
func whollyHeld(s *records.State, r *records.Merged, h records.Heads) bool {
	for _, c := range r.Live() {
		if c.Source().Original().Seq != 0 {
			return false // It is a copy, and a purge would also end its original, which may apply on another device.
		}
		for id := range c.Header().ParentIDs() {
			if p := s.Change(id); p == nil || s.Shown(p.Header().Record) != r {
				return false
			}
		}
	}
	return !slices.ContainsFunc(h, func(w records.Write) bool { return w.Key[0] != codec.TagDiscard && w.Key != codec.KeyPurged })
}

// markDiscarded takes held writes off the list. Replacing one would kill what it replaces, so it is only marked.
// The mark is in the write's own twin, and so stays with it if the twins part.
func (e *Editor) markDiscarded(writes []records.Write) {
	marks := map[uint64][]Staged{}
	for _, w := range writes {
		id := w.Of.Header().Record
		marks[id] = append(marks[id], Staged{Cell: codec.Cell{Key: records.DiscardKey(w)}, Fresh: true})
	}
	e.EmitEach(marks)
}

// spill tells which held writes would take a current value of another record with them if they died. Their author
// saw two twins as one record, and the tie that says so is held as well.
type spill struct {
	s     *records.State
	r     *records.Merged
	known map[records.Slot]bool
	// orHeld has it count the other record's held values too.
	orHeld bool
}

// spillFrom returns the test for a record's held writes.
func spillFrom(s *records.State, r *records.Merged) spill {
	return spill{s: s, r: r, known: map[records.Slot]bool{}}
}

// spills reports whether a purge must leave a held change alive, since a value of another record would die with it.
func (sp spill) spills(c *records.Change) bool {
	return !c.Applied() && slices.ContainsFunc(c.AppendLive(nil), sp.of)
}

func (sp spill) of(w records.Write) bool {
	spills, known := sp.known[w.Slot()]
	if known {
		return spills
	}
	sp.known[w.Slot()] = false // A forged snapshot could have a loop.
	for p := range sp.s.ParentsOf(w.Of) {
		struck := wouldReplace(w.Of, w.Key, p)
		if p.Applied() || sp.orHeld {
			spills = spills || len(struck) > 0 && sp.s.Shown(p.Header().Record) != sp.r
		}
		if !p.Applied() {
			spills = spills || slices.ContainsFunc(struck, sp.of)
		}
	}
	sp.known[w.Slot()] = spills
	return spills
}

// wouldReplace returns the live writes of a parent that c's write to a key replaces, once it applies or dies.
func wouldReplace(c *records.Change, key string, parent *records.Change) []records.Write {
	if codec.FamilyOf(c.Header().Record) != codec.FamilyOf(parent.Header().Record) {
		return nil
	}
	return slices.DeleteFunc(parent.AppendLive(nil), func(w records.Write) bool { return key != w.Key && key != codec.KeyPurge })
}
