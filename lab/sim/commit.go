package sim

import (
	"crypto/sha256"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/model"
)

// commit makes a transaction durable, and checks what it stores and drops.
func (w *world) commit(d *device, out *core.Output) {
	d.Disk.GrowOlder(d.Wall())
	d.Disk.DropUnsealed(out)
	w.checkAttic(d, out)
	disk, before, moved, known := d.Disk, d.Disk.Holdings, out.Scrub, len(w.model.Revisions)
	w.env.Stats["device commits"] += min(len(out.Writes), 1)
	var received []*model.Revision
	for _, write := range out.Writes {
		disk.Apply(write)
		w.env.Digest.Write(slices.Concat([]byte{byte(write.Table)}, write.Key))
		w.env.Digest.Write(write.Value)
		key := string(write.Key)
		switch {
		case write.Value == nil && write.Table == kv.Log:
			delete(disk.Log, key)
			moved = true
		case write.Table == kv.Checkpoints:
			w.model.StoreCheckpoint(d.Device, write)
			moved = true
		case write.Value == nil:
		case write.Table == kv.Log || write.Table == kv.Acts:
			received = append(received, w.model.Store(d.Device, write, &before)...)
			moved = true
		case write.Table == kv.Bodies:
			w.model.CheckBody(d.Device, disk.Log[key], write.Value, &before)
		case write.Table == kv.Chunks:
			w.model.EverChunks[model.HeldChunk{Device: d.ID, Chunk: sha256.Sum256(write.Value)}] = true
			d.uninspected = true
		}
	}
	for _, r := range received { // A roll that vouches for one may come later in the transaction.
		w.model.CheckVouched(d.Device, r, &before)
	}
	if moved {
		w.model.Recount(d.Device)
		w.model.CheckMonotonic(d.Device, before.Holds)
	}
	for _, r := range w.model.Revisions[known:] {
		if r.Kind == format.Checkpoint {
			w.noteCheckpoint(d, &before, r)
		}
	}
	w.model.NoteTheft(d.Device, w.model.Revisions[known:])
	w.model.NoteVouching(d.Device, &before, w.model.Revisions[known:])
	w.model.NoteRolls(d.Device, &before, w.model.Revisions[known:])
	w.model.NoteCuts(d.Device, &before, w.model.Revisions[known:])
	w.model.NoteSeals(d.Device, &before, w.model.Revisions[known:])
	if w.model.NoteUse(d.Device, &before); moved && w.model.Honest(d.Device) {
		w.model.CheckBelief(d.Device, &before)
		w.model.CheckErasure(d.Device, &before)
		w.model.CheckKeeps(d.Device, &before, w.model.Revisions[known:])
		w.model.CheckSettles(d.Device, &before, w.model.Revisions[known:])
		w.checkForkProved(d, &before)
	}
	d.uninspected, d.Joining = d.uninspected || moved || d.Joining != d.Core.Replica.Joining(), d.Core.Replica.Joining()
	w.checkSizes(d, out.Trace.StatementBytes, out.Trace.StateBytes)
	w.model.CheckGranted(d.Device, w.model.Revisions[known:])
	for _, saved := range d.saving {
		w.model.Record(saved)
	}
	d.saving = nil
}
