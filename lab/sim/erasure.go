package sim

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
)

// This file checks that the paper key can bring back all the history that a device erases.

const (
	atticLasts = 30 * day
	// ageSlack allows for a device's reading its clock a little before its commit.
	ageSlack = time.Second
)

// moment is what a disk held after one transaction.
type moment struct {
	wall                     time.Time
	age                      time.Duration
	holds, acts, checkpoints set
}

// atticFile is one erasure.
type atticFile struct {
	name        string
	data        []byte
	age, at     time.Duration // of its disk, and of the world
	wall        time.Time
	edits       set
	attachments []format.Hash
	// owed is the pieces of its snapshots that it lacks, since another checkpoint still had them.
	owed []format.Hash
}

// growOlder counts the time that a disk has lived through. A stop or a step of the clock is a day at most.
func (h *holdings) growOlder(wall time.Time) {
	if !h.agedAt.IsZero() {
		h.age += min(max(wall.Sub(h.agedAt), 0), day)
	}
	h.agedAt = wall
}

// clockMoved reports whether a disk was once written by a clock that was half a day out, as a clone's may have been.
func (h *holdings) clockMoved() bool {
	return slices.ContainsFunc(h.moments, func(m moment) bool { return m.wall.Sub(h.agedAt).Abs() > day/2 })
}

// checkAttic runs before a transaction is applied. All history that it deletes must be in its attic files.
func (w *world) checkAttic(d *device, out *core.Output) {
	var saved []kv.Write
	for _, file := range out.Attic {
		erased := w.openAttic(d, file.Data)
		kept := atticFile{name: file.Name, data: file.Data, age: d.disk.age, at: w.now, wall: d.wall()}
		kept.edits, kept.attachments = w.contentsOf(erased)
		kept.attachments = slices.DeleteFunc(kept.attachments, func(h format.Hash) bool { return !d.disk.hasChunk(h) })
		// A piece that the device did not have was not kept back, even if it comes later for another store of that folder.
		kept.owed = slices.DeleteFunc(w.piecesOutside(erased), func(h format.Hash) bool { return !d.disk.hasChunk(h) })
		saved, d.disk.attic = append(saved, erased...), append(slices.Clip(d.disk.attic), kept)
	}
	for _, name := range out.Expired {
		d.disk.attic = slices.DeleteFunc(slices.Clone(d.disk.attic), func(f atticFile) bool {
			if f.name != name {
				return false
			}
			if max(d.disk.age-f.age, w.now-f.at)+ageSlack < atticLasts && !w.allClocksReached(d, f.wall.Add(atticLasts-ageSlack)) {
				fail("attic", "%s deleted erased history after %v", d.name, d.disk.age-f.age)
			}
			w.expired = w.expired.union(f.edits)
			return true
		})
		w.stats["attic files expired"]++
	}
	ahead := sync.OnceValue(func() []kv.Write { return w.savedAhead(d) })
	shed := sync.OnceValue(func() set { return w.shedBy(d, slices.Concat(out.Writes, saved)) })
	for _, write := range out.Writes {
		value := d.disk.Tables[write.Table][string(write.Key)]
		if write.Value != nil || value == nil {
			continue
		}
		if write.Table == kv.Chunks && d.disk.atticNeeds(format.Hash(write.Key)) {
			fail("attic", "%s deleted the attachment %.3x of the history in its attic", d.name, write.Key)
		}
		if !w.isHistory(d.disk, write, value, shed) && (write.Table != kv.Chunks || !w.atticAwaits(d, format.Hash(write.Key))) {
			continue
		}
		// A checkpoint's entry may have been rewritten in this transaction.
		same := func(s kv.Write) bool {
			return s.Table == write.Table && bytes.Equal(s.Key, write.Key) && (s.Table == kv.Checkpoints || bytes.Equal(s.Value, value))
		}
		if !slices.ContainsFunc(saved, same) && !slices.ContainsFunc(ahead(), same) {
			fail("attic", "%s erased %x of table %d, and it is not in the attic", d.name, write.Key, write.Table)
		}
		w.stats["erased entries found in the attic"]++
	}
}

// allClocksReached reports whether a device has a peer, and its own clock and that of each peer that is no liar has shown some time.
func (w *world) allClocksReached(d *device, then time.Time) bool {
	peers := 0
	for _, m := range w.rosterOf(d.disk.acts).Members {
		if !m.Paired() || m.Paper || m.ID == d.id {
			continue
		}
		reached := func(o *device) bool {
			return o.id == m.ID && (!o.wall().Before(then) || slices.ContainsFunc(o.disk.moments, func(at moment) bool { return !at.wall.Before(then) }))
		}
		if peers++; w.traitors[m.ID] == 0 && !slices.ContainsFunc(w.devices, reached) {
			return false
		}
	}
	return peers > 0 && !d.wall().Before(then)
}

