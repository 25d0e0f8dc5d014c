package edit

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Purge drafts erasing records, in the trash or not, with their history and held writes.
func Purge(s *records.State, now int64, random io.Reader, paths ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, path := range paths {
			r := s.Lookup(path)
			if r == nil {
				return records.NotFoundError(path)
			}
			e.purgeWhole(r)
		}
		return nil
	})
}

// PurgeVersions is Purge for the records that have these Versions. It fails with ErrChanged if any has another by now.
func PurgeVersions(s *records.State, now int64, random io.Reader, versions ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, text := range versions {
			r, err := s.Unchanged(text)
			if err != nil {
				return err
			}
			e.purgeWhole(r)
		}
		return nil
	})
}

// PurgeHistory drafts erasing the old values of the records that have these Versions, and fails like PurgeVersions.
// Each record is written anew and all that it was before is purged, so an edit that crosses this is in conflict with it.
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
			// The rewrite must rank above what is erased, and no held change may decide how high that is.
			applied := r.History()
			e.rewrite(r, applied[0].Header().Clock) // first, for a device that gets only part of the edit
			e.purgeThrough(r, LastValueClock(slices.Values(applied)))
		}
		e.Chunks = 0 // It adds no attachment.
		return nil
	})
}

// rewrite writes a record's present values again, in changes that replace nothing. last is its newest applied change's clock.
func (e *Editor) rewrite(r *records.Merged, last uint64) {
	byDate := map[int64][]Staged{}
	for _, w := range r.Heads(nil) {
		if w.Unset() || w.IsReserve() || w.Key[0] == codec.TagTie || w.Key[0] == codec.TagDiscard || w.Key == codec.KeyState || w.Key == codec.KeyCreated {
			continue
		}
		date := r.Modified()
		if w.Key[0] == codec.TagField { // An audit goes by a password's own date.
			date = min(date, r.Since(w))
		}
		byDate[date] = append(byDate[date], Staged{Cell: w.Cell, Fresh: true})
	}
	byDate[r.Modified()] = append(byDate[r.Modified()],
		Staged{Cell: codec.StateCell(codec.StateEdited), Fresh: true}, Staged{Cell: codec.CreatedCell(r.Created()), Fresh: true})
	// It takes the lowest clock that the purge spares, so that it does not outrank an edit which crosses it.
	h := codec.Header{Record: r.ID(), Flags: codec.ChangeAfterPurge, Clock: min(last+1, codec.MaxClock)}
	for _, h.Time = range slices.Backward(slices.Sorted(maps.Keys(byDate))) {
		e.Emit(h, byDate[h.Time], nil)
	}
}

// EmptyTrash drafts erasing those of some records that are in the trash. Each is given by its ID, or by its
// Version, and is then spared also if it has changed.
func EmptyTrash(s *records.State, now int64, random io.Reader, chosen ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, text := range chosen {
			r, err := s.Unchanged(text)
			if id, notID := strconv.ParseUint(text, 16, 64); notID == nil {
				r = s.Shown(id)
			} else if errors.Is(err, records.ErrInvalid) {
				return fmt.Errorf("%w record ID %.60q", records.ErrInvalid, text)
			}
			if r != nil && r.Visible() && r.Trashed() {
				e.purgeWhole(r)
			}
		}
		return nil
	})
}

// purge kills all of a record's writes and erases its history.
func (e *Editor) purge(r *records.Merged) {
	// A held change's clock may be ahead of the vault's. Erasing up to it would take the history of later edits too.
	e.purgeThrough(r, min(LastValueClock(r.All()), max(e.State.Clock(), 1)))
}

// LastValueClock leaves out deletes, which hold no value. That spares the history of a concurrent edit.
func LastValueClock(changes iter.Seq[*records.Change]) (through uint64) {
	for c := range changes {
		if w, ok := c.Find(codec.KeyState); !ok || !w.Removes() || c.Header().Count > 1 {
			through = max(through, c.Header().Clock)
		}
	}
	return through
}

// purgeThrough is purge, with the clock up to which it erases. Above that it erases the values that it names.
func (e *Editor) purgeThrough(r *records.Merged, through uint64) {
	spills := SpillFrom(e.State, r).Spills
	seen := slices.DeleteFunc(ToPurge(r, through), spills)
	// A twin that this device has forgotten may still have history on another.
	for _, id := range twinsToPurge(e.State, r, seen) {
		var ids []codec.ChangeID
		for _, c := range seen {
			if c.Header().Record == id {
				ids = append(ids, c.ID())
			}
		}
		e.EmitPurge(id, through, ids)
	}
	for _, c := range r.Live() {
		if spills(c) {
			e.markDiscarded(slices.DeleteFunc(c.AppendLive(nil), func(w records.Write) bool { return !w.Notable() }))
		}
	}
}

// EmitPurge kills some changes, and erases one record's history up to a clock.
func (e *Editor) EmitPurge(record, through uint64, ids []codec.ChangeID) {
	h := e.Header(record, 1)
	h.Flags = e.purgeFlags
	for first := true; first || len(ids) > 0; first = false {
		n := min(len(ids), codec.MaxParents)
		w := Staged{Cell: codec.Cell{Key: codec.KeyPurge, Value: codec.NumberValue(through)}, Replaces: ids[:n], Fresh: true}
		e.Emit(h, []Staged{w}, nil)
		ids = ids[n:]
	}
}

// twinsToPurge lists the IDs of the records whose history a purge of r erases. A twin to which only a held
// write ties it is not shown with r, but what the purged changes replaced in it is part of their history,
// unless it is shown as a record of its own.
func twinsToPurge(s *records.State, r *records.Merged, purged []*records.Change) []uint64 {
	ids := append(r.Ties(r.Heads(nil)), r.ID())
	for _, c := range purged {
		for id := range c.Header().ParentIDs() {
			if p := s.Change(id); p != nil {
				if twin := p.Header().Record; codec.FamilyOf(twin) == codec.FamilyOf(r.ID()) && !slices.Contains(ids, twin) && !s.Shown(twin).Visible() {
					ids = append(ids, twin)
				}
			}
		}
	}
	return ids
}

// ToPurge lists the changes that a purge names, newest first. The record's history is among them: an
// old value is alive on a device that lacks the edit which replaced it, or holds that edit back.
func ToPurge(r *records.Merged, through uint64) (changes []*records.Change) {
	for c := range r.All() {
		heldAbove := !c.Applied() && c.Header().Clock > through
		if !c.Spent() || c.UnknownWrites() != 0 || heldAbove || slices.ContainsFunc(slices.Collect(c.Writes()), r.Remembers) {
			changes = append(changes, c)
		}
	}
	slices.SortFunc(changes, records.NewestFirst)
	return changes
}

// purgeWhole is purge for a record that the owner has asked to be rid of. Settling a held value asks for less.
func (e *Editor) purgeWhole(r *records.Merged) {
	if len(e.State.Lacks()) > 0 {
		e.purgeFlags = codec.ChangeEndsAncestors
	}
	e.purge(r)
}
