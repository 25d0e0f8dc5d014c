package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
)

// Store is a device's disk. It implements core.Disk.
type Store struct {
	folder *Folder
	name   string
	db     *bolt.DB
}

var (
	versionKey = []byte("version")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

const (
	checksumSize = 4
	// lockWait outlasts the memory map of a process that was just killed, which keeps
	// the file locked for a moment after the folder's own lock is free.
	lockWait = 2 * time.Second
)

func bucketName(t core.Table) []byte { return []byte{'t', byte('0' + t)} }

// guard turns bbolt's panics, and faults in its memory map, into ErrDamaged.
func guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: a page cannot be read", core.ErrDamaged)
		}
	}()
	return f()
}

func (s *Store) openFile(name string, durable bool) (err error) {
	s.name = name
	var file *os.File
	options := &bolt.Options{
		Timeout: lockWait, NoSync: !durable || s.folder.NoSync, NoGrowSync: !durable || s.folder.NoSync, NoStatistics: true,
		OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			file, err = os.OpenFile(name, flag, mode)
			return file, err
		},
	}
	err = guard(func() (err error) {
		s.db, err = bolt.Open(s.folder.path(name), 0o600, options)
		return err
	})
	var pathError *fs.PathError
	switch {
	case err == nil:
		s.db.AllocSize = 1 << 20
	case errors.Is(err, core.ErrDamaged):
		release(file)
	case errors.Is(err, bolterrors.ErrTimeout):
		err = ErrInUse
	case durable && !errors.As(err, &pathError):
		err = fmt.Errorf("%w: %w", core.ErrDamaged, err)
	}
	return err
}

func (s *Store) create(name string) error {
	if err := s.openFile(name, false); err != nil {
		return err
	}
	err := s.db.Update(func(tx *bolt.Tx) error {
		for t := range core.NumTables {
			if _, err := tx.CreateBucket(bucketName(t)); err != nil {
				return err
			}
		}
		versions, err := tx.CreateBucket(versionKey)
		if err != nil {
			return err
		}
		return versions.Put(versionKey, []byte{format.Version})
	})
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *Store) open(name string) error {
	// bbolt would start afresh in an empty file.
	if info, err := os.Stat(s.folder.path(name)); err != nil {
		return err
	} else if info.Size() == 0 {
		return fmt.Errorf("%w: %s is empty", core.ErrDamaged, name)
	}
	if err := s.openFile(name, true); err != nil {
		return err
	}
	err := s.view(func(tx *bolt.Tx) error {
		if version := tx.Bucket(versionKey).Get(versionKey)[0]; version != format.Version {
			return fmt.Errorf("the vault's store has %w", format.VersionError{Got: int(version)})
		}
		return nil
	})
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// Close closes the store, and deletes it if it was never installed.
func (s *Store) Close() error {
	if s.db == nil {
		return nil
	}
	err := s.db.Close()
	if s.db = nil; s.name == stagedName {
		err = errors.Join(err, os.Remove(s.folder.path(stagedName)))
	}
	return err
}

// move makes the store durable under another name. It is closed meanwhile, as Windows demands.
func (s *Store) move(name string) error {
	if err := s.db.Sync(); err != nil {
		return err
	}
	err := s.db.Close()
	if s.db = nil; err == nil {
		err = s.folder.rename(s.name, name)
	}
	if err != nil {
		return err
	}
	return s.open(name)
}

// Install makes a staged store the folder's vault.
func (s *Store) Install() error { return s.move(fileName) }

// SetAside renames the vault, so that another can be installed. It stays open, and is
// deleted after KeptFor.
func (s *Store) SetAside(now time.Time) error { return s.move(keptName(now, ".db")) }

// Scrub rewrites the vault's file, so that deleted data is gone from it and its size
// follows its contents.
func (s *Store) Scrub() error {
	if s.name != fileName {
		return nil
	}
	if err := os.Remove(s.folder.path(stagedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	next := &Store{folder: s.folder}
	if err := next.openFile(stagedName, false); err != nil {
		return err
	}
	if err := guard(func() error { return bolt.Compact(next.db, s.db, 8<<20) }); err != nil {
		return errors.Join(err, next.Close())
	}
	if err := errors.Join(s.Close(), next.Install()); err != nil {
		return errors.Join(err, next.Close(), s.open(fileName))
	}
	*s = *next
	return nil
}

var errClosed = errors.New("the vault's file is closed")

func (s *Store) view(f func(*bolt.Tx) error) error {
	if s.db == nil {
		return errClosed
	}
	return guard(func() error { return s.db.View(f) })
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// checked returns a copy of a stored value, if it is intact.
func checked(key, stored []byte) ([]byte, error) {
	end := len(stored) - checksumSize
	if end < 0 || checksum(key, stored[:end]) != binary.BigEndian.Uint32(stored[end:]) {
		return nil, fmt.Errorf("%w: a checksum does not match", core.ErrDamaged)
	}
	return bytes.Clone(stored[:end]), nil
}

// Get implements core.Disk.
func (s *Store) Get(t core.Table, key []byte) (value []byte, err error) {
	err = s.view(func(tx *bolt.Tx) error {
		if stored := tx.Bucket(bucketName(t)).Get(key); stored != nil {
			value, err = checked(key, stored)
		}
		return err
	})
	return value, err
}

func (s *Store) each(t core.Table, visit func(key, stored []byte) error) error {
	return s.view(func(tx *bolt.Tx) error {
		var last []byte
		return tx.Bucket(bucketName(t)).ForEach(func(key, stored []byte) error {
			// A damaged page could otherwise lead round in a circle.
			if last != nil && bytes.Compare(last, key) >= 0 {
				return fmt.Errorf("%w: its keys are out of order", core.ErrDamaged)
			}
			last = key
			return visit(key, stored)
		})
	})
}

// Scan implements core.Disk.
func (s *Store) Scan(t core.Table, visit func(key, value []byte) error) error {
	return s.each(t, func(key, stored []byte) error {
		value, err := checked(key, stored)
		if err != nil {
			return err
		}
		return visit(bytes.Clone(key), value)
	})
}

// Sizes implements core.Disk.
func (s *Store) Sizes(t core.Table, visit func(key []byte, size int)) error {
	return s.each(t, func(key, stored []byte) error {
		visit(key, len(stored)-checksumSize)
		return nil
	})
}

// Commit makes all the writes or none, and returns once they are durable.
func (s *Store) Commit(writes []core.Write) error {
	if s.db == nil {
		return errClosed
	}
	return guard(func() error {
		return s.db.Update(func(tx *bolt.Tx) error {
			for _, w := range writes {
				if err := apply(tx.Bucket(bucketName(w.Table)), w); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func apply(b *bolt.Bucket, w core.Write) error {
	if w.Value == nil {
		return b.Delete(w.Key)
	}
	if w.Table == core.Log || w.Table == core.Bodies {
		b.FillPercent = 1 // These are only appended to.
	}
	stored := append(make([]byte, 0, len(w.Value)+checksumSize), w.Value...)
	return b.Put(w.Key, binary.BigEndian.AppendUint32(stored, checksum(w.Key, w.Value)))
}