// isHistory reports whether a stored value is an edit, a checkpoint that the disk holds, or a piece of its snapshot
// unless that has been shed.
func (w *world) isHistory(disk *disk, at kv.Write, value []byte, shed func() set) bool {
	switch at.Table {
	case kv.Log:
		return !disk.log[string(at.Key)].Kind.IsAct()
	case kv.Bodies:
		return true
	case kv.Checkpoints:
		return disk.holds.has(w.checkpointIn(value))
	case kv.Chunks:
		for k := range w.in(disk.checkpoints.minus(shed())) {
			if disk.holds.has(k) && slices.Contains(k.Chunks[:k.Op.Snapshot], format.Hash(at.Key)) {
				return true
			}
		}
	default:
	}
	return false
}

// shedBy returns the checkpoints whose snapshots a device has shed, or sheds in some writes. None may stand in for an edit.
func (w *world) shedBy(d *device, writes []kv.Write) (shed set) {
	note := func(value []byte) {
		var stored storedCheckpoint
		k := w.byHeader[string(must(&stored, format.Decode(value, &stored)).Signed.Header)]
		if k == nil || !stored.Shed {
			return
		}
		if shed = shed.with(k); stored.Base || d.disk.bases.has(k) {
			fail("attic", "%s has shed the snapshot of its base %s", d.name, w.label(k))
		}
	}
	for _, value := range d.disk.Tables[kv.Checkpoints] {
		note(value)
	}
	for _, write := range writes {
		if write.Table == kv.Checkpoints && write.Value != nil {
			note(write.Value)
		}
	}
	return shed
}

// piecesOutside returns the pieces that an attic file lacks of its snapshots, but for those that were shed.
func (w *world) piecesOutside(erased []kv.Write) (pieces []format.Hash) {
	for _, write := range erased {
		var stored storedCheckpoint
		if write.Table != kv.Checkpoints || must(&stored, format.Decode(write.Value, &stored)).Shed {
			continue
		}
		if k := w.checkpointIn(write.Value); k != nil {
			pieces = append(pieces, k.Chunks[:k.Op.Snapshot]...)
		}
	}
	return slices.DeleteFunc(pieces, func(h format.Hash) bool { return hasPiece(erased, h) })
}

func hasPiece(erased []kv.Write, h format.Hash) bool {
	return slices.ContainsFunc(erased, func(write kv.Write) bool { return write.Table == kv.Chunks && bytes.Equal(write.Key, h[:]) })
}

// atticAwaits reports whether a snapshot in a device's attic needs a piece that no file there has.
func (w *world) atticAwaits(d *device, h format.Hash) bool {
	return slices.ContainsFunc(d.disk.attic, func(f atticFile) bool { return slices.Contains(f.owed, h) }) &&
		!slices.ContainsFunc(d.disk.attic, func(f atticFile) bool { return hasPiece(w.openAttic(d, f.data), h) })
}

func (d *disk) atticNeeds(chunk format.Hash) bool {
	return slices.ContainsFunc(d.attic, func(f atticFile) bool { return slices.Contains(f.attachments, chunk) })
}

func (w *world) contentsOf(erased []kv.Write) (edits set, chunks []format.Hash) {
	for _, write := range erased {
		if write.Table == kv.Checkpoints {
			if k := w.checkpointIn(write.Value); k != nil {
				edits, chunks = edits.union(k.past), append(chunks, k.Chunks[k.Op.Snapshot+k.Op.Spine:]...)
			}
		}
		if write.Table != kv.Log {
			continue
		}
		var e storedEntry
		// One that was written and erased in a single transaction is new to the model.
		if r := w.byHeader[string(must(&e, format.Decode(write.Value, &e)).Signed.Header)]; r != nil && r.Kind == format.Edit {
			edits, chunks = edits.with(r), append(chunks, r.Chunks...)
		}
	}
	return edits, chunks
}

// openAttic opens an attic file with the paper key.
func (w *world) openAttic(d *device, file []byte) (erased []kv.Write) {
	var sealed [][]byte
	vault := d.core.Replica.Vault()
	for _, data := range *must(&sealed, format.Decode(file[1:], &sealed)) {
		var part []kv.Write
		must(0, format.Decode(must(w.paper.Author.Open(format.Sum("attic", vault[:]), data)), &part))
		erased = append(erased, part...)
	}
	return erased
}
