package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
)

// Store is a device's disk. It implements kv.Disk.
type Store struct {
	folder *Folder
	name   string
	db     *bolt.DB
	tail   tail
	// unscrubbed says that the file's free pages may hold data that should be gone.
	unscrubbed bool
}

var (
	versionKey    = []byte("version")
	generationKey = []byte("generation")
	scrubKey      = []byte("scrub")
	castagnoli    = crc32.MakeTable(crc32.Castagnoli)
)

const (
	checksumSize = 4
	// lockWait outlasts the memory map of a process that was just killed, which keeps
	// the file locked for a moment after the folder's own lock is free.
	lockWait = 2 * time.Second
)

func bucketName(t kv.Table) []byte { return []byte{'t', byte('0' + t)} }

// guard turns bbolt's panics, and faults in its memory map, into ErrDamaged.
func guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: a page cannot be read", kv.ErrDamaged)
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
	case errors.Is(err, kv.ErrDamaged):
		release(file)
	case errors.Is(err, bolterrors.ErrTimeout):
		err = ErrInUse
	case durable && !errors.As(err, &pathError):
		err = fmt.Errorf("%w: %w", kv.ErrDamaged, err)
	}
	return err
}

func (s *Store) create(name string) error {
	if err := s.openFile(name, false); err != nil {
		return err
	}
	err := s.db.Update(func(tx *bolt.Tx) error {
		for t := range kv.NumTables {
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
		return fmt.Errorf("%w: %s is empty", kv.ErrDamaged, name)
	}
	if err := s.openFile(name, true); err != nil {
		return err
	}
	err := s.view(func(tx *bolt.Tx) error {
		if version := tx.Bucket(versionKey).Get(versionKey)[0]; version != format.Version {
			return fmt.Errorf("the vault's store has %w", format.VersionError{Got: int(version)})
		}
		s.unscrubbed = tx.Bucket(versionKey).Get(scrubKey) != nil
		return s.findTail(tx)
	})
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// secure makes durable what the files show. A commit that was killed between its write and
// its flush can be read and yet not outlast a power cut, so nothing may be shown from it,
// written after it, or written over the pages that it freed. A failure leaves the vault readable.
func (s *Store) secure() {
	if s.usesTail() && (s.folder.flushFile(fileName) != nil || s.tail.end > 0 && s.folder.flushFile(tailName) != nil) {
		s.tail.doubt = true
	}
}

// findTail reads the tail that goes with bbolt's contents, unless it is in memory.
func (s *Store) findTail(tx *bolt.Tx) (err error) {
	var generation []byte
	if stored := tx.Bucket(versionKey).Get(generationKey); stored != nil {
		if generation, err = checked(generationKey, stored); err != nil {
			return err
		}
	}
	if s.name != fileName || bytes.Equal(generation, s.tail.generation) {
		return nil
	}
	doubt := s.tail.doubt // A second flush can succeed without writing what the first dropped.
	s.tail.restart(generation)
	s.tail.doubt = doubt
	return s.tail.load(s.folder)
}

// Settle leaves all that is stored in the one file. Nothing is lost if it fails.
func (s *Store) Settle() error {
	if s.name != fileName || s.db == nil {
		return nil
	}
	if s.tail.end > 0 || s.tail.doubt {
		if err := s.fold(nil); err != nil {
			return err
		}
	}
	return s.tail.remove(s.folder)
}

// Close closes the store without writing, and deletes it if it was never installed.
func (s *Store) Close() error {
	s.tail.close()
	var err error
	if s.db != nil {
		err = s.db.Close()
	}
	if s.db = nil; s.name == stagedName {
		err = errors.Join(err, s.folder.discard(stagedName))
	}
	return err
}

// seal leaves the store durable in its one file, and closed, as Windows demands of one that is to be renamed.
func (s *Store) seal() error {
	if err := errors.Join(s.Settle(), s.db.Sync()); err != nil {
		return err
	}
	err := s.db.Close()
	s.db = nil
	return err
}

// Install makes a staged store the folder's vault, in place of any other.
func (s *Store) Install() error {
	if err := s.seal(); err != nil {
		return err
	}
	if err := s.folder.rename(s.name, fileName); err != nil {
		return err
	}
	return s.open(fileName)
}

// SetAside closes the vault and keeps it for KeptFor under a second name. It remains the
// folder's vault until another is installed.
func (s *Store) SetAside(now time.Time) error {
	if err := s.seal(); err != nil {
		return err
	}
	name := keptName(now, ".db")
	if os.Link(s.folder.path(fileName), s.folder.path(name)) == nil {
		return s.folder.flushNames()
	}
	return s.folder.copy(fileName, name) // Not every file system has links.
}

// Scrub rewrites the vault's file, so that deleted data is gone from it and its size
// follows its contents.
func (s *Store) Scrub() error {
	if s.name != fileName {
		return nil
	}
	if err := s.Settle(); err != nil {
		return err
	}
	if err := s.folder.discard(stagedName); err != nil {
		return err
	}
	next := &Store{folder: s.folder}
	if err := next.openFile(stagedName, false); err != nil {
		return err
	}
	err := guard(func() error {
		if err := bolt.Compact(next.db, s.db, 8<<20); err != nil {
			return err
		}
		return next.db.Update(func(tx *bolt.Tx) error { return tx.Bucket(versionKey).Delete(scrubKey) })
	})
	if err != nil {
		return errors.Join(err, next.Close())
	}
	if err := errors.Join(s.Close(), next.Install()); err != nil {
		return errors.Join(err, next.Close(), s.open(fileName))
	}
	*s = *next
	return nil
}
