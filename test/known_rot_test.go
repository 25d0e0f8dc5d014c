package keystead_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

func TestABackupGoesOnBesideARottedSnapshot(t *testing.T) {
	virtual(t, testABackupGoesOnBesideARottedSnapshot)
}

func testABackupGoesOnBesideARottedSnapshot(t *testing.T) {
	w, all, snapshot, _ := withSnapshotAndSpine(t, 2)
	d := all[1]
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	w.set(d, "new", "only here")
	w.ok(d.Close())
	w.rotAndNotice(d, snapshot)
	var file bytes.Buffer
	w.is(d.Backup(&file), keystead.ErrPartial)
	w.is(d.Verify(), keystead.ErrDamaged) // It still waits for the piece.
	back, short := w.blank(), false
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase, AnySigner: true}
	recovery.CheckBackup = func(o keystead.BackupOrigin) error { short = len(o.Doubts) > 0; return nil }
	v, err := keystead.Recover(w.context(back), back.options, recovery, &file)
	w.ok(err)
	defer v.Close()
	back.Vault = v
	if w.expect(back, "new", "only here"); !short || len(w.status(back).Doubts) == 0 {
		t.Error("the backup, or the recovered device, does not say that records are lost")
	}
}

func TestACopiedBaseKeepsItsDates(t *testing.T) { virtual(t, testACopiedBaseKeepsItsDates) }

func testACopiedBaseKeepsItsDates(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.erasedAfterRenewal(1)
	files, tomorrow := w.filesOf(all[0]), time.Now().AddDate(0, 0, 1)
	files.lose(slices.MinFunc(w.chunksOf(all[0]), func(a, b []byte) int { return len(a) - len(b) }))
	d := w.copyOf(files)
	d.options.Now = func() time.Time { return time.Now().AddDate(0, 0, 2) }
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	w.expect(d, "mail", "erased")
	log, err := d.Log(0)
	if w.ok(err); slices.ContainsFunc(log, func(e keystead.LogEntry) bool { return e.Path == "mail" && e.Time.After(tomorrow) }) {
		t.Error("an old edit is dated at the salvage")
	}
}

func TestAFolderIsRecoveredWithoutItsSeal(t *testing.T) {
	virtual(t, testAFolderIsRecoveredWithoutItsSeal)
}

func testAFolderIsRecoveredWithoutItsSeal(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	d := r.open("laptop")
	r.ok(d.Close())
	r.openLocked(d) // The first write after the upgrade adds the spares.
	r.ok(errors.Join(d.WriteBundle(io.Discard, false), d.Close()))
	stored, err := store.TakeSnapshot(t.Context(), d.options.Dir)
	r.ok(err)
	var pack []byte
	r.ok(stored.Scan(kv.Chunks, func(key, value []byte) error {
		if len(key) > sha256.Size && len(value) > len(pack) {
			pack = local.ChunkInEntry(key, value)
		}
		return nil
	}))
	if pack == nil {
		t.Fatal("the seal has no spare")
	}
	r.rot(d, func(chunk []byte) bool { return bytes.Equal(chunk, pack) }, false)
	v, err := keystead.Recover(r.context(d), d.options, keystead.Recovery{PaperKey: r.paper, Name: "back", Passphrase: passphrase}, nil)
	if err == nil {
		r.ok(v.Close())
	} else {
		r.is(err, keystead.ErrDamaged)
	}
	knownbug.Shows(t, "a-lost-sector-can-cost-a-sole-device-more", err)
}
