package moving

import (
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// A purge that only a follower has is held, like its other edits.

// relics is all the changes that a former vault has or still stores.
type relics map[codec.ChangeID]*records.Change

func (f Former) relics() relics {
	all := relics(maps.Collect(f.AllChanges()))
	if f.Past == nil {
		return all
	}
	for c := range f.Past {
		if known := all[c.ID()]; known == nil || known.Blanks()&^c.Blanks() != 0 {
			all[c.ID()] = c
		}
	}
	return all
}

// purges returns, newest first, the purges and their lists that apply.
func (all relics) purges() (writes []records.Write) {
	for _, c := range all {
		if c.Header().Count > 1 || !c.Applied() {
			continue
		}
		for w := range c.Writes() {
			if w.Key == codec.KeyPurge || w.Key == codec.KeyErased {
				writes = append(writes, w)
			}
		}
	}
	slices.SortFunc(writes, records.ShownFirst)
	return writes
}

// namedBy returns the changes that a purge names, also by way of a held one.
func (all relics) namedBy(purge *records.Change) []codec.ChangeID {
	ids, followed := slices.Collect(purge.Header().ParentIDs()), map[*records.Change]bool{}
	for i := 0; i < len(ids); i++ {
		if c := all[ids[i]]; c != nil && c.IsPurge() && !followed[c] {
			ids, followed[c] = slices.AppendSeq(ids, c.Header().ParentIDs()), true
		}
	}
	return ids
}

func erasedKey(vault format.Hash) string { return string(records.TagErased) + string(vault[:]) }

// erasedNote stands in for the tickets of the purges that the first device no longer stores.
func erasedNote(from Former) codec.Cell {
	var list []byte
	for _, id := range slices.SortedFunc(maps.Keys(from.Erased), format.DeviceID.Compare) {
		list = binary.BigEndian.AppendUint64(append(list, id[:]...), from.Erased[id])
	}
	return codec.Cell{Key: erasedKey(from.Vault), Value: string(list[:min(len(list), codec.MaxValue)])}
}

// missedPurges returns the follower's purges that the first device is known not to have had. To offer any other could
// erase a value that had outlived it.
func (m *mover) missedPurges(had tickets) []records.Write {
	notes := m.to.Notes().Of(erasedKey(m.from.Vault))
	if len(notes) == 0 {
		return nil
	}
	erased, discards := map[format.DeviceID]uint64{}, map[uint64]bool{}
	for r := (codec.Reader{Rest: []byte(notes[0].Value)}); len(r.Rest) > 0; {
		id := format.DeviceID(r.Take(len(format.DeviceID{})))
		erased[id] = r.Uint64()
	}
	for _, c := range m.relics {
		if list, ok := c.Find(codec.KeyPurged); ok && list.DiscardsWhole() {
			discards[c.Source().Edit] = true
		}
	}
	return slices.DeleteFunc(m.relics.purges(), func(w records.Write) bool {
		// An earlier release's purge may be of the history alone.
		src, exact := w.Of.Source(), w.Of.Header().Flags&codec.ChangeExact != 0
		return had.cover(w) || src.Seq <= erased[src.Author] || discards[src.Edit] || !exact
	})
}

// bringPurges holds those purges of a follower that have something to erase in the new vault.
func (m *mover) bringPurges(had tickets) {
	all := m.relics
	for _, w := range m.missedPurges(had) {
		b := bringing{mover: m, made: map[records.Slot][]codec.ChangeID{}}
		if w.Key == codec.KeyErased {
			b.bringRemovals(w, had)
			b.bringList(w, all)
		} else if !w.PurgesHistory() && !all.acceptsTaken(w, had) {
			b.bringPurge(w, all)
		}
	}
}

// acceptsTaken reports whether a purge is the acceptance of a held one that the new vault has taken.
func (all relics) acceptsTaken(purge records.Write, had tickets) bool {
	parents := slices.Collect(purge.Of.Header().ParentIDs())
	if len(parents) == 0 || all[parents[len(parents)-1]] == nil {
		return false
	}
	held, ok := all[parents[len(parents)-1]].Find(codec.KeyPurge)
	return ok && had.cover(held)
}

// bringPurge also names the old changes that the new vault lacks, since another follower may bring them.
func (b *bringing) bringPurge(purge records.Write, all relics) {
	var ids, lacking, earlier []codec.ChangeID // A purge of the history may have taken the earlier ones.
	for _, id := range all.namedBy(purge.Of) {
		before := len(ids)
		if c := all[id]; c != nil {
			for w := range c.Writes() {
				ids, earlier = slices.Concat(ids, b.counterparts(w), b.takenUp(w)), append(earlier, b.replaced(w)...)
			}
		}
		if len(ids) == before {
			lacking = append(lacking, id)
		}
	}
	if ids != nil || lacking != nil && (b.isShown(purge) || b.mayYetCome(purge)) {
		b.hold(purge, edit.DistinctIDs(slices.Concat(ids, earlier, lacking)))
		b.taken[ticketOf(purge)] = true
		b.values++
	}
}

// mayYetCome reports whether the first device had no other purge of a record, so that only this one can stop a later
// follower's copy.
func (b *bringing) mayYetCome(purge records.Write) bool {
	if b.purgedThere == nil {
		b.purgedThere = map[uint64]bool{}
		for _, w := range b.relics.purges() {
			if w.Key == codec.KeyPurge && !w.PurgesHistory() && b.had.cover(w) {
				b.purgedThere[w.Of.Header().Record] = true
			}
		}
	}
	return !b.purgedThere[purge.Of.Header().Record]
}

// takenUp returns the changes of the new vault by which edits had put a reserve in the history.
func (b *bringing) takenUp(reserve records.Write) (ids []codec.ChangeID) {
	there := b.to.Family(codec.FamilyOf(reserve.Of.Header().Record))
	if there == nil || !reserve.IsReserve() || reserve.IsPastReserve() || reserve.Unset() {
		return nil
	}
	value, first := reserve.Plain(), b.from.FirstOf(reserve.Of.ID())
	for twin := range b.to.Members(there) {
		for _, c := range twin.History() {
			if w, ok := c.Find(value.Key); ok && c.Spent() && c.Header().Count == 1 && w.Same(value.Cell) && b.had[ticketForCopy(first, c.Header().Time)] {
				ids = append(ids, c.ID())
			}
		}
	}
	return ids
}

// wasMoved reports whether a write applies in the new vault.
func (b *bringing) wasMoved(w records.Write) bool {
	return slices.ContainsFunc(b.counterparts(w), func(id codec.ChangeID) bool { return b.to.Change(id).Applied() })
}

// isShown reports whether the new vault lists the record of a write.
func (b *bringing) isShown(w records.Write) bool {
	there := b.to.Shown(w.Of.Header().Record)
	return there != nil && there.Visible()
}

// erasedBy returns the writes that a purge of the history lists.
func (all relics) erasedBy(list records.Write) (writes []records.Write) {
	for erased := range list.Mentions() {
		if c := all[erased.ID]; c != nil {
			writes = append(writes, slices.DeleteFunc(slices.Collect(c.Writes()), func(w records.Write) bool { return erased.Writes&w.Bit() == 0 })...)
		}
	}
	return writes
}

// removalsIn returns the removals of fields that a purge of the history has ended, and that the first device never had.
func (all relics) removalsIn(list records.Write, had tickets) []records.Write {
	return slices.DeleteFunc(all.erasedBy(list), func(w records.Write) bool {
		return !w.Content() || !w.Unset() || w.Prior == 0 || !w.Of.Applied() || had.cover(w)
	})
}

type field struct {
	record *records.Merged
	key    string
}

// erasedRemovals returns those of all the purges that the first device had missed.
func (m *mover) erasedRemovals(had tickets) map[field][]records.Write {
	all := map[field][]records.Write{}
	for _, list := range m.missedPurges(had) {
		for _, w := range m.relics.removalsIn(list, had) {
			at := field{m.from.Shown(list.Of.Header().Record), w.Key}
			all[at] = append(all[at], w)
		}
	}
	return all
}

// removedBefore returns what such removals had replaced, if a write has given their field a value again.
func (b *bringing) removedBefore(w records.Write) (ids []codec.ChangeID) {
	for _, removal := range b.removals[field{b.from.Shown(w.Of.Header().Record), w.Key}] {
		if w.Prior == 0 && w.Of.Applied() {
			ids = append(ids, b.replaced(removal)...)
		}
	}
	return ids
}

// bringRemovals holds such removals, if their fields have had no write since.
func (b *bringing) bringRemovals(list records.Write, had tickets) {
	for _, w := range b.relics.removalsIn(list, had) {
		r := b.from.Shown(list.Of.Header().Record)
		if b.taken.cover(w) || r == nil || len(r.Heads(nil).Of(w.Key)) > 0 {
			continue
		}
		b.hold(w, b.replaced(w))
		if mark, ok := w.Of.Find(codec.KeyState); ok && !mark.Notable() && !b.taken.cover(mark) { // See withErasedMarks.
			mark.Value = mark.Value[:1]
			b.hold(mark, b.replaced(mark))
			b.taken[ticketOf(mark)] = true
		}
		b.taken[ticketOf(w)] = true
		b.values++
	}
}

// bringList also names, by their old IDs, the values that the new vault lacks. See bridgeLists.
func (b *bringing) bringList(old records.Write, all relics) {
	var list, lacking []codec.Mention
	var drops []codec.ChangeID
	spared := b.sparedBy(old)
	for _, w := range all.erasedBy(old) {
		// A held write was discarded, and the owner may be asked again. If it was accepted, its copy is listed too.
		if !w.Plain().Notable() || spared[b.first(w)] || !w.Of.Applied() && !b.wasMoved(w) {
			continue
		}
		switch there := b.counterparts(w); {
		case there == nil:
			lacking = append(lacking, codec.Mention{ID: w.Of.ID(), Writes: w.Bit()})
		case w.IsReserve():
			drops = append(drops, b.hold(records.Write{Cell: codec.UnsetCell(w.Key), Of: old.Of}, there))
			fallthrough
		default:
			list = append(list, b.mentions(w.Key, there)...)
		}
	}
	if list != nil || drops != nil || lacking != nil && b.isShown(old) {
		purge := records.Write{Cell: codec.PurgeCell(true), Of: old.Of}
		b.hold(purge, drops)
		b.emitList(purge, append(list, lacking...))
		b.taken[ticketOf(old)] = true
		b.values++
	}
}

// bridgeLists is bridge for an earlier follower's purges of the history.
func (b *bringing) bridgeLists(r *records.Merged, news []records.Write) {
	first := b.to.Family(codec.FamilyOf(r.ID()))
	if len(news) == 0 || first == nil {
		return
	}
	there := b.to.WholeFamily(first)
	for _, purge := range there.Held(there.Heads(nil)) {
		var more []codec.Mention
		for _, c := range there.Live() {
			list, ok := c.Find(codec.KeyErased)
			if !ok || !purge.PurgesHistory() || c.Source().Edit != purge.Of.Source().Edit {
				continue
			}
			for _, w := range news {
				if w.Notable() && mentions(list, w) {
					more = append(more, b.mentions(w.Key, b.made[w.Slot()])...)
				}
			}
		}
		if more != nil {
			b.hold(purge, nil)
			b.emitList(purge, more)
			b.values++
		}
	}
}

func mentions(list, w records.Write) bool {
	for m := range list.Mentions() {
		if m.ID == w.Of.ID() && m.Writes&w.Bit() != 0 {
			return true
		}
	}
	return false
}

// holdList brings the list that goes with a held purge of the history, in the terms of the new vault.
func (b *bringing) holdList(purge records.Write) {
	var list []codec.Mention
	for _, c := range b.from.Twin(purge.Of.Header().Record).Live() {
		if old, ok := c.Find(codec.KeyErased); ok && c.Source().Edit == purge.Of.Source().Edit {
			spared := b.sparedBy(old)
			for w := range b.from.Mentioned(old) {
				if !spared[b.first(w)] {
					list = append(list, b.mentions(w.Key, b.inPlaceOf(w))...)
				}
			}
		}
	}
	b.emitList(purge, list)
}

// sparedBy returns the first writes of which a list leaves a copy. In the new vault the two may be one.
func (b *bringing) sparedBy(list records.Write) map[records.Slot]bool {
	spared := map[records.Slot]bool{}
	for m := range list.Mentions() {
		if c := b.from.Change(m.ID); c != nil && m.Writes == 0 {
			for w := range c.Writes() {
				spared[b.first(w)] = true
			}
		}
	}
	return spared
}

func (b *bringing) first(w records.Write) records.Slot {
	return records.Slot{ID: b.from.FirstOf(w.Of.ID()), Key: w.Key}
}

func (b *bringing) emitList(purge records.Write, list []codec.Mention) {
	b.editorFor(purge, codec.BodyQuarantined).Mention(records.Unwritten(purge.Of.Header().Record, ""), codec.KeyErased, codec.ChangeExact, list)
}

// mentions names the writes to a key of some changes of the new vault.
func (b *bringing) mentions(key string, ids []codec.ChangeID) (list []codec.Mention) {
	for _, id := range ids {
		m := codec.Mention{ID: id, Writes: codec.EveryWrite} // One that is only drafted is alone in its change.
		if c := b.to.Change(id); c != nil && c.Header().Count > 1 {
			there, _ := c.Find(key)
			m.Writes = there.Bit()
		}
		list = append(list, m)
	}
	return list
}
