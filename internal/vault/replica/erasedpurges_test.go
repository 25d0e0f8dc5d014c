package replica

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery"
)

const (
	heldPurge  = "bank " + records.FieldPurge
	heldDelete = "bank " + records.FieldState
)

// purgesInferred counts the held purges and deletes for an earlier store whose snapshots were empty.
func (f *folder) purgesInferred(e *carried.Store) int {
	store := format.DeviceID{1}
	h := recovery.HandOver{Rejoiner: f.rejoiner, PreviousStores: map[format.DeviceID]*carried.Store{store: e}, Brought: map[format.DeviceID]*format.Brought{}}
	copies, err := h.RepeatPurges(f.state(), h.FolderOf(store), store)
	f.ok(err)
	f.ok(f.shareKeys(true))
	for _, c := range copies {
		_, err := f.Save(c.Draft)
		f.ok(err)
	}
	return len(copies)
}

// expectHeld checks the path and field of each held value.
func (f *folder) expectHeld(want ...string) {
	f.t.Helper()
	var got []string
	for _, v := range f.state().Held() {
		got = append(got, v.Path+" "+v.Field)
	}
	if !slices.Equal(got, want) {
		f.t.Errorf("holds %q, want %q", got, want)
	}
}

func (f *folder) expectActive(want ...string) {
	f.t.Helper()
	if got := f.state().Paths(false); !slices.Equal(got, want) {
		f.t.Errorf("has %q outside the trash, want %q", got, want)
	}
}

// acceptAll makes each held purge again, since none can be accepted.
func (f *folder) acceptAll() {
	var ids []string
	for _, v := range f.state().Held() {
		if v.Field == records.FieldPurge {
			f.purge(v.Path)
		}
	}
	for _, v := range f.state().Held() {
		ids = append(ids, v.ID)
	}
	draft, err := edit.Accept(f.state(), f.local.Wall, f.cfg.Rand, ids...)
	f.ok(err)
	_, err = f.Save(draft)
	f.ok(err)
}

func TestAnErasedPurgeOfAnEditTooOldToBeNamedIsHeldAsADelete(t *testing.T) {
	laptop, phone := oldVault(t)
	laptop.ok(laptop.shareKeys(true))
	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	phone.ok(phone.sealFor(laptop, edit))
	inferred := func(tip uint64) int {
		k := &format.Revision{Header: format.Header{Parents: []format.Ref{{Author: laptop.local.ID, Seq: tip}}, Op: new(format.Op)}}
		e := &carried.Store{Summarized: phone.local.Graph.Frontier(), Summaries: [][]byte{legacy.Summarize(k).Marshal()}}
		return laptop.purgesInferred(e)
	}
	if got := inferred(edit.Seq - 1); got != 0 {
		t.Errorf("a snapshot from before the edit gives %d purges", got)
	}
	inferred(edit.Seq + 300)
	inferred(edit.Seq + 300)
	laptop.expectHeld(heldDelete)
	laptop.acceptAll()
	laptop.expectActive()
	laptop.expect([]string{"old"})
}

func TestASnapshotThatGaveUpEditsShowsOnlyTheOtherPurges(t *testing.T) {
	laptop := firstFolder(t)
	givenUp := laptop.set("bank", "given up")
	laptop.set("mail", "purged")
	k := laptop.checkpoints.Get(laptop.signCheckpoint(func(h *format.Header) {
		h.Op.Without, h.Op.Lacks = []format.Ref{givenUp.Ref}, content.RunsOf([]format.Ref{givenUp.Ref})
	}).Hash)
	laptop.eraser.EraseTo(k)
	e := new(carried.Store)
	laptop.rejoiner.NoteSummarized(e, nil)
	laptop.purgesInferred(e)
	laptop.expectHeld("mail " + records.FieldPurge)
}

