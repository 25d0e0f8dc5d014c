package edit

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// PurgeHistory drafts erasing the old values of the records that have these Versions, and fails like PurgeVersions.
// The present values stay the writes that they were, so whatever crosses this has the effect that it would have had.
func PurgeHistory(s *records.State, now int64, random io.Reader, versions ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, text := range slices.Compact(slices.Sorted(slices.Values(versions))) {
			r, err := s.Unchanged(text)
			if err != nil {
				return err
			}
			if s.InConflict(r) || r.Tally().Held > 0 || r.Trashed() {
				return fmt.Errorf("%w purge: %q is in the trash, or has a conflict or a held value; settle that first", records.ErrInvalid, s.ShownPath(r))
			}
			if fields := s.Withheld(r); fields != nil {
				return fmt.Errorf("%w purge: only the history of %q shows that %q were saved for another site; remove those fields or save them again first",
					records.ErrInvalid, s.ShownPath(r), fields)
			}
			if err := s.AwaitRecord(r); err != nil {
				return err
			}
			erasing{e, r, r.Heads(nil), map[codec.ChangeID]uint64{}}.run()
			if note, isCrossed := s.CrossedNote(r); isCrossed {
				e.Emit(e.Header(r.ID(), 1), []Staged{Over(r.Heads(nil), note)}, nil)
			}
		}
		e.Chunks = 0 // It adds no attachment.
		return nil
	})
}

// erasing is the work of PurgeHistory on one record.
type erasing struct {
	*Editor
	r     *records.Merged
	heads records.Heads
	// seen has each change of the record, with the writes to erase.
	seen map[codec.ChangeID]uint64
}

