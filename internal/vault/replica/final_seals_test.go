package replica

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// oldSequel signs a draft as the edit of version 1 that follows another.
func (f *folder) oldSequel(before *format.Revision, draft records.Draft) *format.Revision {
	body := f.Replica.keys.Seal(f.cfg.Rand, *f.writeKey, f.local.ContentContext("body", f.local.ID), draft.Bodies[0].Data)
	h := format.Header{Kind: format.Edit, Author: f.local.ID, Seq: before.Seq + 1, Parents: []format.Ref{before.Ref()}}
	return f.signOld(h, body, f.author.Sign)
}

// oldCheckpoint signs a checkpoint of version 1 for a chain of edits, and returns it with the one chunk of its snapshot.
func (f *folder) oldCheckpoint(edits []*format.Revision) (*format.Revision, []byte) {
	var batches []records.Batch
	trail := format.Trail{Author: f.local.ID, From: edits[0].Seq}
	for _, rev := range edits {
		body, _ := f.reader.OpenOld(f.Replica.keys.Opener(), rev, nil)
		batches = append(batches, records.Batch{Origin: records.Origin{Author: f.local.ID, Seq: rev.Seq, Rev: rev.Hash}, Body: body})
		trail.Steps = append(trail.Steps, format.Step{Seq: rev.Seq, Digest: rev.Hash.Short(), Prev: rev.Parents[0].Hash.Short()})
	}
	state, err := records.Load(nil, batches)
	f.ok(err)
	pieces, _ := state.Pieces()
	chunk := f.Replica.keys.Seal(f.cfg.Rand, *f.writeKey, f.local.ContentContext("snapshot", f.local.ID), slices.Concat(pieces...))
	last := edits[len(edits)-1]
	return f.signOld(format.Header{
		Kind: format.Checkpoint, Author: f.local.ID, Seq: last.Seq + 1, Parents: []format.Ref{last.Ref()},
		Chunks: []format.Hash{f.wanted.PutChunk(chunk)}, Op: &format.Op{Snapshot: 1, Trails: format.Trails{trail}},
	}, nil, f.author.Sign), chunk
}

func TestALaterSealTakesNothingFinalToTheAttic(t *testing.T) {
	paper := crypt.PaperDevice(crypt.Secret{1})
	for _, has := range []string{"nothing new", "a new edit", "a new snapshot"} {
		t.Run(has, func(t *testing.T) {
			laptop, phone := oldVault(t)
			laptop.ok(laptop.shareKeys(true))
			edits := []*format.Revision{laptop.oldEdit("secret", "must be gone", laptop.author.Sign)}
			*laptop.migrator.Unsealed() = legacy.Seal{Revisions: edits}
			laptop.migrator.SealLoose()
			laptop.expect([]string{"must be gone"})
			sequel := laptop.oldSequel(edits[0], laptop.draft("mail", "new"))
			laptop.purge("secret")
			laptop.ok(laptop.eraser.EmptyAttic())
			final := [][]byte{edits[0].Raw.Body}
			switch has {
			case "nothing new":
				phone.ok(phone.sealFor(laptop, edits...))
			case "a new edit":
				phone.ok(phone.sealFor(laptop, edits[0], sequel))
			default:
				k, chunk := laptop.oldCheckpoint(append(edits, sequel))
				final = append(final, chunk)
				for range 2 { // Devices that are upgraded late seal the same snapshot.
					*laptop.migrator.Unsealed() = legacy.Seal{Bases: []*format.Revision{k}}
					laptop.migrator.SealLoose()
				}
			}
			var undoable []string
			if has != "nothing new" {
				laptop.expect([]string{"new"})
				laptop.purge("mail")
				undoable = []string{"mail"}
			}
			k := laptop.checkpoints.Get(laptop.signCheckpoint(unaltered).Hash)
			if laptop.Lock(); laptop.horizon.WaitsToTrim(k) != (has == "a new snapshot") {
				t.Errorf("locked, it waits to erase: %v", laptop.horizon.WaitsToTrim(k))
			}
			if has == "a new snapshot" {
				laptop.Unlock(laptop.keys.Author)
			}
			if laptop.eraser.EraseTo(k); laptop.horizon.StoresFinalHistory() {
				t.Fatal("the laptop has not erased")
			}
			files := slices.Clone(laptop.tx.Peek().Attic)
			laptop.restart()
			laptop.unlock()
			for _, file := range files {
				erased, err := checkpoint.OpenAtticFile(laptop.Vault(), paper.Author, file.Data)
				laptop.ok(err)
				for _, w := range erased {
					if slices.ContainsFunc(final, func(sealed []byte) bool { return bytes.Contains(w.Value, sealed) }) {
						t.Error("the attic has what was purged for good")
					}
				}
			}
			if bytes.Contains(laptop.Plaintexts(paper, files), []byte("must be gone")) {
				t.Error("the paper key opens the purged password")
			}
			vanished, _, err := laptop.past.Vanished(paper, slices.Values(files))
			laptop.ok(err)
			draft, _, err := vanished.Unpurge(laptop.local.Wall, laptop.cfg.Rand, transfer.Unpurging{})
			laptop.ok(err)
			_, err = laptop.Save(draft)
			laptop.ok(err)
			laptop.expectActive(undoable...)
		})
	}
}

func TestPairingAgainTakesNothingFinalToTheAtticInAPeersSnapshot(t *testing.T) {
	laptop := firstFolder(t)
	laptop.set("secret", "must be gone")
	phone := laptop.pair("phone", nil)
	phone.purge("secret")
	phone.ok(phone.eraser.EmptyAttic())
	laptop.set("mail", "only in the snapshot")
	phone.takeOnlyCheckpointOf(laptop)
	phone.expect([]string{"only in the snapshot"})
	again := laptop.pairLocked("again", nil)
	again.Unlock(again.keys.Author)
	again.rejoiner.InheritAttic(phone.rejoiner)
	files := slices.Clone(again.tx.Peek().Attic)
	// Only the attic is searched, since the vault still has the record.
	again.Replica.keys, again.tx = phone.Replica.keys, newFolder(t, "empty").tx
	opened := again.Plaintexts(crypt.PaperDevice(crypt.Secret{1}), files)
	if bytes.Contains(opened, []byte("must be gone")) || !bytes.Contains(opened, []byte("only in the snapshot")) {
		t.Error("the attic has the purged password, or lacks the other")
	}
}
