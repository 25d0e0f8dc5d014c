package edit

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Purge drafts erasing records, in the trash or not, with their history and held writes. It may have to wait: see AwaitErasures.
func Purge(s *records.State, now int64, random io.Reader, paths ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		for _, path := range paths {
			r := s.Lookup(path)
			if r == nil {
				return records.NotFoundError(path)
			}
			if err := e.purgeWhole(r); err != nil {
				return err
			}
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
			if err := e.purgeWhole(r); err != nil {
				return err
			}
		}
		return nil
	})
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
				if err := e.purgeWhole(r); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// purge kills all of a record's writes and erases its history.
func (e *Editor) purge(r *records.Merged) { e.purgeWith(r, e.EmitPurge) }

// purgeWith is purge, with the function that writes the purge of each twin.
func (e *Editor) purgeWith(r *records.Merged, emit func(record uint64, ids []codec.ChangeID)) {
	spills := spillFrom(e.State, r).spills
	seen := slices.DeleteFunc(toPurge(r), spills)
	// A purge whose last parent is a held one passes for its acceptance.
	slices.SortStableFunc(seen, func(a, b *records.Change) int { return records.FalseFirst(b.IsPurge(), a.IsPurge()) })
	// A twin that this device has forgotten may still have history on another.
	for _, id := range twinsToPurge(e.State, r, seen) {
		var ids []codec.ChangeID
		for _, c := range seen {
			if c.Header().Record == id {
				ids = append(ids, c.ID())
			}
		}
		emit(id, ids)
	}
	for _, c := range r.Live() {
		if spills(c) {
			e.markDiscarded(slices.DeleteFunc(c.AppendLive(nil), func(w records.Write) bool { return !w.Notable() }))
		}
	}
}

// EmitPurge kills some changes, and erases them with what they have replaced in one record.
func (e *Editor) EmitPurge(record uint64, ids []codec.ChangeID) {
	e.emitPurge(record, codec.ChangeExact, codec.PurgeCell(false), ids)
}

func (e *Editor) emitPurge(record uint64, flags byte, purge codec.Cell, ids []codec.ChangeID) {
	h := e.Header(record, 1)
	h.Flags = flags
	for first := true; first || len(ids) > 0; first = false {
		n := min(len(ids), codec.MaxParents)
		w := Staged{Cell: purge, Replaces: ids[:n], Fresh: true}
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

// toPurge lists the changes that a purge names, newest first. The record's history is among them: an
// old value is alive on a device that lacks the edit which replaced it, or holds that edit back.
func toPurge(r *records.Merged) (changes []*records.Change) {
	isKept := func(w records.Write) bool { return r.Remembers(w) || !w.Of.Applied() && !w.Erased() }
	for c := range r.All() {
		if _, stays := c.Find(codec.KeyPurged); stays && c.Applied() && c.Header().Count == 1 {
			continue
		}
		if !c.Spent() || c.UnknownWrites() != 0 || slices.ContainsFunc(slices.Collect(c.Writes()), isKept) {
			changes = append(changes, c)
		}
	}
	slices.SortFunc(changes, records.NewestFirst)
	return changes
}

// purgeWhole is purge for a record that the owner has asked to be rid of. Settling a held value asks for less.
func (e *Editor) purgeWhole(r *records.Merged) error {
	if err := e.State.AwaitErasures(r); err != nil {
		return err
	}
	e.purged[r] = true
	e.leaveStubs(slices.DeleteFunc(toPurge(r), spillFrom(e.State, r).spills))
	if len(e.State.Lacks()) == 0 {
		e.purge(r)
	} else { // Part of the record may be in the edits that were given up, and only a clock reaches that.
		e.PurgeByClock(r)
	}
	return nil
}

// PurgeByClock purges a record as earlier releases did, with all dead writes up to its newest value's clock.
func (e *Editor) PurgeByClock(r *records.Merged) {
	flags := codec.ChangeEndsAncestors * codec.BoolByte(len(e.State.Lacks()) > 0)
	// A held change's clock may be ahead of the vault's. Erasing up to it would take the history of later edits too.
	through := min(lastValueClock(r), max(e.State.Clock(), 1))
	e.purgeWith(r, func(record uint64, ids []codec.ChangeID) {
		e.emitPurge(record, flags, codec.Cell{Key: codec.KeyPurge, Value: codec.NumberValue(through)}, ids)
	})
}

// lastValueClock leaves out deletes, which hold no value. That spares the history of a concurrent edit.
func lastValueClock(r *records.Merged) (through uint64) {
	for c := range r.All() {
		if w, ok := c.Find(codec.KeyState); !ok || !w.Removes() || c.Header().Count > 1 {
			through = max(through, c.Header().Clock)
		}
	}
	return through
}