func (e erasing) run() {
	var ended []codec.ChangeID
	for _, c := range toPurge(e.r) {
		if e.voidedWithRecord(c) {
			continue // To end it would confirm that purge, which a removal may yet hold.
		}
		e.seen[c.ID()] = c.DeadWrites()
		if e.repeatsOldState(c) {
			e.seen[c.ID()] = c.Header().All()
		}
		if !c.Spent() && e.heads.Omits(c) {
			// It would be current again once what outdates it is erased.
			e.seen[c.ID()], ended = c.Header().All(), append(ended, c.ID())
		}
	}
	e.listForgottenOriginals()
	e.spareDates()
	leftovers := e.leftovers()
	for _, key := range slices.Sorted(maps.Keys(leftovers)) {
		if e.mustStay(leftovers[key]) {
			for _, w := range leftovers[key] {
				e.seen[w.Of.ID()] |= w.Bit()
			}
		} else if id, needed := e.replace(leftovers[key]); needed {
			if e.seen[id] = 0; e.heads.Of(key)[0].Purged() { // A removal has made it current again, and it still goes once it is replaced.
				e.seen[id] = 1
			}
			if key == codec.KeyPath {
				e.tieTwins()
			}
		} else {
			e.seen[id], ended = 1, append(ended, id)
		}
	}
	for _, list := range e.heads.Of(codec.KeyErased) {
		e.seen[list.Of.ID()] |= list.Bit()
		for m := range list.Mentions() { // Copies of those may still come, and that purge may yet be held.
			e.seen[m.ID] |= m.Writes
		}
	}
	var list []codec.Mention
	for id, writes := range e.seen {
		if c := e.State.Change(id); c != nil && writes == c.Header().All() {
			writes = codec.EveryWrite
		}
		list = append(list, codec.Mention{ID: id, Writes: writes})
	}
	slices.SortFunc(list, func(a, b codec.Mention) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	e.mention(e.r, codec.KeyErased, codec.ChangeExact, list)
	e.emitPurge(e.r.ID(), codec.ChangeExact, codec.PurgeCell(true), ended)
}

// tieTwins keeps together those that were one record only by their paths, of which one is left.
func (e erasing) tieTwins() {
	var ties []Staged
	for _, id := range e.r.Ties(e.heads) {
		ties = append(ties, Over(e.heads, codec.TieCell(id)))
	}
	e.Emit(e.Header(e.r.ID(), 1), ties, nil)
}

// listForgottenOriginals is for the copies whose originals have left the history already. Other copies know only those.
func (e erasing) listForgottenOriginals() {
	for _, id := range slices.Collect(maps.Keys(e.seen)) {
		first := e.State.FirstOf(id)
		if _, listed := e.seen[first]; !listed && (e.State.Change(first) == nil || e.State.Change(first).Spent()) {
			e.seen[first] = codec.EveryWrite
		}
	}
}

// spareDates keeps the first write of each present value that has been saved again. An audit goes by that one.
func (e erasing) spareDates() {
	since := map[records.KeyedValue]int64{}
	for of := range e.heads.ByKey() {
		if w := of[0]; w.Key[0] == codec.TagField && !w.Unset() && e.r.Since(w) < w.Of.Header().Time {
			since[w.FieldValue()] = e.r.Since(w)
		}
	}
	for _, c := range toPurge(e.r) {
		for w := range c.Writes() {
			if date, is := since[w.FieldValue()]; is && w.IsValue() && c.Header().Time == date {
				e.seen[c.ID()] &^= w.Bit()
			}
		}
	}
}

// leftovers returns, by key, the live writes that have an old value or name: removals, reserves of anything but a
// present value, an import's hash of its values, and held writes, all of which have been discarded. It spares one that would take a value of another record with it.
func (e erasing) leftovers() map[string]records.Heads {
	byKey, spill := map[string]records.Heads{}, spillFrom(e.State, e.r)
	spill.orHeld = true
	for _, c := range toPurge(e.r) {
		for _, w := range c.AppendLive(nil) {
			if !c.Applied() && spill.of(w) || e.voidedWithRecord(c) {
				continue
			}
			plain := w.Plain()
			isSet := e.heads.Has(plain.Key)
			present := isSet && c.Applied() && (!w.IsReserve() || plain.Valid() && e.heads.Of(plain.Key)[0].Same(plain.Cell))
			if w.Key == codec.KeyImported && c.Imported() || (plain.Content() || w.Key == codec.KeyPath && isSet) && !present && (!isSet || !w.Unset()) {
				byKey[w.Key] = append(byKey[w.Key], w)
			}
		}
	}
	return byKey
}

// mustStay reports whether the leftovers of a key can only be taken off the lists. To kill them takes the key's present write,
// and if that is held later, what it replaced could not come back. Nor could a move bring it to a device that lacks it.
func (e erasing) mustStay(leftovers records.Heads) bool {
	return slices.ContainsFunc(e.heads.Of(leftovers[0].Key), func(w records.Write) bool {
		return w.Content() && w.Unset() && e.revocable(w)
	})
}

// replace kills the leftovers of one key. A held one takes with it the present value that it would have replaced, so
// that is written again, with its rank and date. Otherwise the change that it returns is not needed, and is to be purged.
func (e erasing) replace(leftovers records.Heads) (id codec.ChangeID, needed bool) {
	key := leftovers[0].Key
	h, next := e.Header(e.r.ID(), 1), Staged{Cell: codec.UnsetCell(key), Fresh: true}
	if needed = e.heads.Has(key) && !leftovers[0].IsReserve() && key != codec.KeyImported; needed {
		present := e.heads.Of(key)
		h.Flags, h.Clock, h.Time = codec.ChangeKept, present[0].Of.Header().Clock, present[0].Of.Header().Time
		next, leftovers = Staged{Cell: e.copyOf(present[0]), Fresh: present[0].Prior == 0}, slices.Concat(present[:1], leftovers)
	}
	for _, w := range slices.Backward(leftovers) {
		e.seen[w.Of.ID()] |= w.Bit()
		next.Replaces = append(next.Replaces, w.Of.ID())
	}
	made := map[string]codec.ChangeID{}
	e.Emit(h, []Staged{next}, made)
	return made[key], needed
}

func (e erasing) revocable(w records.Write) bool {
	s, o := e.State, w.Of.Source().Origin
	return s.Revocable != nil && s.Revocable(o) || s.Unconfirmed != nil && s.Unconfirmed(o) != nil
}

// voidedWithRecord reports whether a change is a copy of what a purge of the whole record had seen.
func (e erasing) voidedWithRecord(c *records.Change) bool {
	first := e.State.FirstOf(c.ID())
	if first == c.ID() || !e.heads.Omits(c) {
		return false
	}
	return e.State.VoidedBy(c) != nil || slices.ContainsFunc(e.State.WholeFamily(e.r).Heads(nil).Of(codec.KeyPurged), func(list records.Write) bool {
		return slices.Contains(slices.Collect(list.Mentions()), codec.Mention{ID: first})
	})
}

// repeatsOldState reports whether a change is the held acceptance of a delete or restore that is past. To spare it
// would spare the other acceptances of that.
func (e erasing) repeatsOldState(c *records.Change) bool {
	w, ok := c.Find(codec.KeyState)
	if _, accepted := c.Accepts(); !ok || !accepted || c.Applied() || !w.Notable() {
		return false
	}
	return !slices.ContainsFunc(e.heads.Of(w.Key), func(now records.Write) bool { return !e.State.FirstsBefore(now)[e.State.First(w)] })
}
