package model

import (
	"bytes"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
)

// moment is what a disk held after one transaction.
type moment struct {
	wall                     time.Time
	age                      time.Duration
	holds, acts, checkpoints Set
}

// AtticFile is one erasure.
type AtticFile struct {
	Name        string
	Data        []byte
	Age, At     time.Duration // of its disk, and of the world
	Wall        time.Time
	Edits       Set
	Attachments []format.Hash
	// Owed is the pieces of its snapshots that it lacks, since another checkpoint still had them.
	Owed []format.Hash
}

// GrowOlder counts the time that a disk has lived through. A stop or a step of the clock is a day at most.
func (h *Holdings) GrowOlder(wall time.Time) {
	if !h.agedAt.IsZero() {
		h.Age += min(max(wall.Sub(h.agedAt), 0), env.Day)
	}
	h.agedAt = wall
}

// ClockMoved reports whether a disk was once written by a clock that was half a day out, as a clone's may have been.
func (h *Holdings) ClockMoved() bool {
	return slices.ContainsFunc(h.moments, func(m moment) bool { return m.wall.Sub(h.agedAt).Abs() > env.Day/2 })
}

// AllClocksReached reports whether a device has a peer, and its own clock and that of each peer that is no liar has shown some time.
func (mo *Model) AllClocksReached(d *Device, then time.Time) bool {
	peers := 0
	for _, m := range mo.RosterOf(d.Disk.Acts).Members {
		if !m.Paired() || m.Paper || m.ID == d.ID {
			continue
		}
		reached := func(o *Device) bool {
			return o.ID == m.ID && (!o.Wall().Before(then) || slices.ContainsFunc(o.Disk.moments, func(at moment) bool { return !at.wall.Before(then) }))
		}
		if peers++; mo.Traitors[m.ID] == 0 && !slices.ContainsFunc(mo.Devices, reached) {
			return false
		}
	}
	return peers > 0 && !d.Wall().Before(then)
}

// IsHistory reports whether a stored value is an edit, a checkpoint that the disk holds, or a piece of its snapshot
// unless that has been shed.
func (mo *Model) IsHistory(disk *Disk, at kv.Write, value []byte, shed func() Set) bool {
	switch at.Table {
	case kv.Log:
		return !disk.Log[string(at.Key)].Kind.IsAct()
	case kv.Bodies:
		return true
	case kv.Checkpoints:
		return disk.Holds.Has(mo.checkpointIn(value))
	case kv.Chunks:
		for k := range mo.In(disk.Checkpoints.Minus(shed())) {
			if disk.Holds.Has(k) && slices.Contains(k.Chunks[:k.Op.Snapshot], format.Hash(at.Key)) {
				return true
			}
		}
	default:
	}
	return false
}

// ShedBy returns the checkpoints whose snapshots a device has shed, or sheds in some writes. None may stand in for an edit.
func (mo *Model) ShedBy(d *Device, writes []kv.Write) (shed Set) {
	note := func(value []byte) {
		var stored storedCheckpoint
		k := mo.byHeader[string(env.Must(&stored, format.Decode(value, &stored)).Signed.Header)]
		if k == nil || !stored.Shed {
			return
		}
		if shed = shed.With(k); stored.Base || d.Disk.Bases.Has(k) {
			env.Fail("attic", "%s has shed the snapshot of its base %s", d.Name, mo.Label(k))
		}
	}
	for _, value := range d.Disk.Tables[kv.Checkpoints] {
		note(value)
	}
	for _, write := range writes {
		if write.Table == kv.Checkpoints && write.Value != nil {
			note(write.Value)
		}
	}
	return shed
}

// PiecesOutside returns the pieces that an attic file lacks of its snapshots, but for those that were shed.
func (mo *Model) PiecesOutside(erased []kv.Write) (pieces []format.Hash) {
	for _, write := range erased {
		var stored storedCheckpoint
		if write.Table != kv.Checkpoints || env.Must(&stored, format.Decode(write.Value, &stored)).Shed {
			continue
		}
		if k := mo.checkpointIn(write.Value); k != nil {
			pieces = append(pieces, k.Chunks[:k.Op.Snapshot]...)
		}
	}
	return slices.DeleteFunc(pieces, func(h format.Hash) bool { return hasPiece(erased, h) })
}

func hasPiece(erased []kv.Write, h format.Hash) bool {
	return slices.ContainsFunc(erased, func(write kv.Write) bool { return write.Table == kv.Chunks && bytes.Equal(write.Key, h[:]) })
}

// AtticAwaits reports whether a snapshot in a device's attic needs a piece that no file there has.
func (mo *Model) AtticAwaits(d *Device, h format.Hash) bool {
	return slices.ContainsFunc(d.Disk.Attic, func(f AtticFile) bool { return slices.Contains(f.Owed, h) }) &&
		!slices.ContainsFunc(d.Disk.Attic, func(f AtticFile) bool { return hasPiece(mo.OpenAttic(d, f.Data), h) })
}

func (d *Disk) AtticNeeds(chunk format.Hash) bool {
	return slices.ContainsFunc(d.Attic, func(f AtticFile) bool { return slices.Contains(f.Attachments, chunk) })
}

func (mo *Model) ContentsOf(erased []kv.Write) (edits Set, chunks []format.Hash) {
	for _, write := range erased {
		if write.Table == kv.Checkpoints {
			if k := mo.checkpointIn(write.Value); k != nil {
				edits, chunks = edits.Union(k.Past), append(chunks, k.Chunks[k.Op.Snapshot+k.Op.Spine:]...)
			}
		}
		if write.Table != kv.Log {
			continue
		}
		var e StoredEntry
		// One that was written and erased in a single transaction is new to the model.
		if r := mo.byHeader[string(env.Must(&e, format.Decode(write.Value, &e)).Signed.Header)]; r != nil && r.Kind == format.Edit {
			edits, chunks = edits.With(r), append(chunks, r.Chunks...)
		}
	}
	return edits, chunks
}

// OpenAttic opens an attic file with the paper key.
func (mo *Model) OpenAttic(d *Device, file []byte) (erased []kv.Write) {
	var sealed [][]byte
	vault := d.Core.Replica.Vault()
	for _, data := range *env.Must(&sealed, format.Decode(file[1:], &sealed)) {
		var part []kv.Write
		env.Must(0, format.Decode(env.Must(mo.Paper.Author.Open(format.Sum("attic", vault[:]), data)), &part))
		erased = append(erased, part...)
	}
	return erased
}
