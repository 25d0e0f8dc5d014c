package store

import (
	"errors"
	"math"
	"math/bits"
	"runtime"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage"
)

const (
	// maxMap is the largest file that bbolt can map into this build's memory.
	maxMap = min(math.MaxInt, 1<<48)
	// A 32-bit program seldom finds the addresses for a map above 1 GiB, since the next size is 2 GiB.
	// Bulk data stops short of that, so that records can go on growing.
	maxBulkFile32 = 1<<30 - 128<<20
	// bbolt's map doubles up to this size, and then grows by it.
	mapStep = 1 << 30
)

// Room returns how many more bytes of attachments the store should take. It leaves enough of
// the disk, and of what this build can map, for records to go on being saved.
func (s *Store) Room() int64 {
	if s.writable() != nil {
		return math.MaxInt64 // A commit will then fail with the true reason.
	}
	m := s.measure()
	m.disk = s.folder.Space(s.folder.dir)
	return m.room()
}

// CanMap refuses bulk data that this build could not map beside the records.
func (s *Store) CanMap(size int64) error {
	if s.writable() == nil && size > s.measure().room() {
		return errors.New("a 32-bit program has no room for more attachments in this vault")
	}
	return nil
}

// copyCannotFit reports whether the disk lacks room for the store's entries, however tightly they are packed.
func (s *Store) copyCannotFit() bool { return !s.folder.hasRoom(s.entriesSize()) }

func (f *Folder) hasRoom(size int64) bool { return f.Space(f.dir).Fits(size) }

func (s *Store) entriesSize() (least int64) {
	_ = s.view(func(tx *bolt.Tx) error { // If they cannot be counted, a copy is tried.
		return tx.ForEach(func(_ []byte, b *bolt.Bucket) error {
			least += int64(b.Stats().LeafInuse)
			return nil
		})
	})
	return least
}

// measure leaves the disk unknown.
func (s *Store) measure() measures {
	m := measures{addressBits: bits.UintSize, used: s.db.info.Size()}
	if runtime.GOOS == "windows" {
		m.allotted = m.used
	}
	_ = s.db.view(func(tx *bolt.Tx) error { m.used = tx.Size(); return nil }) // The file's size is a safe guess.
	return m
}

// measures are what the room for bulk data depends on.
type measures struct {
	disk        storage.Space
	addressBits int
	// used is where the last page in use ends.
	used int64
	// allotted is the file's size, where the file takes as much of the disk as its whole map. Elsewhere it is zero.
	allotted int64
}

func (m measures) room() int64 {
	room := m.diskRoom()
	if m.addressBits == 32 {
		room = min(room, maxBulkFile32-m.used)
	}
	return max(room, 0)
}

func (m measures) diskRoom() int64 {
	spare := m.disk.ForBulk()
	if m.disk.Total == 0 || m.allotted == 0 {
		return spare
	}
	// Only whole steps of growth count, and records need room of their own before the next.
	size := m.allotted
	for size+min(size, mapStep) <= m.allotted+spare {
		size += min(size, mapStep)
	}
	return size - m.used - storage.LeastReserve
}
