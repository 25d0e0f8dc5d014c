package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// What one turn of a rewrite reads.
const rewriteBytes, rewriteEntries = 1 << 20, 2048

// rewrite is a copy of the vault's file that is being made while commits go on.
type rewrite struct {
	source  string
	changed map[cell]bool // since it began; guarded like the store

	mu   sync.Mutex
	next *Store // nil once it has ended
	sum  tally
}

// Scrub rewrites the vault's file, so that deleted data is gone from it and its size
// follows its contents.
func (s *Store) Scrub() error { return s.ScrubInTurns(txn.AtOnce) }

// Size returns that of the vault's file.
func (s *Store) Size() int64 {
	if s.db == nil {
		return 0
	}
	return s.db.info.Size()
}

// ScrubInTurns is Scrub for a store that is in use. It touches that only in turns, and writes the copy between them.
func (s *Store) ScrubInTurns(turn txn.Turn) error {
	w := &rewrite{changed: map[cell]bool{}}
	isVault := false
	err := inTurn(turn, func() error {
		if isVault = s.name == fileName; !isVault {
			return nil
		}
		return cmp.Or(s.writable(), s.Settle())
	})
	if err != nil || !isVault {
		return err
	}
	if err := s.AuditInTurns(turn); err != nil {
		return err // A copy would lack what the damage hides, and replace the only file that has it.
	}
	if err := inTurn(turn, func() error { return s.beginRewrite(w) }); err != nil {
		return err
	}
	step := func(f func() error) error {
		return inTurn(turn, func() error {
			if s.folder.rewrite != w {
				return storage.ErrInterrupted
			}
			return f()
		})
	}
	copyErr := w.copyTables(s, step)
	// Freeing the old file's blocks takes a while, and is left to its last holder. Windows would not replace it meanwhile.
	if runtime.GOOS != "windows" {
		if old, err := os.Open(w.source); err == nil {
			defer old.Close()
		}
	}
	return step(func() error { return s.endRewrite(w, copyErr) })
}

func inTurn(turn txn.Turn, f func() error) (err error) {
	if !turn(func() { err = f() }) {
		return cmp.Or(err, storage.ErrInterrupted)
	}
	return err
}

func (s *Store) beginRewrite(w *rewrite) error {
	s.folder.interruptRewrite()
	if err := cmp.Or(s.beforeWriting(), s.folder.discard(stagedName)); err != nil {
		return err
	}
	if s.copyCannotFit() {
		return errors.Join(syscall.ENOSPC, s.Shrink()) // Trying would fill the disk for a while, at every Open.
	}
	w.next, w.source = &Store{folder: s.folder}, s.folder.path(fileName)
	if err := w.next.create(stagedName); err != nil {
		return err
	}
	for c := range s.tail.values {
		w.changed[c] = true
	}
	s.folder.rewrite = w
	return nil
}

// interruptRewrite deletes any copy that is being made.
func (f *Folder) interruptRewrite() {
	if w := f.rewrite; w != nil {
		f.rewrite = nil
		w.mu.Lock()
		defer w.mu.Unlock()
		_, w.next = w.next.Close(), nil // The next Open deletes what is left.
	}
}

func (w *rewrite) note(writes []kv.Write) {
	for _, write := range writes {
		w.changed[cell{write.Table, string(write.Key)}] = true
	}
}

func (w *rewrite) copyTables(s *Store, step func(func() error) error) error {
	for t := range kv.NumTables {
		for from := []byte{}; from != nil; {
			var some []kv.Write
			err := step(func() (err error) { some, from, err = s.readStored(t, from); return err })
			if err = cmp.Or(err, w.write(some)); err != nil {
				return err
			}
		}
	}
	return w.with(func(db *boltFile) error { return db.Sync() })
}

// readStored returns a table's entries in bbolt, with their checksums, from one key up to the next to ask for. That is nil at the end.
func (s *Store) readStored(t kv.Table, from []byte) (some []kv.Write, next []byte, err error) {
	if s.lacks(t) {
		return nil, nil, nil
	}
	err = s.view(func(tx *bolt.Tx) error {
		b, size := tx.Bucket(bucketName(t)), 0
		cursor := b.Cursor()
		key, stored := cursor.Seek(from)
		for ; key != nil && size < rewriteBytes && len(some) < rewriteEntries; key, stored = cursor.Next() {
			if stored == nil {
				stored = lookUp(b, key)
			}
			some, size = append(some, kv.Write{Table: t, Key: bytes.Clone(key), Value: bytes.Clone(stored)}), size+len(stored)
		}
		if next = bytes.Clone(key); next != nil && bytes.Compare(next, from) <= 0 {
			return fmt.Errorf("%w: its keys are out of order", kv.ErrDamaged)
		}
		return nil
	})
	return some, next, err
}

func (w *rewrite) with(f func(*boltFile) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil {
		return storage.ErrInterrupted
	}
	return f(w.next.db)
}

// write copies values as they are stored, so that one which has rotted is still seen to have.
func (w *rewrite) write(stored []kv.Write) error {
	return w.with(func(db *boltFile) error {
		return db.update(func(tx *bolt.Tx) error {
			for _, entry := range stored {
				b := tx.Bucket(bucketName(entry.Table))
				b.FillPercent = 1
				if err := putStored(b, entry, &w.sum); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// catchUp copies what has changed, and the notes. The tally then shows that the copy is whole.
func (w *rewrite) catchUp(s *Store) error {
	if err := s.Settle(); err != nil {
		return err
	}
	return s.view(func(tx *bolt.Tx) error {
		var changed []kv.Write
		for c := range w.changed {
			changed = append(changed, kv.Write{Table: c.table, Key: []byte(c.key), Value: lookUp(tx.Bucket(bucketName(c.table)), []byte(c.key))})
		}
		if err := w.write(changed); err != nil {
			return err
		}
		if w.sum != s.db.tally() {
			return storage.ErrTally
		}
		return w.next.db.update(func(next *bolt.Tx) error {
			notes := next.Bucket(versionKey)
			return cmp.Or(tx.Bucket(versionKey).ForEach(notes.Put), notes.Delete(scrubKey))
		})
	})
}

func (s *Store) endRewrite(w *rewrite, err error) error {
	if s.folder.rewrite = nil; err == nil {
		err = w.catchUp(s)
	}
	// Copying takes a while, and what another program has put here meanwhile must not be lost to it.
	if err := cmp.Or(s.Check(), err); err != nil {
		// With no room for a copy, the space of what was erased can still be given back.
		return errors.Join(err, w.next.Close(), s.Shrink())
	}
	if err := errors.Join(s.Close(), w.next.Install()); err != nil {
		return errors.Join(err, w.next.Close(), s.open(fileName))
	}
	*s = *w.next
	return nil
}
