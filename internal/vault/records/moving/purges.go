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
				ids, earlier = append(ids, b.counterparts(w)...), append(earlier, b.replaced(w)...)
			}
		}
		if len(ids) == before {
			lacking = append(lacking, id)
		}
	}
	if ids != nil {
		b.hold(purge, edit.DistinctIDs(slices.Concat(ids, earlier, lacking)))
		b.taken[ticketOf(purge)] = true
		b.values++
	}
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

// bringRemovals holds the removals of fields that a purge of the history has ended, and that the first device never had.
func (b *bringing) bringRemovals(list records.Write, had tickets) {
	for _, w := range b.relics.erasedBy(list) {
		r := b.from.Shown(list.Of.Header().Record)
		if !w.Content() || !w.Unset() || w.Prior == 0 || !w.Of.Applied() || had.cover(w) || b.taken.cover(w) || r == nil || len(r.Heads(nil).Of(w.Key)) > 0 {
			continue
		}
		b.hold(w, b.replaced(w))
		b.taken[ticketOf(w)] = true
		b.values++
	}
}

func (b *bringing) bringList(old records.Write, all relics) {
	var list []codec.Mention
	spared := b.sparedBy(old)
	for _, w := range all.erasedBy(old) {
		if w.Notable() && !spared[b.first(w)] {
			list = append(list, b.mentions(w.Key, b.counterparts(w))...)
		}
	}
	if list != nil {
		purge := records.Write{Cell: codec.PurgeCell(true), Of: old.Of}
		b.hold(purge, nil)
		b.emitList(purge, list)
		b.taken[ticketOf(old)] = true
		b.values++
	}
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
		var there records.Write // One that is only drafted is alone in its change.
		if c := b.to.Change(id); c != nil {
			there, _ = c.Find(key)
		}
		list = append(list, codec.Mention{ID: id, Writes: there.Bit()})
	}
	return list
}
