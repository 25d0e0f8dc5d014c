package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Store is a device's disk. It implements kv.Disk.
type Store struct {
	folder *Folder
	name   string
	db     *boltFile // nil while closed
	memory *inMemory // in place of db
	tail   tail
	// unscrubbed says that the file's free pages may hold data that should be gone.
	unscrubbed bool
	// old says that the file is of an earlier version. The first Commit raises that, so an earlier release refuses it.
	old bool
	// replaced is what Check has found.
	replaced error
}

var (
	versionKey    = []byte("version")
	generationKey = []byte("generation")
	scrubKey      = []byte("scrub")
)

func bucketName(t kv.Table) []byte { return []byte{'t', byte('0' + t)} }

// ReadOnly reports whether the vault's file could be opened only for reading.
func (s *Store) ReadOnly() bool { return s.memory != nil || s.db != nil && s.db.IsReadOnly() }

// writable returns what stands in the way of a write.
func (s *Store) writable() error {
	switch {
	case s.replaced != nil:
		return s.replaced
	case s.memory != nil:
		return storage.ErrInMemory
	case s.db == nil:
		return errClosed
	case s.ReadOnly():
		return storage.ErrReadOnly
	}
	return nil
}

// beforeWriting keeps this process from writing to files that are no longer its own.
func (s *Store) beforeWriting() error { return cmp.Or(s.Check(), s.writable()) }

// openNew makes an empty file, which nothing flushes until it is sealed.
func (s *Store) openNew(name string) (err error) {
	s.name = name
	s.db, err = openBolt(s.folder, name, os.O_RDWR|os.O_CREATE, true)
	return err
}

// openExisting opens a file for writing if it may, and otherwise for reading.
func (s *Store) openExisting(name string) (err error) {
	s.name = name
	if s.folder.locked != nil {
		if s.db, err = openBolt(s.folder, name, os.O_RDWR, s.folder.NoSync); !refusesWrites(err) {
			return err
		}
	}
	s.db, err = openBolt(s.folder, name, os.O_RDONLY, s.folder.NoSync)
	return err
}

func (s *Store) create(name string) error {
	if err := s.openNew(name); err != nil {
		return err
	}
	if err := s.db.update(layOut); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// layOut gives a new file, or one of an earlier version, this version's tables and number.
func layOut(tx *bolt.Tx) error {
	for t := range kv.NumTables {
		if _, err := tx.CreateBucketIfNotExists(bucketName(t)); err != nil {
			return err
		}
	}
	versions, err := tx.CreateBucketIfNotExists(versionKey)
	if err != nil {
		return err
	}
	return versions.Put(versionKey, []byte{format.Version})
}

// lacks reports whether a table is one that the file's earlier version did not have.
func (s *Store) lacks(t kv.Table) bool { return s.old && isNewTable(t) }

func isNewTable(t kv.Table) bool { return t > kv.CarriedEdits }

func checkVersion(stored []byte) error {
	switch {
	case len(stored) != 1 || stored[0] == 0:
		return fmt.Errorf("%w: it has no version", kv.ErrDamaged)
	case stored[0] > format.Version:
		return fmt.Errorf("the vault's store has %w", format.VersionError{Got: int(stored[0])})
	}
	return nil
}

func (s *Store) open(name string) error {
	if err := s.openExisting(name); err != nil {
		return err
	}
	err := s.view(func(tx *bolt.Tx) error {
		version := tx.Bucket(versionKey).Get(versionKey)
		if err := checkVersion(version); err != nil {
			return err
		}
		s.old = version[0] < format.Version
		s.unscrubbed = tx.Bucket(versionKey).Get(scrubKey) != nil
		return s.findTail(tx)
	})
	if err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

// reopen opens the vault's file, which this process has just closed with the given stamp.
func (s *Store) reopen(left stamp) error {
	switch err := s.open(fileName); {
	case errors.Is(err, fs.ErrNotExist):
		s.replaced = replaced(fileName, "removed")
	case err != nil:
		return err
	case s.db.stamp != left:
		s.replaced = errors.Join(replaced(fileName, "replaced"), s.Close())
	}
	return s.replaced
}

func readGeneration(stored []byte) ([]byte, error) {
	if stored == nil {
		return nil, nil
	}
	return checksum.Strip(generationKey, stored)
}

// findTail reads the tail that goes with bbolt's contents, unless it is in memory.
func (s *Store) findTail(tx *bolt.Tx) error {
	generation, err := readGeneration(tx.Bucket(versionKey).Get(generationKey))
	if err != nil || s.name != fileName || bytes.Equal(generation, s.tail.generation) {
		return err
	}
	doubt := s.tail.doubt // A second flush can succeed without writing what the first dropped.
	s.tail.restart(generation)
	s.tail.doubt = doubt
	return s.tail.load(s.folder, s.db.file)
}

// Behind reports whether the tail does not go with bbolt's file, as in a copy of an open folder that missed
// it, or took the two one after the other. What the tail held is then in neither.
func (s *Store) Behind() bool { return s.tail.behind() }

// Settle leaves all that is stored in the one file. Nothing is lost if it fails.
func (s *Store) Settle() error {
	if s.name != fileName || s.db == nil {
		return nil
	}
	if err := s.beforeWriting(); err != nil {
		return err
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
	if s.name == fileName {
		s.folder.interruptRewrite()
	}
	s.tail.close()
	var err error
	if s.db != nil {
		err = s.db.close()
	}
	if s.db = nil; s.name == stagedName {
		err = errors.Join(err, s.folder.discard(stagedName))
	}
	return err
}

// seal leaves the store durable in its one file, and closed, as Windows demands of one that is to be renamed.
func (s *Store) seal() error {
	if err := s.beforeWriting(); err != nil {
		return err
	}
	if err := errors.Join(s.Settle(), s.db.Sync()); err != nil {
		return err
	}
	err := s.db.close()
	s.db = nil
	return err
}

// Install makes a staged store the folder's vault, in place of any other.
func (s *Store) Install() error {
	staged := s.db
	if err := s.seal(); err != nil {
		return err
	}
	if err := s.folder.rename(s.name, fileName); err != nil {
		return err
	}
	return s.reopen(staged.stamp)
}

// Unscrubbed reports whether the file's free space may hold data that should be gone.
func (s *Store) Unscrubbed() bool { return s.unscrubbed }
