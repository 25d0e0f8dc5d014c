package records

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
)

// Purge drafts erasing records, in the trash or not, with their history and held writes.
func (s *State) Purge(now int64, random io.Reader, paths ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		for _, path := range paths {
			r := s.lookup(path)
			if r == nil {
				return notFound(path)
			}
			e.purgeWhole(r)
		}
		return nil
	})
}

// PurgeVersions is Purge for the records that have these Versions. It fails with ErrChanged if any has another by now.
func (s *State) PurgeVersions(now int64, random io.Reader, versions ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		for _, text := range versions {
			r, err := s.unchanged(text)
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
func (s *State) PurgeHistory(now int64, random io.Reader, versions ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		for _, text := range slices.Compact(slices.Sorted(slices.Values(versions))) {
			r, err := s.unchanged(text)
			if err != nil {
				return err
			}
			if s.inConflict(r) || r.tally.held > 0 || r.trashed {
				return fmt.Errorf("%w purge: %q is in the trash, or has a conflict or a held value; settle that first", ErrInvalid, s.name(r))
			}
			// The rewrite must rank above what is erased, and no held change may decide how high that is.
			applied := r.history()
			e.rewrite(r, applied[0].header().clock) // first, for a device that gets only part of the edit
			e.purgeThrough(r, lastValueClock(slices.Values(applied)))
		}
		e.chunks = 0 // It adds no attachment.
		return nil
	})
}

// rewrite writes a record's present values again, in changes that replace nothing. last is its newest applied change's clock.
func (e *editor) rewrite(r *record, last uint64) {
	var writes []staged
	for _, w := range r.heads(nil) {
		if w.unset() || w.isReserve() || w.key[0] == tagTie || w.key[0] == tagDiscard || w.key == keyState || w.key == keyCreated {
			continue
		}
		writes = append(writes, staged{cell: w.cell, fresh: true})
	}
	// It takes the lowest clock that the purge spares, so that it does not outrank an edit which crosses it.
	h := header{record: r.id, flags: changeAfterPurge, clock: min(last+1, maxClock), time: r.modified}
	e.emit(h, append(writes, staged{cell: stateCell(stateEdited), fresh: true}, staged{cell: createdCell(r.created), fresh: true}), nil)
}

// EmptyTrash drafts erasing those of some records that are in the trash. Each is given by its ID, or by its
// Version, and is then spared also if it has changed.
func (s *State) EmptyTrash(now int64, random io.Reader, records ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		for _, text := range records {
			r, err := s.unchanged(text)
			if id, notID := strconv.ParseUint(text, 16, 64); notID == nil {
				r = s.shown(id)
			} else if errors.Is(err, ErrInvalid) {
				return fmt.Errorf("%w record ID %.60q", ErrInvalid, text)
			}
			if r != nil && r.visible && r.trashed {
				e.purgeWhole(r)
			}
		}
		return nil
	})
}

// purge kills all of a record's writes and erases its history.
func (e *editor) purge(r *record) {
	// A held change's clock may be ahead of the vault's. Erasing up to it would take the history of later edits too.
	e.purgeThrough(r, min(lastValueClock(r.all()), max(e.s.clock, 1)))
}

// lastValueClock leaves out deletes, which hold no value. That spares the history of a concurrent edit.
func lastValueClock(changes iter.Seq[*change]) (through uint64) {
	for c := range changes {
		if w, ok := c.find(keyState); !ok || !w.removes() || c.header().count > 1 {
			through = max(through, c.header().clock)
		}
	}
	return through
}

// purgeThrough is purge, with the clock up to which it erases. Above that it erases the values that it names.
func (e *editor) purgeThrough(r *record, through uint64) {
	spills := e.s.spillFrom(r).spills
	seen := slices.DeleteFunc(r.toPurge(through), spills)
	// A twin that this device has forgotten may still have history on another.
	for _, id := range e.s.twinsToPurge(r, seen) {
		var ids []changeID
		for _, c := range seen {
			if c.header().record == id {
				ids = append(ids, c.id)
			}
		}
		e.emitPurge(id, through, ids)
	}
	for _, c := range r.live {
		if spills(c) {
			e.markDiscarded(slices.DeleteFunc(c.appendLive(nil), func(w write) bool { return !w.notable() }))
		}
	}
}

// emitPurge kills some changes, and erases one record's history up to a clock.
func (e *editor) emitPurge(record, through uint64, ids []changeID) {
	h := e.header(record, 1)
	h.flags = e.purgeFlags
	for first := true; first || len(ids) > 0; first = false {
		n := min(len(ids), maxParents)
		w := staged{cell: cell{key: keyPurge, value: numberValue(through)}, replaces: ids[:n], fresh: true}
		e.emit(h, []staged{w}, nil)
		ids = ids[n:]
	}
}

// twinsToPurge lists the IDs of the records whose history a purge of r erases. A twin to which only a held
// write ties it is not shown with r, but what the purged changes replaced in it is part of their history,
// unless it is shown as a record of its own.
func (s *State) twinsToPurge(r *record, purged []*change) []uint64 {
	ids := append(r.ties(r.heads(nil)), r.id)
	for _, c := range purged {
		for id := range c.header().parentIDs() {
			if p := s.changes[id]; p != nil {
				if twin := p.header().record; familyOf(twin) == familyOf(r.id) && !slices.Contains(ids, twin) && !s.shown(twin).visible {
					ids = append(ids, twin)
				}
			}
		}
	}
	return ids
}

// toPurge lists the changes that a purge names, newest first. The record's history is among them: an
// old value is alive on a device that lacks the edit which replaced it, or holds that edit back.
func (r *record) toPurge(through uint64) (changes []*change) {
	for c := range r.all() {
		heldAbove := !c.applied() && c.header().clock > through
		if !c.spent || c.unknown != 0 || heldAbove || slices.ContainsFunc(slices.Collect(c.writes()), r.remembers) {
			changes = append(changes, c)
		}
	}
	slices.SortFunc(changes, newestFirst)
	return changes
}
