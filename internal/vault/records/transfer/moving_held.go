package transfer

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
func Bring(s *records.State, now int64, random io.Reader, from FormerVault) (d records.Draft, values int, err error) {
	m, had := newMover(s, now, random, from), takenFrom(s, from.Vault)
	m.had, m.unheard, m.removals = had, m.unheardOf(), m.erasedRemovals(had)
	objections := m.objections()
	absent := absentChunks(s)
	for _, r := range from.records() {
		b := bringing{mover: m, absent: absent, objections: objections, alone: map[records.Slot]bool{}, wanted: map[records.Slot]bool{}, made: map[records.Slot][]codec.ChangeID{}}
		b.path = b.pathToKeep(r)
		news := b.bringPast(r, b.withoutOutdated(r, b.news(r, had)))
		for _, w := range news {
			b.wanted[w.Slot()], b.taken[ticketOf(w)] = true, true
			b.noteCopy(w)
			if w.Notable() {
				m.values++
			}
		}
		for _, w := range news {
			b.inPlaceOf(w)
		}
		b.name(news)
		b.bridge(r, news)
		b.noteSight(r, news)
	}
	m.bringPurges(had)
	m.object(objections)
	d, err = m.finish()
	d.Holds = m.values
	return d, m.values, err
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
	absent        map[format.Hash]bool // in the new vault
	objections    objections
	wanted, alone map[records.Slot]bool
	made          map[records.Slot][]codec.ChangeID // the answers of inPlaceOf
	// byTime has the new vault's changes to each twin.
	byTime map[uint64]map[int64][]*records.Change
	clock  uint64 // of the record's newest change
	path   string // see pathToKeep
	hint   string // the path that the newest write with any gives it
}

// onlyNamed reports whether the new vault has an attachment without all its contents, as after a try that was cut short.
// Its ticket then says too much: this may be the only copy.
func (b *bringing) onlyNamed(w records.Write) bool {
	return slices.ContainsFunc(w.AppendChunks(nil), func(h format.Hash) bool { return b.absent[h] || b.wasLeftBehind(h) })
}

// news returns the writes to bring: those that the owner has to see, and the bookkeeping of their edits.
func (b *bringing) news(r *records.Merged, had tickets) []records.Write {
	news := slices.DeleteFunc(b.withErasedMarks(r, b.from.worthMoving(r)), func(w records.Write) bool {
		return (had.cover(w) || b.hasFirst(w, had)) && !b.onlyNamed(w) || b.from.lacksChunks(w)
	})
	there := b.to.Shown(r.ID())
	if there != nil && len(news) > 0 {
		for _, c := range there.Live() {
			b.clock = max(b.clock, c.Header().Clock)
		}
	}
	edits := map[uint64]bool{}
	for _, w := range news {
		edits[w.Of.Source().Edit] = edits[w.Of.Source().Edit] || w.Notable()
	}
	// A reserve is accepted with its restore. One that is listed here, and comes without that, is held by itself.
	for _, w := range r.Recalled(r.Heads(nil)) {
		needless := there != nil && there.Visible() && there.HasHad(w.Plain())
		b.alone[w.Slot()] = !edits[w.Of.Source().Edit] && !needless
	}
	return slices.DeleteFunc(news, func(w records.Write) bool { return !edits[w.Of.Source().Edit] && !b.alone[w.Slot()] })
}

