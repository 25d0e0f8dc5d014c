package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// bbolt rewrites a value's neighbours whenever it adds one. So a value of this size
// gets a bucket to itself, where it lies under apartKey.
const apartSize = kv.ApartSize

var apartKey = []byte{'v'}

var errClosed = errors.New("the vault's file is closed")

func (s *Store) view(f func(*bolt.Tx) error) error {
	if s.db == nil {
		return errClosed
	}
	return s.db.view(f)
}

// lookUp returns what is stored under a key, or nil.
func lookUp(b *bolt.Bucket, key []byte) []byte {
	if stored := b.Get(key); stored != nil {
		return stored
	}
	if own := b.Bucket(key); own != nil {
		return own.Get(apartKey)
	}
	return nil
}

// Get implements kv.Disk.
func (s *Store) Get(t kv.Table, key []byte) (value []byte, err error) {
	if s.memory != nil {
		if value, err = s.storedInMemory(t, string(key)); value == nil || err != nil {
			return nil, err
		}
		return checksum.StripIn(t, key, value)
	}
	if value, ok := s.tail.values[cell{t, string(key)}]; ok || s.lacks(t) {
		return bytes.Clone(value), nil
	}
	err = s.view(func(tx *bolt.Tx) error {
		if stored := lookUp(tx.Bucket(bucketName(t)), key); stored != nil {
			value, err = s.folder.mended.Strip(t, key, stored)
		}
		return err
	})
	return value, err
}

