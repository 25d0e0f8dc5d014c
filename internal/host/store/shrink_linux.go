package store

import (
	"errors"
	"os"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// Shrink gives the file's unused pages back to the disk. Unlike Scrub it needs no room
// for a copy, so it works on a full disk.
func (s *Store) Shrink() error {
	if err := s.beforeWriting(); err != nil {
		return err
	}
	if err := s.secureMetas(); err != nil {
		return err
	}
	file := s.db.file // bbolt makes no use of its offset.
	return s.view(func(tx *bolt.Tx) error {
		// Holes are passed over: on tmpfs, reading one through the memory map fills it.
		for end := int64(0); ; {
			start, err := file.Seek(end, unix.SEEK_DATA)
			if errors.Is(err, unix.ENXIO) {
				return nil
			} else if err != nil {
				return err
			}
			if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
				return err
			}
			if err := punchUnused(tx, file, start, end); err != nil {
				return err
			}
		}
	})
}

// punchUnused makes holes of the pages from start to end that are not in use.
func punchUnused(tx *bolt.Tx, file *os.File, start, end int64) error {
	size := int64(tx.DB().Info().PageSize)
	for at := start - start%size; at < end; at += size {
		from := at
		for at < end && isUnused(tx, at) {
			at += size
		}
		if at == from {
			continue
		}
		if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, from, at-from); err != nil {
			return err
		}
	}
	return nil
}
