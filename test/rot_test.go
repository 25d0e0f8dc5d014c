package keystead_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

func TestDoctorFindsTheRottedChunkThatABackupLacks(t *testing.T) {
	virtual(t, testDoctorFindsTheRottedChunkThatABackupLacks)
}

func testDoctorFindsTheRottedChunkThatABackupLacks(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "scans", "x")
	_, err := d.Attach("scans", "file", bytes.NewReader(noise(1<<20)))
	w.ok(errors.Join(err, d.Verify(), d.Close()))
	data := w.fileOf(d, "vault.db")
	clear(data[len(bytes.TrimRight(data, "\x00"))/2:][:8]) // The attachment is nearly all of the file.
	c := w.copyOf(map[string][]byte{"vault.db": data})
	c.Vault, err = keystead.Open(w.context(c), c.options)
	w.ok(err)
	if store := c.Doctor(t.Context())[0]; store.Name != "store" || store.OK {
		t.Errorf("the doctor says %+v", store)
	}
	w.is(c.Verify(), keystead.ErrDamaged)
	w.is(c.Backup(io.Discard), keystead.ErrPartial)
}

// rot flips a bit of a closed device's chunk in its file. With rewritten, the store's checksum is made to fit.
// It hits the spare copy of a block too.
func (w *world) rot(d *device, pick func(chunk []byte) bool, rewritten bool) {
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	var picked kv.Write
	w.ok(s.Scan(kv.Chunks, func(key, chunk []byte) error {
		if len(key) == sha256.Size && pick(chunk) { // Its spare rots with it.
			picked = kv.Write{Table: kv.Chunks, Key: key, Value: chunk}
		}
		return nil
	}))
	sound := bytes.Clone(picked.Value)
	picked.Value[0] ^= 1 // One wrong byte alone would be mended.
	if picked.Value[len(sound)/2] ^= 1; rewritten {
		w.ok(s.Commit([]kv.Write{picked}))
	}
	w.ok(errors.Join(s.Settle(), s.Close(), folder.Unlock()))
	w.ok(os.WriteFile(filepath.Join(d.options.Dir, "vault.db"), bytes.ReplaceAll(w.fileOf(d, "vault.db"), sound, picked.Value), 0o600))
}

func TestARottedChunkIsFetchedAgainHoweverItIsFound(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	file := noise(20_000)
	isAttachment := func(chunk []byte) bool { return len(chunk) >= len(file) }
	isSnapshot := func(chunk []byte) bool { return len(chunk) > 5000 && len(chunk) < len(file) }
	read := func(d *device) error { return d.ReadAttachment("scans", "file", io.Discard) }
	shortBackup := func(d *device) error {
		if !errors.Is(d.Backup(io.Discard), keystead.ErrPartial) {
			return nil
		}
		return keystead.ErrDamaged
	}
	for name, c := range map[string]struct {
		pick      func([]byte) bool
		rewritten bool
		notice    func(*device) error
	}{
		"an attachment that is read":     {isAttachment, false, read},
		"one that was stored damaged":    {isAttachment, true, read},
		"one that Verify finds":          {isAttachment, false, func(d *device) error { return d.Verify() }},
		"one that a backup finds":        {isAttachment, false, shortBackup},
		"one that is to go to a peer":    {isAttachment, false, func(d *device) error { return d.WriteBundle(io.Discard, true) }},
		"the snapshot under the records": {isSnapshot, false, read},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(2)
			d := all[1]
			w.set(all[0], "scans", hex.EncodeToString(noise(4000)))
			w.set(all[0], "scrap", "x")
			_, err := all[0].Attach("scans", "file", bytes.NewReader(file))
			w.ok(err)
			_, err = all[0].Purge("scrap")
			w.ok(err)
			w.eventually("erasing", func() bool { w.converge(all...); left, _ := d.ErasedFor(); return left > 0 })
			w.ok(d.Close())
			w.rot(d, c.pick, c.rewritten)
			w.openLocked(d)
			if err := errors.Join(d.Unlock(passphrase), c.notice(d)); !errors.Is(err, keystead.ErrDamaged) {
				t.Fatalf("the damage gives %v", err)
			}
			w.ok(d.Close()) // Without a daemon, another process syncs.
			w.openLocked(d)
			w.ok(d.Unlock(passphrase))
			w.eventually("the repair", func() bool { _ = d.Sync(t.Context()); return d.Verify() == nil })
			w.hasAttachment(d, "scans", file)
			w.ok(d.Backup(io.Discard))
			w.quiet(all...)
		})
	}
}

// A failed step takes a device offline for a while, so one for each read would keep it from ever fetching the chunk.
func TestReadsOfARottedSnapshotDoNotKeepTheDeviceOffline(t *testing.T) {
	virtual(t, testReadsOfARottedSnapshotDoNotKeepTheDeviceOffline)
}

func testReadsOfARottedSnapshotDoNotKeepTheDeviceOffline(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d, value := all[1], hex.EncodeToString(noise(4000))
	w.set(all[0], "bank", value)
	w.set(all[0], "scrap", "x")
	w.converge(all...)
	w.purgeAndErase([]*device{d, all[0]}, "scrap")
	w.ok(d.Close())
	w.rot(d, func(chunk []byte) bool { return len(chunk) > len(value) }, false)
	w.openLocked(d)
	_ = d.Unlock(passphrase)
	_, err := d.Get("bank")
	w.is(err, keystead.ErrDamaged)
	d.Connect()
	w.eventually("the repair", func() bool { _, err := d.Get("bank"); return err == nil })
	w.expect(d, "bank", value)
}