// withErasedMarks adds the marks and ties that a purge of the history has taken from some values. Only its mark lets an edit
// beat a delete, and without its ties it would part the twins whose paths it replaces.
func (b *bringing) withErasedMarks(r *records.Merged, writes []records.Write) (all []records.Write) {
	for i, w := range writes {
		if all = append(all, w); !w.Of.PastErased() || !w.Of.Applied() || i > 0 && writes[i-1].Of == w.Of {
			continue
		}
		for tie := range b.relics[w.Of.ID()].Writes() {
			if _, ties := tie.Tie(); ties {
				if own, ok := w.Of.Find(tie.Key); !ok || !r.Remembers(own) {
					all = append(all, tie)
				}
			}
		}
		if own, ok := w.Of.Find(codec.KeyState); ok && r.Remembers(own) {
			continue
		}
		if mark, ok := b.relics[w.Of.ID()].Find(codec.KeyState); ok && !mark.Notable() {
			mark.Value = mark.Value[:1] // Its path may have been purged.
			all = append(all, mark)
		}
	}
	return all
}

// hasFirst reports whether a write only repeats one that the new vault has taken.
func (b *bringing) hasFirst(w records.Write, had tickets) bool {
	return slices.ContainsFunc(b.originals(w), had.cover)
}

// originals returns the equal writes for which an applied one stands.
func (b *bringing) originals(w records.Write) (all []records.Write) {
	if !w.Of.Applied() || w.Flags&codec.WriteRevives != 0 {
		return nil
	}
	held, _ := w.Of.Repeats() // The first may be a reserve.
	for _, id := range []codec.ChangeID{held, b.from.FirstOf(w.Of.ID())} {
		if c := b.relics[id]; c != nil && id != w.Of.ID() {
			if original, ok := c.Find(w.Key); ok && original.Same(w.Cell) {
				all = append(all, original)
			}
		}
	}
	return all
}

// noteCopy keeps a later follower from bringing its own acceptance of the same write.
func (b *bringing) noteCopy(w records.Write) {
	for _, original := range b.originals(w) {
		if !original.Of.Applied() && !w.IsReserve() {
			b.taken[ticketOf(original)], b.taken[ticketForCopy(original.Of.ID(), w.Of.Header().Time)] = true, true
		}
	}
}

// withoutOutdated leaves out of some news each copy that is outdated by another among them, which has been replaced.
func (b *bringing) withoutOutdated(r *records.Merged, news []records.Write) []records.Write {
	h, replaced := r.Heads(nil), map[records.Slot]bool{}
	for _, w := range news {
		replaced[b.from.First(w)] = replaced[b.from.First(w)] || w.Dead() && w.Of.Applied()
	}
	return slices.DeleteFunc(news, func(w records.Write) bool { return !w.Dead() && h.Omits(w.Of) && replaced[b.from.First(w)] })
}

