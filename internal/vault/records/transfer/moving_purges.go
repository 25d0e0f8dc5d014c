package transfer

import (
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge that only a follower has is held. It cannot be accepted, so it names nothing: it tells the owner what to purge again.

// relics is all the changes that a former vault has or still stores.
type relics map[codec.ChangeID]*records.Change

func (f FormerVault) relics() relics {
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

func erasedKey(vault format.Hash) string { return string(records.TagErased) + string(vault[:]) }

// erasedNote stands in for the tickets of the purges that the first device no longer stores.
func erasedNote(from FormerVault) codec.Cell {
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

// bringPurges holds those purges of a follower that would have had something to erase in the new vault.
func (m *mover) bringPurges(had tickets) {
	for _, w := range m.missedPurges(had) {
		b := bringing{mover: m, made: map[records.Slot][]codec.ChangeID{}}
		ofHistory := w.Key == codec.KeyErased
		if ofHistory {
			b.bringRemovals(w, had)
		}
		if b.isStillThere(w) {
			b.hold(records.Write{Cell: codec.PurgeCell(ofHistory), Of: w.Of}, nil)
			b.taken[ticketOf(w)] = true
			b.values++
		}
	}
}

// isStillThere reports whether the new vault has, or may get, something that a purge, or the list of one, had erased.
func (b *bringing) isStillThere(purge records.Write) bool {
	if purge.Key == codec.KeyErased {
		return slices.ContainsFunc(b.relics.erasedBy(purge), func(w records.Write) bool { return w.Plain().Notable() && b.counterparts(w) != nil })
	}
	there := b.to.Shown(purge.Of.Header().Record)
	return !purge.PurgesHistory() && (there != nil && (there.Visible() || there.Tally().Held > 0) || b.mayYetCome(purge))
}

// mayYetCome reports whether the first device had no other purge of a record, so that only this one can warn the owner of
// a later follower's copy.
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

// bringRemovals holds such removals, unless their fields have had a write since, or their records a purge.
func (b *bringing) bringRemovals(list records.Write, had tickets) {
	for _, w := range b.relics.removalsIn(list, had) {
		r := b.from.Shown(list.Of.Header().Record)
		if b.taken.cover(w) || r == nil || b.from.HasStub(w.Of.ID()) || len(r.Heads(nil).Of(w.Key)) > 0 {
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
