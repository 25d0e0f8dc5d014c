package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// reserve is what attachments leave free of a small disk.
const reserve = 8 << 20

// smallDisk gives a device a disk of which its store's file is the only user. The size can be changed.
func smallDisk(d *device, size int64) *atomic.Int64 {
	total := new(atomic.Int64)
	total.Store(size)
	d.hooks.DiskSpace = func() (int64, int64) { return total.Load() - storeSize(d), total.Load() }
	return total
}

func storeSize(d *device) int64 {
	info, err := os.Stat(filepath.Join(d.options.Dir, "vault.db"))
	if err != nil {
		return 0
	}
	return info.Size()
}

func TestAnAttachmentWaitsForRoomWhilePasswordsSync(t *testing.T) {
	testrun.Long(t)
	for path, servers := range map[string][2]int{"relay": {1, 0}, "mailbox": {0, 1}} {
		subtest(t, path, func(t *testing.T) {
			w := newWorld(t, servers[0], servers[1])
			laptop, phone, file := w.create("laptop"), w.blank(), noise(7<<20)
			laptop.Connect()
			disk := smallDisk(phone, reserve+2<<20)
			w.pair(laptop, phone, "phone")
			w.set(laptop, "bank", "one")
			attached, err := laptop.Attach("bank", "file", bytes.NewReader(file))
			w.ok(err)
			w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })

			in, out := w.set(laptop, "in", "two"), w.set(phone, "out", "three")
			w.eventually("passwords sync both ways", func() bool { return laptop.Synced(in) && phone.Synced(out) })
			if err := phone.Sync(w.context(phone)); !errors.Is(err, keystead.ErrBehind) {
				t.Errorf("a sync gives %v", err)
			}
			// The file grows a megabyte ahead of what it holds.
			if size := storeSize(phone); size > 4<<20 || laptop.Synced(attached) {
				t.Fatalf("the store has %d bytes, and synced is %t", size, laptop.Synced(attached))
			}

			disk.Store(100 << 20)
			phone.Connect() // Any step measures the disk. An idle device takes one within ten seconds.
			w.converge(laptop, phone)
			w.expectFile(phone, "bank", file)
			if w.status(phone).NoRoom {
				t.Error("it still says that there is no room")
			}
		})
	}
}

func TestADeviceWithNoRoomForAttachmentsJoinsFromASnapshot(t *testing.T) {
	virtual(t, testADeviceWithNoRoomForAttachmentsJoinsFromASnapshot)
}

func testADeviceWithNoRoomForAttachmentsJoinsFromASnapshot(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	w.set(laptop, "bank", "one")
	_, err := laptop.Attach("bank", "file", bytes.NewReader(noise(1<<20)))
	w.ok(err)
	w.set(laptop, "junk", "two")
	_, err = laptop.Purge("junk")
	w.ok(err)
	w.reopen(laptop) // Closing writes the checkpoint.
	laptop.Connect()

	smallDisk(phone, reserve)
	w.pair(laptop, phone, "phone")
	w.expect(phone, "bank", "one")
	if s := w.status(phone); !s.NoRoom || s.MissingChunks < 4 {
		t.Errorf("no room is %t, with %d chunks missing", s.NoRoom, s.MissingChunks)
	}
}

func TestAJoinDoesNotCountALostAttachmentThatWasRemoved(t *testing.T) {
	virtual(t, testAJoinDoesNotCountALostAttachmentThatWasRemoved)
}

func testAJoinDoesNotCountALostAttachmentThatWasRemoved(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	disk := smallDisk(phone, reserve)
	w.pair(laptop, phone, "phone")
	w.set(laptop, "bank", "one")
	_, err := laptop.Attach("bank", "file", bytes.NewReader(noise(1<<20)))
	w.ok(err)
	w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })
	w.ok(errors.Join(laptop.Close(), phone.RemoveDevice("laptop")))
	disk.Store(100 << 20)
	_, err = phone.Detach("bank", "file")
	w.ok(err)
	phone.Connect()
	w.eventually("the wait has ended", func() bool { return w.status(phone).MissingChunks == 0 })

	tablet := w.pair(phone, w.blank(), "tablet")
	if toCome := w.status(tablet).MissingChunks; tablet.joined.Missing > 0 || toCome > 0 {
		t.Errorf("the join ends with %d pieces missing, and the status has %d", tablet.joined.Missing, toCome)
	}
}

func TestAnOwnAttachmentThatWasLostAndRemovedIsNotLocalOnly(t *testing.T) {
	virtual(t, testAnOwnAttachmentThatWasLostAndRemovedIsNotLocalOnly)
}

func testAnOwnAttachmentThatWasLostAndRemovedIsNotLocalOnly(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	disk := smallDisk(phone, reserve)
	w.pair(laptop, phone, "phone")
	inDrawer := w.pair(laptop, w.blank(), "tablet")
	w.set(laptop, "bank", "one")
	w.converge(laptop, phone, inDrawer)
	w.ok(inDrawer.Close())
	old := w.snapshot(laptop)
	laptop.Connect()
	_, err := laptop.Attach("bank", "file", bytes.NewReader(noise(1<<20)))
	w.ok(err)
	w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })
	w.restore(laptop, old)
	w.reopen(laptop)
	disk.Store(100 << 20)
	connect(laptop, phone)
	w.eventually("the edit is back", func() bool { s := w.status(laptop); return !s.Restored && s.MissingChunks > 0 })
	if w.status(laptop).LocalOnly == 0 {
		t.Error("a file that no device has is synced")
	}

	_, err = laptop.Detach("bank", "file")
	w.ok(err)
	w.converge(laptop, phone)
}