// bringPast takes out of some news the reserves that come alone, and if the first device had purged the record's history,
// the old values that nothing held replaces, whichever follower has brought that. It writes them as reserves, which are then held, and which only join the history if accepted.
func (b *bringing) bringPast(r *records.Merged, news []records.Write) []records.Write {
	if len(news) == 0 {
		return news
	}
	there := b.to.Shown(r.ID())
	purged := there != nil && there.Visible() && there.Heads(nil).HistoryPurged()
	old, todo := map[records.Slot]bool{}, slices.DeleteFunc(slices.Clone(news), records.Write.Dead)
	var held []records.Write
	if purged {
		held = b.heldThere(r)
	}
	for _, w := range news {
		if slices.ContainsFunc(held, func(later records.Write) bool { return awaits(later, w) }) {
			todo = append(todo, w)
		} else {
			old[w.Slot()] = purged && w.Dead()
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		for p := range b.from.ParentsOf(todo[0].Of) {
			if w, ok := p.Find(todo[0].Key); ok && old[w.Slot()] {
				old[w.Slot()], todo = false, append(todo, w)
			}
		}
	}
	return slices.DeleteFunc(news, func(w records.Write) bool {
		if isOld := old[w.Slot()] && w.IsValue() || b.alone[w.Slot()]; !isOld {
			return false
		}
		e := b.editorFor(w, codec.BodyOriginal)
		h := e.Header(w.Of.Header().Record, 0)
		h.Flags, h.Time = codec.ChangeMoved, w.Of.Header().Time
		reserve := w.Plain().Reserve()
		reserve.Flags |= codec.WriteFiller
		e.Emit(h, []edit.Staged{{Cell: reserve, Fresh: true}}, nil)
		b.taken[ticketOf(w)] = true
		b.values++
		return true
	})
}

// pathToKeep returns the path that a record is shown with, if it has none of its own in the new vault.
func (b *bringing) pathToKeep(r *records.Merged) string {
	switch there := b.to.Shown(r.ID()); {
	case there != nil && there.Heads(nil).Has(codec.KeyPath):
		return ""
	case there != nil && there.Visible():
		return there.Path()
	}
	return r.Path()
}

// name keeps a record under that path. It takes it from its newest held write which has any, and the one that it had it
// from may have been discarded.
func (b *bringing) name(news []records.Write) {
	if len(news) == 0 || b.path == "" || b.hint == b.path {
		return
	}
	w := news[len(news)-1]
	w.Cell = codec.Cell{Key: codec.KeyState, Value: string(codec.StateEdited) + b.path, Flags: codec.WriteFiller}
	b.hold(w, nil)
}

// inPlaceOf returns the changes of the new vault that a successor of an old write has to replace, and first
// brings that write if it is wanted.
func (b *bringing) inPlaceOf(w records.Write) []codec.ChangeID {
	ids, visited := b.made[w.Slot()]
	if visited {
		return ids
	}
	b.made[w.Slot()] = nil // A forged snapshot could have a loop.
	if b.wanted[w.Slot()] && w.Key == codec.KeyPurge {
		ids = []codec.ChangeID{b.hold(w, nil)}
	} else if b.wanted[w.Slot()] {
		ids = []codec.ChangeID{b.hold(w, edit.DistinctIDs(slices.Concat(b.replaced(w), b.ousted(w), b.removedBefore(w))))}
	} else if ids = b.counterparts(w); ids == nil {
		if ids = b.replaced(w); (w.IsValue() || w.Key == codec.KeyPath || w.Key == codec.KeyState) && w.Of.Applied() {
			ids = append(ids, w.Of.ID()) // See bridge.
		}
	} else {
		ids = append(ids, b.bridgeNow(w, ids)...)
		if w.Of.Header().Flags&codec.ChangeKept != 0 { // It stands for the equal values of all twins.
			ids = append(ids, slices.DeleteFunc(b.replaced(w), func(id codec.ChangeID) bool { return b.to.Change(id) == nil || !b.to.Change(id).Applied() })...)
		}
	}
	b.made[w.Slot()] = ids
	return ids
}

// replaced returns the changes of the new vault that stand for what an old write replaces.
func (b *bringing) replaced(w records.Write) (ids []codec.ChangeID) {
	for _, p := range b.parentsOf(w.Of) {
		for old := range p.Writes() {
			if old.Key == w.Key && !w.Of.Guesses(p) {
				ids = append(ids, b.inPlaceOf(old)...)
			}
		}
		// A snapshot forgets the mark of an edit, and a purged value. The new vault may have either.
		if _, has := b.relics[p.ID()].Find(w.Key); !has && p.Blanks() != 0 && !w.IsReserve() && !w.Of.Guesses(p) {
			ids = append(ids, b.inPlaceOf(records.Write{Cell: codec.UnsetCell(w.Key), Of: p, Index: bits.TrailingZeros64(p.Blanks())})...)
		}
	}
	return edit.DistinctIDs(append(ids, b.acceptedReserves(w)...))
}

// acceptedReserves returns the counterparts of the acceptances of the reserves that a held write drops.
func (b *bringing) acceptedReserves(drop records.Write) (ids []codec.ChangeID) {
	r := b.from.Shown(drop.Of.Header().Record)
	if r == nil || !drop.IsReserve() || drop.Of.Applied() {
		return nil
	}
	for _, w := range r.Heads(nil).Of(drop.Key) {
		if original, accepts := w.Of.Accepts(); accepts && drop.Of.Names(original) {
			ids = append(ids, b.counterparts(w)...)
		}
	}
	return ids
}

// bridge is for values that an earlier follower had replaced or purged, and so could not bring. Its held writes name those
// by their old IDs. Each is held once more, in place of what this device brings.
func (b *bringing) bridge(r *records.Merged, news []records.Write) {
	if len(news) == 0 {
		return
	}
	held := b.heldThere(r)
	slices.SortStableFunc(held, func(x, y records.Write) int { return records.NewestFirst(y.Of, x.Of) })
	for _, later := range held {
		if b.made[later.Slot()] != nil { // by bridgeNow
			news = append(news, later)
			continue
		}
		var ids []codec.ChangeID
		for _, w := range news {
			if awaits(later, w) {
				ids = append(ids, b.made[w.Slot()]...)
			}
		}
		if ids != nil {
			b.made[later.Slot()], news = []codec.ChangeID{b.hold(later, ids)}, append(news, later)
		}
	}
}

// heldThere returns what the new vault holds for a record and its twins, with the marks through which a delete has seen an edit.
func (b *bringing) heldThere(r *records.Merged) []records.Write {
	first := b.to.Family(codec.FamilyOf(r.ID()))
	if first == nil {
		return nil
	}
	there := b.to.WholeFamily(first)
	h := there.Heads(nil)
	held := slices.Concat(there.Held(h), there.IdleRemovals(h)) // What a removal had replaced may only come now.
	for _, c := range there.Live() {
		if mark, ok := c.Find(codec.KeyState); ok && !c.Applied() && !mark.Dead() && !mark.Notable() {
			held = append(held, mark)
		}
	}
	return held
}

// awaits reports whether a held write of the new vault names a write of the old one, which its follower could not bring.
func awaits(later, old records.Write) bool {
	return later.Key == old.Key && later.Of.Names(old.Of.ID())
}

// bridgeNow is bridge for the counterparts of a write that this device has replaced, since that must end both.
func (b *bringing) bridgeNow(w records.Write, counterparts []codec.ChangeID) (ids []codec.ChangeID) {
	for _, id := range counterparts {
		later, _ := b.to.Change(id).Find(w.Key)
		brought := func(p *records.Change) bool {
			return b.wanted[records.Slot{ID: p.ID(), Key: w.Key}] && later.Of.Names(p.ID())
		}
		if !slices.ContainsFunc(b.parentsOf(w.Of), brought) {
			continue
		}
		if there := b.to.Shown(later.Of.Header().Record); !later.Dead() && !later.Of.Applied() && !there.Heads(nil).Has(records.DiscardKey(later)) {
			b.made[later.Slot()] = []codec.ChangeID{b.hold(later, b.replaced(w))}
			ids = append(ids, b.made[later.Slot()]...)
		}
	}
	return ids
}

// parentsOf includes those that a purge of the history has taken, since the new vault may still have them.
func (b *bringing) parentsOf(c *records.Change) (parents []*records.Change) {
	for p := range b.from.ParentsOf(c) {
		parents = append(parents, p)
	}
	for id := range c.Header().ParentIDs() {
		if p := b.relics[id]; p != nil && !slices.Contains(parents, p) {
			parents = append(parents, p)
		}
	}
	return parents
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
	if w.IsReserve() && (!b.had.cover(w) && !b.hasFirst(w, b.had) || b.had[ticketForDropped(w)] && !b.movedAsCopy(w)) {
		return nil // Those of two restores look the same.
	}
	for _, date := range b.datesOf(w) {
		for _, c := range b.byTime[h.Record][date] {
			if _, has := c.Find(w.Key); has && isPartOf(c, w.Of) {
				ids = append(ids, c.ID())
			}
		}
	}
	if w.IsReserve() && len(ids) > 1 {
		slices.SortFunc(ids, func(x, y codec.ChangeID) int { return slices.Compare(x[:], y[:]) })
		return ids[min(b.rankAmongEquals(w), len(ids)-1):][:1]
	}
	return ids
}

// movedAsCopy reports whether the new vault has a held reserve by an acceptance, and this device has had none.
func (b *bringing) movedAsCopy(reserve records.Write) bool {
	there := b.to.Twin(reserve.Of.Header().Record)
	if there == nil || reserve.Of.Applied() {
		return false
	}
	for _, c := range b.relics {
		if of, accepts := c.Accepts(); accepts && of == reserve.Of.ID() {
			return false
		}
	}
	return slices.ContainsFunc(there.History(), func(c *records.Change) bool {
		_, has := c.Find(reserve.Key)
		return has && b.had[ticketForCopy(reserve.Of.ID(), c.Header().Time)]
	})
}

// rankAmongEquals gives each of several equal reserves a counterpart of its own, so that a purge ends only as many as it saw.
func (b *bringing) rankAmongEquals(w records.Write) (rank int) {
	if b.reserves == nil {
		b.reserves = map[movedValue][]records.Write{}
		for _, c := range b.relics {
			for reserve := range c.Writes() {
				if at := (movedValue{c.Header().Record, reserve.FieldValue()}); reserve.IsReserve() && b.had.cover(reserve) &&
					(!b.had[ticketForDropped(reserve)] || b.movedAsCopy(reserve)) {
					b.reserves[at] = append(b.reserves[at], reserve)
				}
			}
		}
	}
	h := w.Of.Header()
	for _, other := range b.reserves[movedValue{h.Record, w.FieldValue()}] {
		if other.Key == w.Key && other.Of.Header().Time == h.Time && records.NewestFirst(other.Of, w.Of) < 0 {
			rank++
		}
	}
	return rank
}

// datesOf returns a write's date, and those of the copies that the new vault has taken of it.
func (b *bringing) datesOf(w records.Write) []int64 {
	h, first := w.Of.Header(), b.from.FirstOf(w.Of.ID())
	dates := []int64{h.Time}
	for date := range b.byTime[h.Record] {
		if date != h.Time && b.had[ticketForCopy(first, date)] {
			dates = append(dates, date)
		}
	}
	slices.Sort(dates[1:])
	return dates
}

// isPartOf reports whether each of a change's writes is one of another's, as far as that is remembered.
func isPartOf(c *records.Change, whole *records.Change) bool {
	for w := range c.Writes() {
		if old, has := whole.Find(w.Key); w.Flags&codec.WriteFiller == 0 && (has && !old.Same(w.Cell) || !has && whole.Blanks() == 0) {
			return false
		}
	}
	return true
}

// hold writes a value as a held change of its own, which therefore shares its parents with no other.
func (b *bringing) hold(w records.Write, replaces []codec.ChangeID) codec.ChangeID {
	e, c := b.editorFor(w, codec.BodyQuarantined), w.Cell
	b.hint = cmp.Or(c.Hint(), b.hint)
	b.clock = min(max(b.clock, b.to.Clock())+1, codec.MaxClock)
	b.lastClock = max(b.lastClock, b.clock)
	h, made := edit.Repeating(w.Of, codec.Header{Record: w.Of.Header().Record, Clock: b.clock}, 0), map[string]codec.ChangeID{}
	if c.Key == codec.KeyPurge { // The clocks are not those of the old vault.
		c, h.Flags = codec.PurgeCell(w.PurgesHistory()), codec.ChangeExact
	}
	fresh := w.Prior == 0 || len(replaces) == 0
	// To replace too little only leaves a conflict, whereas an error would let a thief's edit stop the move.
	e.Emit(h, []edit.Staged{{Cell: c, Replaces: replaces[:min(len(replaces), codec.MaxParents)], Fresh: fresh}}, made)
	return made[c.Key]
}