func TestAnErasedPurgeIsHandedOverFromWhatRelease040Wrote(t *testing.T) {
	for name, c := range map[string]struct {
		inHeader, inSnapshot, noted bool // where the given-up edit is listed, and whether the previous store says what was seen
		held                        []string
	}{
		"this release":                  {true, true, true, []string{heldPurge}},
		"it numbered no given-up edits": {false, true, true, []string{heldPurge}},
		"it listed them nowhere":        {false, false, true, []string{heldDelete, "mail " + records.FieldState}},
		"it began the pairing":          {true, true, false, []string{heldDelete, "mail " + records.FieldState}},
	} {
		t.Run(name, func(t *testing.T) {
			laptop := firstFolder(t)
			givenUp := laptop.set("mail", "given up")
			laptop.set("bank", "old")
			laptop.set("shop", "kept")
			phone := laptop.pair("phone", nil)
			laptop.ok(laptop.Remove(phone.local.ID))
			laptop.set("wallet", "never seen")
			phone.purge("bank")
			phone.purge("mail") // This leaves the snapshot as if it had never had the edit.
			if c.inSnapshot {
				phone.state().DoWithout([]format.Ref{givenUp.Ref})
			}
			phone.eraser.EraseTo(phone.checkpoints.Get(phone.signCheckpoint(func(h *format.Header) {
				if h.Op.Without, h.Op.Lacks = []format.Ref{givenUp.Ref}, nil; c.inHeader {
					h.Op.Lacks = content.RunsOf([]format.Ref{givenUp.Ref})
				}
			}).Hash))
			phone.restart()
			phone.unlock()
			again := laptop.pairLocked("again", phone)
			for _, o := range again.carried.Entries() {
				if e := o.PreviousStore; e != nil && !c.noted {
					e.Summarized, e.Lacks, e.Spines = nil, nil, nil
				}
			}
			again.unlock()
			again.expectHeld(c.held...)
			again.acceptAll()
			if c.held[0] == heldPurge {
				again.expect([]string{"given up", "kept", "never seen"})
			} else {
				again.expect([]string{"old", "given up", "kept", "never seen"})
				again.expectActive("shop", "wallet")
			}
		})
	}
}

func TestAFolderWithHolesHandsOverItsErasedPurges(t *testing.T) {
	laptop := firstFolder(t)
	laptop.set("bank", "old")
	phone, thief := laptop.pair("phone", nil), laptop.pair("thief", nil)
	phone.take(laptop)
	laptop.ok(laptop.Remove(thief.local.ID))
	phone.wait(time.Hour)
	phone.purge("bank")
	phone.eraser.EraseTo(phone.checkpoints.Get(phone.signCheckpoint(unaltered).Hash))
	thief.set("mail", "stolen")
	invalidated := thief.signCheckpoint(unaltered)
	phone.catchUp(thief)
	phone.eraser.EraseTo(phone.checkpoints.Get(invalidated.Hash))
	phone.take(laptop)
	if phone.review(); len(phone.checkpoints.Holes().Edits) == 0 {
		t.Fatal("the phone has no holes")
	}
	laptop.ok(laptop.Remove(phone.local.ID))
	again := laptop.pair("again", phone)
	again.expectHeld(heldPurge, "mail password", "mail "+records.FieldPath)
}

// takeOnlyCheckpointOf has another device sign a checkpoint, and takes that without the edits that it stands for.
func (f *folder) takeOnlyCheckpointOf(from *folder) *checkpoint.Checkpoint {
	k := f.storeCheckpoint(from.signCheckpoint(unaltered))
	for _, h := range k.EssentialChunks() {
		f.checkpoints.StoreChunk(h, from.local.ReadChunk(h))
	}
	f.crossGap(k)
	return k
}

func TestAPurgeThatCameAcrossAGapIsHandedOverBeforeItIsErased(t *testing.T) {
	laptop := firstFolder(t)
	laptop.set("bank", "old")
	laptop.set("mail", "kept")
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	phone.take(laptop)
	desk.purge("bank")
	stored := phone.takeOnlyCheckpointOf(desk)
	if phone.expect([]string{"kept"}); stored.Erased {
		t.Fatal("the phone has erased")
	}
	laptop.ok(laptop.Remove(phone.local.ID))
	again := laptop.pair("again", phone)
	again.expectHeld(heldPurge)
	again.acceptAll()
	again.expect([]string{"kept"})
}
