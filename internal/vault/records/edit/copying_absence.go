package edit

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge that has been erased shows only as an absence: a snapshot has seen a write, and has nothing under its key,
// where an edit would have left a value or a removal. Where it is not sure that the snapshot has seen the record, the
// purge is carried over as a delete, or as the removal of fields, which can be undone.

// RepeatPurges drafts, for each record that a folder has purged and s still has, a purge or else such removals. The
// drafts are to be held, since no author has signed them.
func RepeatPurges(s *records.State, now int64, random io.Reader, f EarlierFolder) (drafts []records.Draft, err error) {
	for _, id := range s.Families() {
		groups := maps.Collect(s.TiedGroups(s.Family(id)))
		for _, lowest := range slices.Sorted(maps.Keys(groups)) {
			repeat := f.absenceOf(records.Combine(groups[lowest]))
			if repeat == nil {
				continue
			}
			draft, err := Draft(s, now, random, func(e *Editor) error { repeat(e); return nil })
			if err != nil {
				return nil, err
			}
			drafts = append(drafts, draft)
		}
	}
	return drafts, nil
}

// absenceOf returns the edit that repeats the folder's purge of some tied twins, or nil if it shows none.
func (f EarlierFolder) absenceOf(r *records.Merged) func(*Editor) {
	h := r.Heads(nil)
	suspect := func(w records.Write) bool { return !f.NeverPurged(w.Of) }
	if !r.Visible() {
		return nil
	}
	if !slices.ContainsFunc(h, suspect) {
		return f.erasedRemovals(r, h)
	}
	if slices.ContainsFunc(r.Live(), isWholePurge) {
		return nil // The owner has been asked already, and may have discarded it.
	}
	saw := func(w records.Write) bool { return f.Saw(w.Of.Source().Origin) }
	doubts := func(w records.Write) bool { return !saw(w) && f.Doubts != nil && f.Doubts(w.Of.Source().Origin) }
	unseen := func(w records.Write) bool { return !saw(w) && !doubts(w) }
	if slices.ContainsFunc(h, doubts) && !slices.ContainsFunc(h.Of(codec.KeyCreated), unseen) {
		remains := func(w records.Write) bool { return f.Twin(w.Of.Header().Record) != nil }
		removals := removalsSparing(h, unseen)
		deletedSince := r.Trashed() && slices.ContainsFunc(h.Of(codec.KeyState), unseen)
		if deletedSince || removals == nil || slices.ContainsFunc(h, remains) || wasOffered(r, removals) {
			return nil
		}
		return func(e *Editor) { e.Emit(e.Header(r.ID(), 1), removals, nil) }
	}
	if !slices.ContainsFunc(h, func(w records.Write) bool { return suspect(w) && saw(w) && f.hasNothingFor(w) }) {
		return nil
	}
	return func(e *Editor) { purgeOnly(e, r, f.hasEnded) }
}

func isWholePurge(c *records.Change) bool {
	w, ok := c.Find(codec.KeyPurge)
	return ok && !w.PurgesHistory()
}

// erasedRemovals is absenceOf for the fields that the folder has removed, before it purged the record's history.
func (f EarlierFolder) erasedRemovals(r *records.Merged, h records.Heads) func(*Editor) {
	removals := removalsSparing(h, func(w records.Write) bool {
		return !w.Content() || !f.MayHaveErased(w.Of) || !f.Saw(w.Of.Source().Origin) || !f.hasNothingFor(w)
	})
	if removals == nil || wasOffered(r, removals) {
		return nil
	}
	return func(e *Editor) { e.Emit(e.Header(r.ID(), 1), removals, nil) }
}

// removalsSparing stages a delete of a record, or if some of its writes are to be spared, the removal of its other fields.
func removalsSparing(h records.Heads, spared func(records.Write) bool) (removals []Staged) {
	if !slices.ContainsFunc(h, spared) {
		return []Staged{Over(h, codec.StateCell(codec.StateTrashed))}
	}
	for of := range h.ByKey() {
		if of[0].Content() && !of[0].Unset() && !slices.ContainsFunc(of, spared) {
			removals = append(removals, Over(h, codec.UnsetCell(of[0].Key)))
		}
	}
	return removals
}

// wasOffered reports whether a purge, a delete or one of some removals has been held for a record, whatever the owner made of it.
func wasOffered(r *records.Merged, removals []Staged) bool {
	for c := range r.All() {
		for w := range c.Writes() {
			same := w.Key == codec.KeyState || slices.ContainsFunc(removals, func(removal Staged) bool { return removal.Key == w.Key })
			if !c.Applied() && (w.Key == codec.KeyPurge || w.Removes() && same) {
				return true
			}
		}
	}
	return false
}

// hasEnded reports whether the folder has seen a change, and has neither that nor the creation of its twin.
func (f EarlierFolder) hasEnded(c *records.Change) bool {
	own := f.Change(c.ID())
	return f.Saw(c.Source().Origin) && (own == nil || own.Spent()) && !f.NeverPurged(c)
}

// hasNothingFor reports whether the folder has neither a value or date, nor a write that may have replaced it, held or not.
func (f EarlierFolder) hasNothingFor(w records.Write) bool {
	id := w.Of.Header().Record
	if !w.Content() && w.Key != codec.KeyCreated {
		return false
	}
	first := f.Family(codec.FamilyOf(id))
	if first == nil {
		return true
	}
	for twin := range f.Members(first) {
		for _, c := range twin.Live() {
			// A write of another twin's counts only if it has replaced something.
			if theirs, ok := c.Find(w.Key); ok && !theirs.Dead() && (twin.ID() == id || len(c.Header().Parents) > 0 && hasTie(twin, id)) {
				return false
			}
		}
	}
	return true
}

// hasTie reports whether a twin has a tie to another, held or not.
func hasTie(r *records.Merged, to uint64) bool {
	return slices.ContainsFunc(r.Live(), func(c *records.Change) bool { _, ok := c.Find(codec.TieCell(to).Key); return ok })
}

// purgeOnly purges those of a record's changes that pass. The others outlive it, as they would a concurrent purge.
func purgeOnly(e *Editor, r *records.Merged, pass func(*records.Change) bool) {
	spill := spillFrom(e.State, e.State.Shown(r.ID()))
	ids := map[uint64][]codec.ChangeID{}
	for _, c := range toPurge(r) {
		if h := c.Header(); pass(c) && !spill.spills(c) {
			ids[h.Record] = append(ids[h.Record], c.ID())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		e.EmitPurge(id, ids[id])
	}
}

// ShowsPurge reports whether a body has only purges, and s nothing alive of what they name.
func ShowsPurge(s *records.State, data []byte) bool {
	for _, c := range (records.Batch{Body: data}).Decode(new([]byte)) {
		alive := func(id codec.ChangeID) bool { return s.Change(id) != nil && !s.Change(id).Spent() }
		if !c.IsPurge() && c.Header().Record != records.StubsRecord || slices.ContainsFunc(slices.Collect(c.Header().ParentIDs()), alive) {
			return false
		}
	}
	return true
}
