package keystead_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

// chunksOf returns the chunks of a closed device.
func (w *world) chunksOf(d *device) (chunks [][]byte) {
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	w.ok(s.Scan(kv.Chunks, func(key, chunk []byte) error {
		if len(key) == sha256.Size { // The others are spares.
			chunks = append(chunks, bytes.Clone(chunk))
		}
		return nil
	}))
	w.ok(errors.Join(s.Close(), folder.Unlock()))
	return chunks
}

// rotAndNotice flips a bit of a closed device's chunk, and leaves it open and aware of that.
// Without a block of its spine, it rebuilds its store and raises an alarm, which is acknowledged.
func (w *world) rotAndNotice(d *device, chunk []byte) {
	w.Helper()
	w.rot(d, func(c []byte) bool { return bytes.Equal(c, chunk) }, false)
	w.openLocked(d)
	if _, notABlock := format.UnpackLinks(chunk); notABlock == nil && w.status(d).Restored {
		w.ok(d.Acknowledge(found(d, "restored").ID))
	} else {
		w.is(d.Verify(), keystead.ErrDamaged)
	}
	_ = d.Unlock(passphrase)
}

func (w *world) attach(d *device, path string, size int) []byte {
	w.Helper()
	file := noise(size)
	w.set(d, path, "x")
	_, err := d.Attach(path, "file", bytes.NewReader(file))
	w.ok(err)
	return file
}

func (w *world) eventuallyShows(d *device, path, password string) {
	w.Helper()
	w.eventually(path+" is "+password, func() bool {
		r, err := d.Get(path)
		return err == nil && r.Fields["password"] == password
	})
}

// rotEach rots in turn every chunk of a device. The two never run together, so each repair must go by mailbox.
func (w *world) rotEach(d, peer *device, least int) {
	w.ok(errors.Join(d.Close(), peer.Close()))
	chunks := w.chunksOf(d)
	if len(chunks) < least {
		w.Fatalf("there are only %d chunks", len(chunks))
	}
	turn := func(d *device) {
		w.openLocked(d)
		_ = d.Sync(w.Context())
		w.ok(d.Close())
	}
	for _, chunk := range chunks {
		w.rotAndNotice(d, chunk)
		w.ok(d.Close())
		turn(d)
		turn(peer)
		turn(d)
		if w.openLocked(d); d.Verify() != nil {
			w.Fatalf("a chunk of %d bytes was not fetched again", len(chunk))
		}
		if w.ok(d.Close()); !slices.ContainsFunc(w.chunksOf(d), func(c []byte) bool { return bytes.Equal(c, chunk) }) {
			w.Fatalf("a chunk of %d bytes is not back", len(chunk))
		}
	}
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
}

func TestEachKindOfChunkIsFetchedAgainByMailbox(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	subtest(t, "an attachment, a held one, one in the attic, a snapshot and a spine", func(t *testing.T) {
		w := newWorld(t, 1, 1)
		all := w.fleet(3)
		d, peer, stolen := all[0], all[1], all[2]
		file := w.attach(d, "scans", 20_000)
		w.attach(d, "scrap", 30_000)
		w.converge(all...)
		w.purgeAndErase(all, "scrap")
		d.options.Now = func() time.Time { return time.Now().Add(-time.Hour) } // So that the next edit is too late for a keep.
		w.reopen(d)
		w.ok(d.RemoveDevice("d2"))
		w.attach(stolen, "late", 10_000)
		w.converge(stolen, peer)
		w.ok(stolen.Close())
		d.options.Now = nil
		w.reopen(d)
		d.Connect()
		w.converge(d, peer)
		if held, err := d.Held(); len(held) == 0 {
			t.Fatalf("nothing is held (%v)", err)
		}
		w.rotEach(d, peer, 5)
		w.hasAttachment(d, "scans", file)
		w.unpurge(d, "scrap")
		w.ok(d.ReadAttachment("scrap", "file", io.Discard))
	})
	subtest(t, "the seals of an upgraded vault", func(t *testing.T) {
		r := unpackRelease(t, time.Hour)
		r.run(wire.Relay)
		r.run(wire.Mailbox)
		d, peer := r.open("laptop"), r.open("desk")
		d.Connect()
		peer.Connect()
		r.eventually("one head", func() bool {
			a, b := r.status(d), r.status(peer)
			return a.Head == b.Head && a.MissingChunks+b.MissingChunks == 0
		})
		// Both are locked until now, so neither has written a checkpoint that the other lacks.
		r.rotEach(d, peer, 2)
		r.openLocked(peer)
		if r.ok(peer.Unlock(passphrase)); r.contents(d) != r.contents(peer) {
			t.Error("the records have changed")
		}
	})
}

