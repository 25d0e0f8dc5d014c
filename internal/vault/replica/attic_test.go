package replica_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

// eraseChunks has a lone device erase, in one step, edits that name some number of chunks.
func eraseChunks(d *replicatest.Device, count int) {
	d.World.Helper()
	var chunks []format.Hash
	for i := range count {
		chunks = append(chunks, d.Wanted.PutChunk(binary.AppendUvarint(nil, uint64(i))))
	}
	draft := records.Draft{Purges: true}
	for some := range slices.Chunk(chunks, format.MaxChunksPerEdit) {
		draft.Bodies = append(draft.Bodies, records.Body{Data: []byte{codec.Version}, Chunks: some})
	}
	_, err := d.Save(draft)
	d.World.OK(err)
	d.Background.WriteCheckpoint()
	if d.Step(); d.Attic.Lasts() == 0 {
		d.World.Fatal("nothing was erased")
	}
}

func TestAStoreOpensAfterAnErasureOfAnySize(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	// The first is just past what format.Decode takes, and the second past a backup's frame too.
	for _, count := range []int{2*format.MaxChunksPerCheckpoint + 1, 130_000} {
		v, d := replicatest.NewVault(t, 1)
		d[0].Put("bank")
		eraseChunks(d[0], count)
		again := d[0].Reopened()
		again.Expect("bank")
		if strays := again.Wanted.Strays(); again.Attic.Lasts() == 0 || len(strays) > 0 {
			t.Errorf("the attic lasts %v, and has let go of %d chunks", again.Attic.Lasts(), len(strays))
		}
		v.OK(again.DumpSigned(func(w kv.Write) error {
			if len(w.Value) > format.MaxRevision {
				t.Errorf("a backup has %d bytes under %q", len(w.Value), w.Key)
			}
			return nil
		}))
	}
}

// Backups of release 0.4.0 hold their writer's notes of its attic, but not the files.
func TestARecoveryDropsTheNotesOfAnotherDevicesAttic(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	d[0].Put("bank")
	eraseChunks(d[0], 2*format.MaxChunksPerCheckpoint+1)
	keys := crypt.NewDevice(rand.Reader, "new")
	backup := v.Device(keys, new(memdisk.Tables))
	v.OK(d[0].DumpSignedWithAtticNotes(func(w kv.Write) error { backup.Disk.Apply(w); return nil }))
	if notes, _ := backup.Disk.Get(kv.Meta, []byte("attic")); !bytes.Contains(notes, []byte{0x99, 0x80, 0x01}) {
		t.Fatal("the backup has no list of 32,769 chunks")
	}
	v.OK(backup.LoadBackup())
	if signer, _, err := backup.Auditor.BackupSigner(); err != nil || signer.ID != d[0].ID() {
		t.Fatalf("the backup is by %v: %v", signer, err)
	}
	v.OK(backup.Recover(v.Paper, keys, crypt.Wrapped{}, false))
	backup.Step()
	again := backup.Reopened()
	if again.Expect("bank"); again.Attic.Lasts() != 0 {
		t.Error("the recovered device claims to have an attic")
	}
}

// Release 0.4.0 kept those notes when it recovered.
func TestFilesThatARecoveredFolderNeverHadAreNotLost(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	expect := func(listed []string, want ...string) {
		t.Helper()
		if got := d[0].Eraser.AtticToRead(listed); !slices.Equal(got, want) {
			t.Errorf("with %q in the folder, it reads %q, want %q", listed, got, want)
		}
	}
	at := time.UnixMilli(d[0].Self().Admission.Time)
	first, second := d[0].NoteAtticFile(at.Add(-2*time.Hour)), d[0].NoteAtticFile(at.Add(-time.Hour))
	expect(nil, first, second)
	v.OK(d[0].Recover(v.Paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, false))
	expect(nil, first, second)
	d[0].ForgetWhenAtticBegan() // as release 0.4.0 would have left it
	expect(nil)
	later := d[0].NoteAtticFile(time.UnixMilli(d[0].Self().Admission.Time).Add(time.Hour))
	expect(nil, later)
	expect([]string{first}, first, second, later) // It was recovered in place, and has had them all.
	v.OK(d[0].Recover(v.Paper, crypt.NewDevice(rand.Reader, "newer"), crypt.Wrapped{}, false))
	expect(nil, later)
}
