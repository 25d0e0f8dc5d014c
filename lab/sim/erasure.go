package sim

import (
	"bytes"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// This file checks that the paper key can bring back all the history that a device erases.

// checkAttic runs before a transaction is applied. All history that it deletes must be in its attic files.
func (w *world) checkAttic(d *device, out *core.Output) {
	var saved []kv.Write
	for _, file := range out.Attic {
		erased := w.model.OpenAttic(d.Device, file.Data)
		kept := model.AtticFile{Name: file.Name, Data: file.Data, Age: d.Disk.Age, At: w.env.Now, Wall: d.Wall()}
		kept.Edits, kept.Attachments = w.model.ContentsOf(erased)
		kept.Attachments = slices.DeleteFunc(kept.Attachments, func(h format.Hash) bool { return !d.Disk.HasChunk(h) })
		// A piece that the device did not have was not kept back, even if it comes later for another store of that folder.
		kept.Owed = slices.DeleteFunc(w.model.PiecesOutside(erased), func(h format.Hash) bool { return !d.Disk.HasChunk(h) })
		saved, d.Disk.Attic = append(saved, erased...), append(slices.Clip(d.Disk.Attic), kept)
	}
	for _, name := range out.Expired {
		d.Disk.Attic = slices.DeleteFunc(slices.Clone(d.Disk.Attic), func(f model.AtticFile) bool {
			if f.Name != name {
				return false
			}
			if max(d.Disk.Age-f.Age, w.env.Now-f.At)+model.AgeSlack < model.AtticLasts && !w.model.AllClocksReached(d.Device, f.Wall.Add(model.AtticLasts-model.AgeSlack)) {
				env.Fail("attic", "%s deleted erased history after %v", d.Name, d.Disk.Age-f.Age)
			}
			w.model.Expired = w.model.Expired.Union(f.Edits)
			return true
		})
		w.env.Stats["attic files expired"]++
	}
	ahead := sync.OnceValue(func() []kv.Write { return w.savedAhead(d) })
	shed := sync.OnceValue(func() model.Set { return w.model.ShedBy(d.Device, slices.Concat(out.Writes, saved)) })
	for _, write := range out.Writes {
		value := d.Disk.Tables[write.Table][string(write.Key)]
		if write.Value != nil || value == nil {
			continue
		}
		if write.Table == kv.Chunks && d.Disk.AtticNeeds(format.Hash(write.Key)) {
			env.Fail("attic", "%s deleted the attachment %.3x of the history in its attic", d.Name, write.Key)
		}
		if !w.model.IsHistory(d.Disk, write, value, shed) && (write.Table != kv.Chunks || !w.model.AtticAwaits(d.Device, format.Hash(write.Key))) {
			continue
		}
		// A checkpoint's entry may have been rewritten in this transaction.
		same := func(s kv.Write) bool {
			return s.Table == write.Table && bytes.Equal(s.Key, write.Key) && (s.Table == kv.Checkpoints || bytes.Equal(s.Value, value))
		}
		if !slices.ContainsFunc(saved, same) && !slices.ContainsFunc(ahead(), same) {
			env.Fail("attic", "%s erased %x of table %d, and it is not in the attic", d.Name, write.Key, write.Table)
		}
		w.env.Stats["erased entries found in the attic"]++
	}
}
