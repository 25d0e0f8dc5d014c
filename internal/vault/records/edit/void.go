package edit

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// voidCopies lists some changes that are being purged, for the copies that other devices make meanwhile. A snapshot keeps
// the list for good, so it is written only beside a held value, without which nothing is copied.
func (e *Editor) voidCopies(record, which uint64, purged []*records.Change) {
	if !slices.ContainsFunc(purged, func(c *records.Change) bool {
		return !c.Applied() || e.State.FirstOf(c.ID()) != c.ID() || e.State.Shown(c.Header().Record).Tally().Held > 0
	}) {
		return
	}
	var list []codec.Mention
	for _, c := range slices.SortedFunc(slices.Values(purged), records.NewestFirst) {
		list = append(list, codec.Mention{ID: c.ID(), Writes: which})
		if first := e.State.FirstOf(c.ID()); first != c.ID() {
			list = append(list, codec.Mention{ID: first, Writes: which})
		}
	}
	for _, id := range erasedBefore(purged) {
		list = append(list, codec.Mention{ID: id, Writes: which})
	}
	e.listPurged(record, list)
}

// noteAbsent lists what a follower's purge had seen in the old vault, since another follower may yet bring that.
func (e *Editor) noteAbsent(purge *records.Change) {
	var list []codec.Mention
	for id := range purge.Header().ParentIDs() {
		if e.State.Change(id) == nil {
			list = append(list, codec.Mention{ID: id})
		}
	}
	e.listPurged(purge.Header().Record, list)
}

func (e *Editor) listPurged(record uint64, list []codec.Mention) {
	for _, c := range codec.MentionCells(codec.KeyPurged, list) {
		e.Emit(e.Header(record, 1), []Staged{{Cell: c, Fresh: true}}, nil)
	}
}

// erasedBefore returns what the purges of the history among some changes had seen. It leaves out what was discarded,
// since an acceptance beats that.
func erasedBefore(changes []*records.Change) (ids []codec.ChangeID) {
	discarded := map[codec.ChangeID]bool{}
	for _, c := range changes {
		for _, w := range c.AppendLive(nil) {
			if id, ok := w.Discards(); ok {
				discarded[id] = true
			} else if w.Key == codec.KeyErased {
				for m := range w.Mentions() {
					ids = append(ids, m.ID)
				}
			}
		}
	}
	return slices.DeleteFunc(ids, func(id codec.ChangeID) bool { return discarded[id] })
}

// Sweep drafts the end of the void copies, so that they leave the disks. It waits until final reports all edits of their
// records: a purge that a removal can still hold must not be confirmed.
func Sweep(s *records.State, now int64, random io.Reader, final func(records.Origin) bool) (records.Draft, error) {
	due := map[uint64][]codec.ChangeID{}
	for _, c := range s.Void() {
		id := c.Header().Record
		if r := s.Shown(id); allFinal(s, r, final) && !SpillFrom(s, nil).Spills(c) {
			due[id] = append(due[id], c.ID())
		}
	}
	if len(due) == 0 {
		return records.Draft{}, nil
	}
	return Draft(s, now, random, func(e *Editor) error {
		for _, id := range slices.Sorted(maps.Keys(due)) {
			e.emitPurge(id, codec.ChangeExact|codec.ChangeSweeps, codec.PurgeCell(true), due[id])
		}
		return nil
	})
}

func allFinal(s *records.State, r *records.Merged, final func(records.Origin) bool) bool {
	return !slices.ContainsFunc(s.WholeFamily(r).Live(), func(c *records.Change) bool { return c.Applied() && !final(c.Source().Origin) })
}