// withSnapshotAndSpine returns devices that have erased a purge. The last is closed, and those are its two chunks.
func withSnapshotAndSpine(t *testing.T, n int) (w *world, all []*device, snapshot, spine []byte) {
	w = newWorld(t, 1, 0)
	all = w.fleet(n)
	w.set(all[0], "notes", hex.EncodeToString(noise(4000)))
	for _, path := range []string{"bank", "scrap", "junk"} {
		w.set(all[0], path, "old")
	}
	w.converge(all...)
	w.purgeAndErase(all, "scrap")
	d := all[n-1]
	w.eventually("erasing", func() bool { return len(w.atticFiles(d)) > 0 })
	w.ok(d.Close())
	chunks := w.chunksOf(d)
	if slices.SortFunc(chunks, func(a, b []byte) int { return len(b) - len(a) }); len(chunks) != 2 {
		t.Fatalf("there are %d chunks", len(chunks))
	}
	return w, all, chunks[0], chunks[1]
}

// eraseWithout has some devices erase a purge, by letting days pass while the others are off, as earlier releases did.
func (w *world) eraseWithout(all []*device, path string) {
	before := len(w.atticFiles(all[0]))
	w.purge(all[0], path)
	w.converge(all...)
	for day := 1; len(w.atticFiles(all[0])) == before || len(w.atticFiles(all[1])) == before; day++ {
		if day > 20 {
			w.Fatal("nothing is erased")
		}
		for _, d := range all {
			d.options.Now, d.hooks.EarlierErasing = func() time.Time { return time.Now().AddDate(0, 0, day) }, labhook.AfterAWeek
			w.reopen(d)
			d.Connect()
		}
		for _, d := range all {
			_ = d.Sync(w.Context())
		}
	}
}

func TestRotThatPeersHaveErasedIsMadeUpForByTheirLaterCheckpoint(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, kind := range []string{"snapshot", "spine"} {
		subtest(t, kind, func(t *testing.T) {
			w, all, chunk, spine := withSnapshotAndSpine(t, 3)
			if kind == "spine" {
				chunk = spine
			}
			d := all[2]
			w.set(all[0], "bank", "new")
			w.eraseWithout(all[:2], "junk")
			d.options.Now = all[0].options.Now
			w.rotAndNotice(d, chunk)
			d.Connect()
			w.eventuallyShows(d, "bank", "new")
			w.eventually("the rot is gone", func() bool { return d.Verify() == nil })
			w.converge(all...)
			w.quiet(d)
		})
	}
}

func TestASpineThatRotsWhileAPeerIsBehindItIsFetchedAgain(t *testing.T) {
	virtual(t, testASpineThatRotsWhileAPeerIsBehindItIsFetchedAgain)
}

func testASpineThatRotsWhileAPeerIsBehindItIsFetchedAgain(t *testing.T) {
	testrun.Long(t)
	w, all, _, _ := withSnapshotAndSpine(t, 3)
	d := all[1]
	w.set(all[0], "bank", "new")
	w.eraseWithout(all[:2], "junk")
	w.ok(d.Close())
	w.rotAndNotice(d, slices.MinFunc(w.chunksOf(d), func(a, b []byte) int { return len(a) - len(b) }))
	d.Connect()
	w.eventually("the repair", func() bool { return d.Verify() == nil })
	w.set(d, "bank", "newer")
	w.reopen(all[2])
	all[2].Connect()
	w.eventuallyShows(all[2], "bank", "newer")
}

func TestRotFailsOnlyWhatNeedsIt(t *testing.T) { virtual(t, testRotFailsOnlyWhatNeedsIt) }

func testRotFailsOnlyWhatNeedsIt(t *testing.T) {
	w := newWorld(t, 1, 0)
	d := w.create("only")
	w.set(d, "bank", "old")
	w.attach(d, "scrap", 30_000)
	w.purgeAndErase([]*device{d}, "scrap")
	w.ok(d.Close())
	w.rot(d, func(chunk []byte) bool { return len(chunk) >= 30_000 }, false)
	w.openLocked(d)
	w.is(d.Verify(), keystead.ErrDamaged)
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	w.expect(w.recoverFrom(w.blank(), backup.Bytes()), "bank", "old")
}

