package moving

import (
	"cmp"
	"io"
	"math/bits"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Bring drafts, as held values, all that a former vault has and this one has not taken yet. It also counts them.
// Accepting one replaces what its author had seen, as it would have there. SetStore must have been called.
func Bring(s *records.State, now int64, random io.Reader, from Former) (d records.Draft, values int, err error) {
	m, had := newMover(s, now, random, from), takenFrom(s, from.Vault)
	absent := absentChunks(s)
	for _, r := range from.records() {
		b := bringing{mover: m, absent: absent, wanted: map[records.Slot]bool{}, made: map[records.Slot][]codec.ChangeID{}}
		news := b.news(r, had)
		for _, w := range news {
			b.wanted[w.Slot()], b.taken[ticketOf(w)] = true, true
			if w.Plain().Notable() {
				values++
			}
		}
		for _, w := range news {
			b.inPlaceOf(w)
		}
		b.name(r, news)
	}
	d, err = m.finish()
	return d, values, err
}

// absentChunks returns the chunks that some value refers to, and the device lacks.
func absentChunks(s *records.State) map[format.Hash]bool {
	absent := map[format.Hash]bool{}
	for _, h := range slices.DeleteFunc(s.Attachments(), s.Stores) {
		absent[h] = true
	}
	return absent
}

// bringing is the work of Bring on one record.
type bringing struct {
	*mover
	absent map[format.Hash]bool // in the new vault
	wanted map[records.Slot]bool
	made   map[records.Slot][]codec.ChangeID // the answers of inPlaceOf
	// byTime has the new vault's changes to each twin.
	byTime map[uint64]map[int64][]*records.Change
	clock  uint64 // of the record's newest change
	hint   string // the path that the newest write with any gives it
}

// onlyNamed reports whether the new vault has an attachment without all its contents, as after a try that was cut short.
// Its ticket then says too much: this may be the only copy.
func (b *bringing) onlyNamed(w records.Write) bool {
	return slices.ContainsFunc(w.AppendChunks(nil), func(h format.Hash) bool { return b.absent[h] })
}

// news returns the writes to bring: those that the owner has to see, and the bookkeeping of their edits.
func (b *bringing) news(r *records.Merged, had map[ticket]bool) []records.Write {
	news := slices.DeleteFunc(b.from.worthMoving(r), func(w records.Write) bool { return had[ticketOf(w)] && !b.onlyNamed(w) || b.from.lacksChunks(w) })
	var shown records.Heads
	if there := b.to.Shown(r.ID()); there != nil && len(news) > 0 {
		shown = there.Heads(nil)
		for _, c := range there.Live() {
			b.clock = max(b.clock, c.Header().Clock)
		}
	}
	writes, edits := map[string]int{}, map[uint64]bool{}
	for _, w := range news {
		writes[w.Key]++
	}
	news = slices.DeleteFunc(news, func(w records.Write) bool { // The owner has saved the same on both devices.
		of := shown.Of(w.Key)
		return w.Content() && w.Of.Applied() && writes[w.Key] == 1 && len(of) == 1 && of[0].Same(w.Cell) && !b.onlyNamed(w)
	})
	for _, w := range news {
		edits[w.Of.Source().Edit] = edits[w.Of.Source().Edit] || w.Plain().Notable()
	}
	return slices.DeleteFunc(news, func(w records.Write) bool { return !edits[w.Of.Source().Edit] })
}

// name keeps a record that has no path of its own under the one that it was shown with. It takes that from its newest held
// write which has any, and the one that it had it from may have been discarded.
func (b *bringing) name(r *records.Merged, news []records.Write) {
	path := r.Path()
	if there := b.to.Shown(r.ID()); len(news) == 0 || there != nil && there.Heads(nil).Has(codec.KeyPath) {
		return
	} else if there != nil && there.Visible() {
		path = there.Path()
	}
	if w := news[len(news)-1]; b.hint != path {
		w.Cell = codec.Cell{Key: codec.KeyState, Value: string(codec.StateEdited) + path}
		b.hold(w, nil)
	}
}

// inPlaceOf returns the changes of the new vault that a successor of an old write has to replace, and first
// brings that write if it is wanted.
func (b *bringing) inPlaceOf(w records.Write) []codec.ChangeID {
	ids, visited := b.made[w.Slot()]
	if visited {
		return ids
	}
	b.made[w.Slot()] = nil // A forged snapshot could have a loop.
	if b.wanted[w.Slot()] && w.PurgesHistory() {
		ids = []codec.ChangeID{b.hold(w, nil)} // What it names may be one with a present value here.
		b.holdList(w)
	} else if b.wanted[w.Slot()] {
		ids = []codec.ChangeID{b.hold(w, b.replaced(w))}
	} else if ids = b.counterparts(w); ids == nil && (w.Dead() || !w.Of.Applied()) {
		ids = b.replaced(w)
	}
	b.made[w.Slot()] = ids
	return ids
}

// holdList brings the list that goes with a held purge of the history, in the terms of the new vault.
func (b *bringing) holdList(purge records.Write) {
	var list []codec.Mention
	r := b.from.Twin(purge.Of.Header().Record)
	for _, c := range r.Live() {
		if old, ok := c.Find(codec.KeyErased); ok && c.Source().Edit == purge.Of.Source().Edit {
			for w := range b.from.Mentioned(old) {
				for _, id := range b.inPlaceOf(w) {
					var there records.Write // One that is only drafted is alone in its change.
					if c := b.to.Change(id); c != nil {
						there, _ = c.Find(w.Key)
					}
					list = append(list, codec.Mention{ID: id, Writes: there.Bit()})
				}
			}
		}
	}
	b.editorFor(purge, codec.BodyQuarantined).Mention(records.Unwritten(r.ID(), ""), codec.KeyErased, codec.ChangeExact, list)
}

// replaced returns the changes of the new vault that stand for what an old write replaces.
func (b *bringing) replaced(w records.Write) (ids []codec.ChangeID) {
	for p := range b.from.ParentsOf(w.Of) {
		for old := range p.Writes() {
			if !old.IsReserve() && (w.Key == codec.KeyPurge || old.Key == w.Key && !w.Of.Guesses(p)) {
				ids = append(ids, b.inPlaceOf(old)...)
			}
		}
		// A snapshot forgets the mark of an edit, and a purged value. The new vault may have either.
		if _, has := p.Find(w.Key); !has && p.Blanks() != 0 && w.Key != codec.KeyPurge && !w.IsReserve() && !w.Of.Guesses(p) {
			ids = append(ids, b.inPlaceOf(records.Write{Cell: codec.UnsetCell(w.Key), Of: p, Index: bits.TrailingZeros64(p.Blanks())})...)
		}
	}
	return edit.DistinctIDs(ids)
}

// counterparts returns the changes in which the new vault has taken an old write.
func (b *bringing) counterparts(w records.Write) (ids []codec.ChangeID) {
	h := w.Of.Header()
	if b.byTime == nil {
		b.byTime = map[uint64]map[int64][]*records.Change{}
	}
	if r := b.to.Twin(h.Record); r != nil && b.byTime[h.Record] == nil {
		at := map[int64][]*records.Change{}
		for c := range r.All() {
			at[c.Header().Time] = append(at[c.Header().Time], c)
		}
		b.byTime[h.Record] = at
	}
	for _, c := range b.byTime[h.Record][h.Time] {
		if _, has := c.Find(w.Key); has && isPartOf(c, w.Of) {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

// isPartOf reports whether each of a change's writes is one of another's, as far as that is remembered.
func isPartOf(c *records.Change, whole *records.Change) bool {
	for w := range c.Writes() {
		if old, has := whole.Find(w.Key); has && !old.Same(w.Cell) || !has && whole.Blanks() == 0 {
			return false
		}
	}
	return true
}

// hold writes a value as a held change of its own, which therefore shares its parents with no other.
func (b *bringing) hold(w records.Write, replaces []codec.ChangeID) codec.ChangeID {
	e, c := b.editorFor(w, codec.BodyQuarantined), w.Plain().Cell
	b.hint = cmp.Or(c.Hint(), b.hint)
	b.clock = min(max(b.clock, b.to.Clock())+1, codec.MaxClock)
	h, made := codec.Header{Record: w.Of.Header().Record, Clock: b.clock, Time: w.Of.Header().Time}, map[string]codec.ChangeID{}
	if c.Key == codec.KeyPurge { // The clocks are not those of the old vault.
		c, h.Flags = codec.PurgeCell(w.PurgesHistory()), codec.ChangeExact
	}
	// To replace too little only leaves a conflict, whereas an error would let a thief's edit stop the move.
	e.Emit(h, []edit.Staged{{Cell: c, Replaces: replaces[:min(len(replaces), codec.MaxParents)], Fresh: w.Prior == 0 || len(replaces) == 0}}, made)
	return made[c.Key]
}
