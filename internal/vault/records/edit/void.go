package edit

import (
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// leaveStubs is for some changes that are being purged, since other devices may copy them meanwhile.
func (e *Editor) leaveStubs(purged []*records.Change) {
	for _, id := range e.withOriginals(slices.DeleteFunc(slices.Clone(purged), e.onlyMarksLeft)) {
		e.stubs = append(e.stubs, codec.StubOf(id))
	}
	for _, c := range purged {
		if c.Revives() {
			e.stubs = append(e.stubs, codec.StubOf(c.ID()).OfRevival(), codec.StubOf(e.State.FirstOf(c.ID())).OfRevival())
		}
		if slices.ContainsFunc(c.AppendLive(nil), func(w records.Write) bool { return w.IsReserve() && w.Unset() }) {
			for id := range c.Header().ParentIDs() { // A checkpoint forgets a reserve once it is dropped.
				e.stubs = append(e.stubs, codec.StubOf(id))
			}
		}
	}
}

// onlyMarksLeft reports whether a held change's values were discarded, and went with the history. An acceptance beats that.
func (e *Editor) onlyMarksLeft(c *records.Change) bool {
	if c.Applied() {
		return false
	}
	h := e.State.Shown(c.Header().Record).Heads(nil)
	values := slices.DeleteFunc(slices.Collect(c.Writes()), func(w records.Write) bool { return !w.Notable() })
	return len(values) > 0 && !slices.ContainsFunc(values, func(w records.Write) bool { return !w.Erased() || !h.Has(records.DiscardKey(w)) })
}

// maxOwnLists is how many lists of stubs a device lets gather before it joins them. Each costs some 120 bytes beside its stubs.
const maxOwnLists = 32

// emitStubs writes those of the whole draft together. They replace the lists that all have agreed on, since any copy
// that crossed those has come by now.
func (e *Editor) emitStubs() {
	if e.stubs == nil {
		return
	}
	done, own := e.State.StubLists()
	if len(own) >= maxOwnLists {
		for _, list := range own {
			done, e.stubs = append(done, list), slices.AppendSeq(e.stubs, list.Stubs())
		}
	}
	for _, c := range codec.StubCells(e.stubs) {
		e.Emit(e.Header(records.StubsRecord, 1), []Staged{Over(done[:min(len(done), codec.MaxParents)], c)}, nil)
	}
}

// copyOf returns the write that is to stand for another. A hand-over can bring back a purged one, and a copy that is
// made in sight of that purge must not be void.
func (e *Editor) copyOf(w records.Write) codec.Cell {
	if e.State.HasStub(w.Of.ID()) || e.State.HasStub(e.State.FirstOf(w.Of.ID())) {
		w.Flags |= codec.WriteRevives
	}
	return w.Cell
}

// voidHeldCopies lists the changes of a record that is discarded whole.
func (e *Editor) voidHeldCopies(r *records.Merged) {
	var list []codec.Mention
	for _, id := range e.withOriginals(toPurge(r)) {
		list = append(list, codec.Mention{ID: id, Writes: codec.OnlyHeldCopies})
	}
	e.listPurged(r.ID(), list)
}

// withOriginals returns the IDs of some changes, of those for which they stand, and of those that they have erased.
func (e *Editor) withOriginals(changes []*records.Change) (ids []codec.ChangeID) {
	for _, c := range changes {
		ids = append(ids, c.ID(), e.State.FirstOf(c.ID()))
	}
	return DistinctIDs(append(ids, erasedBefore(changes)...))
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

// Sweep drafts the end of the void copies, and of the marks that have outlived their records, so that they leave the disks. It waits until final reports all edits of their
// records: a purge that a removal can still hold must not be confirmed.
func Sweep(s *records.State, now int64, random io.Reader, final func(records.Origin) bool) (records.Draft, error) {
	due := map[uint64][]codec.ChangeID{}
	for _, c := range append(s.Void(), s.Leftovers()...) {
		id := c.Header().Record
		if isFinal(s, c, final) && !spillFrom(s, nil).spills(c) {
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

func isFinal(s *records.State, void *records.Change, final func(records.Origin) bool) bool {
	edits := s.VoidedBy(void)
	for _, c := range s.WholeFamily(s.Shown(void.Header().Record)).Live() {
		if c.Applied() {
			edits = append(edits, c.Source().Origin)
		}
	}
	return !slices.ContainsFunc(edits, func(o records.Origin) bool { return !final(o) })
}