func TestASponsorWithUnnoticedRotPairsANewcomer(t *testing.T) {
	virtual(t, testASponsorWithUnnoticedRotPairsANewcomer)
}

func testASponsorWithUnnoticedRotPairsANewcomer(t *testing.T) {
	for _, size := range []int{500, 600_000} { // One goes in a letter, and one is asked for in parts.
		w := newWorld(t, 1, 0)
		d := w.create("sponsor")
		w.set(d, "bank", "old")
		w.attach(d, "scans", size)
		w.ok(d.Close())
		w.rot(d, func([]byte) bool { return true }, false)
		w.openLocked(d)
		w.ok(d.Unlock(passphrase))
		d.Connect()
		newcomer := w.pair(d, w.blank(), "newcomer")
		if w.expect(newcomer, "bank", "old"); w.status(newcomer).MissingChunks != 1 {
			t.Errorf("it lacks %d chunks", w.status(newcomer).MissingChunks)
		}
	}
}

// rotOneCopy flips two bits of a chunk or of its spare, and reports whether a closed device has that. A spare does not follow its name.
func (w *world) rotOneCopy(d *device, chunk []byte, spare bool) (hit bool) {
	data, name := w.fileOf(d, "vault.db"), sha256.Sum256(chunk)
	for at := range data {
		if bytes.HasPrefix(data[at:], chunk) && bytes.HasSuffix(data[:at], name[:]) != spare {
			data[at] ^= 1
			data[at+len(chunk)/2] ^= 1
			hit = true
		}
	}
	w.ok(os.WriteFile(filepath.Join(d.options.Dir, "vault.db"), data, 0o600))
	return hit
}

func TestAVaultWithCrossedPurgesOpensWhicheverChunkRots(t *testing.T) {
	virtual(t, testAVaultWithCrossedPurgesOpensWhicheverChunkRots)
}

func testAVaultWithCrossedPurgesOpensWhicheverChunkRots(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[0]
	w.set(d, "bank", "old")
	w.converge(all...)
	for i, each := range all {
		w.reopen(each)
		path := []string{"junk", "scrap"}[i]
		w.ok(all[1-i].Close())
		w.set(each, path, "x")
		w.purge(each, path)
		w.ok(each.Close())
	}
	for _, each := range all {
		w.reopen(each)
		each.Connect()
	}
	w.eventually("erasing to both", func() bool { return len(w.atticFiles(d)) > 1 })
	w.converge(all...)
	w.ok(d.Close())
	spares := 0
	for _, chunk := range w.chunksOf(d) {
		for _, spare := range []bool{false, true} {
			if hit := w.rotOneCopy(d, chunk, spare); spare && hit {
				spares++
			}
			w.openLocked(d)
			_, _ = d.Verify(), d.Unlock(passphrase)
			d.Connect()
			w.eventually("the repair", func() bool { return d.Verify() == nil && d.Backup(io.Discard) == nil })
			w.eventuallyShows(d, "bank", "old")
			w.ok(d.Close())
		}
	}
	if spares == 0 {
		t.Error("no block has a spare")
	}
}

func TestACheckpointThatRotsBeforeAPeerHasItIsReplaced(t *testing.T) {
	virtual(t, testACheckpointThatRotsBeforeAPeerHasItIsReplaced)
}

func testACheckpointThatRotsBeforeAPeerHasItIsReplaced(t *testing.T) {
	for i, count := 0, 1; i < count; i++ {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		d, peer := all[0], all[1]
		w.set(d, "bank", "old")
		w.set(d, "junk", "x")
		w.converge(all...)
		w.ok(peer.Close())
		w.purge(d, "junk")
		w.ok(d.Close())
		chunks := w.chunksOf(d)
		if count = len(chunks); count < 2 {
			t.Fatalf("there are %d chunks", count)
		}
		slices.SortFunc(chunks, func(a, b []byte) int { return len(a) - len(b) })
		w.rotOneCopy(d, chunks[i], false)
		w.openLocked(d)
		_, _ = d.Verify(), d.Unlock(passphrase)
		w.set(d, "bank", "new") // No peer is needed for that.
		w.reopen(peer)
		d.Connect()
		peer.Connect()
		w.eventually("erasing", func() bool { return len(w.atticFiles(d)) > 0 && len(w.atticFiles(peer)) > 0 })
		w.eventually("the rot is gone", func() bool { return d.Verify() == nil })
		w.eventuallyShows(peer, "bank", "new")
		w.quiet(all...)
	}
}