// recent lists the tail's writes to a table, in the order of their keys.
func (s *Store) recent(t kv.Table) (writes []kv.Write) {
	for c, value := range s.tail.values {
		if c.table == t {
			writes = append(writes, kv.Write{Table: t, Key: []byte(c.key), Value: value})
		}
	}
	slices.SortFunc(writes, func(a, b kv.Write) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

// each merges a table's bucket with the tail.
func (s *Store) each(t kv.Table, visit func(key, stored []byte) error) error {
	if s.memory != nil {
		return s.eachInMemory(t, visit)
	}
	if s.lacks(t) {
		return nil
	}
	return s.view(func(tx *bolt.Tx) error {
		b, recent := tx.Bucket(bucketName(t)), s.recent(t)
		cursor := b.Cursor()
		var last []byte
		for key, stored := cursor.First(); key != nil || len(recent) > 0; {
			var err error
			if len(recent) > 0 && (key == nil || bytes.Compare(recent[0].Key, key) <= 0) {
				if w := recent[0]; w.Value != nil {
					err = visit(w.Key, checksum.Add(w.Key, w.Value))
				}
				recent = recent[1:]
			} else {
				// A damaged page could otherwise lead round in a circle.
				if last != nil && bytes.Compare(last, key) >= 0 {
					return fmt.Errorf("%w: its keys are out of order", kv.ErrDamaged)
				}
				if stored == nil {
					stored = lookUp(b, key)
				}
				if _, replaced := s.tail.values[cell{t, string(key)}]; !replaced {
					err = visit(key, stored)
				}
				last = key
				key, stored = cursor.Next()
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Scan implements kv.Disk.
func (s *Store) Scan(t kv.Table, visit func(key, value []byte) error) error {
	return s.each(t, func(key, stored []byte) error {
		value, err := checksum.StripIn(t, key, stored)
		if err != nil {
			return err
		}
		return visit(bytes.Clone(key), value)
	})
}

// Sizes implements kv.Disk.
func (s *Store) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	if m := s.memory; m != nil {
		for _, key := range m.keys(t) {
			visit([]byte(key), int(m.tables[t][key].size)-checksum.Size)
		}
		return nil
	}
	return s.each(t, func(key, stored []byte) error {
		visit(key, len(stored)-checksum.Size)
		return nil
	})
}

// Freeze implements storage.Store.
func (s *Store) Freeze(owner sync.Locker) (*storage.Frozen, error) {
	return s.folder.frozen.Freeze(s, func(t kv.Table, visit func(key, stored []byte, size int) error) error {
		return s.each(t, func(key, stored []byte) error { return visit(key, stored, len(stored)-checksum.Size) })
	}, owner)
}

// Commit makes all the writes or none, and returns once they are durable where the next Open
// will look. It keeps their values. After an error none is made, unless it is ErrMaybeSaved.
func (s *Store) Commit(writes []kv.Write) error {
	if s.memory != nil && !s.memory.sealed {
		s.memory.commit(writes)
		return nil
	}
	if err := s.beforeWriting(); err != nil {
		return err
	}
	s.folder.frozen.Rescue(writes)
	if w := s.folder.rewrite; w != nil {
		w.note(writes)
	}
	durable, visible := false, false
	if s.usesTail() && !s.old {
		durable, visible = s.tail.append(s.folder, writes)
	}
	if !durable {
		if err := s.fold(writes); err != nil && visible {
			return storage.MaybeSaved(err)
		} else if err != nil {
			return err
		}
	}
	s.tail.sign(s.db.file)
	return storage.MaybeSaved(s.Check())
}

func (s *Store) usesTail() bool {
	return s.db != nil && (!s.db.NoSync || s.folder.keepsTail) && s.name == fileName
}

// Last says that Settle will follow the next Commit, which then does its folding too.
func (s *Store) Last() { s.tail.last = true }

// Erasing says that Scrub will follow the next Commit. If a crash comes between, Open does it.
func (s *Store) Erasing() {
	s.folder.interruptRewrite() // That copy may have what is about to go.
	s.unscrubbed, s.tail.last = true, true
}

// Prepare says that commits are coming, so that the file system's part of the first can be done meanwhile.
func (s *Store) Prepare() {
	if s.usesTail() && s.writable() == nil {
		s.tail.prepare(s.folder)
	}
}

// Crowded reports whether a call of Tidy would spare a later Commit some waiting.
func (s *Store) Crowded() bool { return s.tail.doubt || s.tail.end >= tailCrowded }

// Tidy makes room in the tail. Nothing is lost if it fails.
func (s *Store) Tidy() error {
	if err := s.Check(); err != nil {
		return err
	}
	return s.fold(nil)
}

// fold commits the tail, and then the writes, to bbolt.
func (s *Store) fold(writes []kv.Write) error {
	if err := s.writable(); err != nil {
		return err
	}
	// A process killed in Scrub leaves a name that a power cut would give back to the old file.
	if s.usesTail() && !s.folder.named.Load() {
		if err := s.folder.flushNames(); err != nil {
			return err
		}
	}
	if err := s.secureMetas(); err != nil {
		return err
	}
	s.noteUnsettled()
	var all []kv.Write
	for t := range kv.NumTables {
		all = append(all, s.recent(t)...)
	}
	var generation []byte
	if s.name == fileName {
		generation = generationAfter(s.tail.generation)
	}
	upgrades := s.old && len(writes) > 0
	err := s.db.update(func(tx *bolt.Tx) error {
		if upgrades {
			if err := layOut(tx); err != nil {
				return err
			}
		}
		sum := s.db.tally()
		for _, w := range append(all, writes...) {
			if err := apply(tx.Bucket(bucketName(w.Table)), w, &sum); err != nil {
				return err
			}
		}
		return s.note(tx.Bucket(versionKey), generation, sum)
	})
	if err != nil {
		s.tail.doubt = true // The new generation may have reached the disk.
		return err
	}
	s.old = s.old && !upgrades
	s.tail.restart(generation)
	return nil
}

// note ends a fold. A store that is not the vault has no use for a new generation.
func (s *Store) note(notes *bolt.Bucket, generation []byte, sum tally) (err error) {
	if generation != nil {
		err = notes.Put(generationKey, checksum.Add(generationKey, generation))
	}
	if err == nil && generation != nil && s.unscrubbed {
		err = notes.Put(scrubKey, []byte{1})
	}
	if err != nil {
		return err
	}
	return notes.Put(tallyKey, sum.record(notes.Get(generationKey)))
}

func apply(b *bolt.Bucket, w kv.Write, sum *tally) error {
	if w.Value != nil {
		w.Value = checksum.Add(w.Key, w.Value)
	}
	return putStored(b, w, sum)
}

// putStored is apply for a value that has its checksum.
func putStored(b *bolt.Bucket, w kv.Write, sum *tally) (err error) {
	stored, apart := w.Value, len(w.Value) >= apartSize+checksum.Size
	if old := lookUp(b, w.Key); old != nil {
		*sum -= tallyOf(w.Table, w.Key, int64(len(old)), old)
	}
	if w.Table == kv.Log || w.Table == kv.Bodies {
		b.FillPercent = 1 // These are only appended to.
	}
	if b.Bucket(w.Key) != nil {
		err = b.DeleteBucket(w.Key)
	} else if w.Value == nil || apart {
		err = b.Delete(w.Key)
	}
	if err != nil || w.Value == nil {
		return err
	}
	if *sum += tallyOf(w.Table, w.Key, int64(len(stored)), stored); !apart {
		return b.Put(w.Key, stored)
	}
	own, err := b.CreateBucket(w.Key)
	if err != nil {
		return err
	}
	return own.Put(apartKey, stored)
}
