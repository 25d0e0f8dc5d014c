package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/kv"
)

const (
	// A reader tries again this often while a writer gets in its way, for snapshotWait at most.
	snapshotGap  = 2 * time.Millisecond
	snapshotWait = 10 * time.Second
	// sameFailures is how often a file that nobody is changing must fail before it is believed. A record
	// that is being added to the tail can look like damage for an instant.
	sameFailures = 3
)

// ErrChanged says that another process changed the vault while it was being read.
var ErrChanged = errors.New("another process changed the vault while it was being read")

// Snapshot is a vault's tables as they stood at one moment. It implements kv.Disk.
//
// It takes no part in the folder's locking and writes nothing, so another process may have the vault
// open, and is never kept waiting. Chunks stay on disk until they are asked for, since they are large
// and never change.
type Snapshot struct {
	folder *Folder
	tables [kv.NumTables]map[string][]byte
	chunks map[string]int // their sizes
	moment moment
	behind bool
}

// moment tells one state of the vault's two files from any other.
type moment struct {
	stamp
	tailEnd int
}

// TakeSnapshot reads the vault in dir.
func TakeSnapshot(ctx context.Context, dir string) (*Snapshot, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{folder: &Folder{dir: dir, flush: syncData}}
	if !s.folder.HasVault() {
		return nil, kv.ErrNoVault
	}
	err = s.look(ctx, s.copyFrom)
	s.folder.audited = true
	return s, err
}

// Behind is Store.Behind.
func (s *Snapshot) Behind() bool { return s.behind }

func (s *Snapshot) copyFrom(from *Store) error {
	s.behind = from.Behind()
	s.moment, s.chunks = moment{from.db.stamp, from.tail.end}, map[string]int{}
	for t := range kv.NumTables {
		if s.tables[t] = map[string][]byte{}; t == kv.Chunks {
			continue
		}
		err := from.Scan(t, func(key, value []byte) error {
			s.tables[t][string(key)] = value
			return nil
		})
		if err != nil {
			return err
		}
	}
	return from.Sizes(kv.Chunks, func(key []byte, size int) { s.chunks[string(key)] = size })
}

// look runs read on the files, again and again until no writer has got in its way.
func (s *Snapshot) look(ctx context.Context, read func(*Store) error) error {
	giveUp := time.Now().Add(snapshotWait)
	for failures := 0; ; {
		err := s.lookOnce(read)
		if !errors.Is(err, ErrChanged) {
			failures++
		}
		if err == nil || errors.Is(err, ErrInUse) || failures == sameFailures || time.Now().After(giveUp) {
			return err
		}
		select {
		case <-time.After(snapshotGap):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// lookOnce relies on bbolt's never writing over the pages of its latest transaction. If that
// transaction is still the latest afterwards, then what was read is whole.
func (s *Snapshot) lookOnce(read func(*Store) error) error {
	path := s.folder.path(fileName)
	before, _ := os.Stat(path)
	from := &Store{folder: s.folder}
	err := from.open(fileName)
	if err == nil {
		defer from.Close()
		// A reader that the system suspends must not keep the app from opening its vault.
		if err := dropLock(from.db.file); err != nil {
			return err
		}
		err = read(from)
		if now, stampErr := from.db.readStamp(); stampErr != nil || now != from.db.stamp {
			return ErrChanged
		}
		if stillNamed(path, from.db.info) != nil {
			return ErrChanged
		}
		from.secure()
	}
	if after, statErr := os.Stat(path); err != nil && before != nil && statErr == nil && !sameState(before, after) {
		return ErrChanged
	}
	if errors.Is(err, ErrReplaced) {
		return ErrChanged
	}
	return err
}

func sameState(a, b os.FileInfo) bool { return a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) }

// Outdated reports whether anything has been stored since the snapshot was taken.
func (s *Snapshot) Outdated() (outdated bool) {
	err := s.lookOnce(func(from *Store) error {
		outdated = s.moment != moment{from.db.stamp, from.tail.end}
		return nil
	})
	return outdated || err != nil
}

// Get implements kv.Disk. It fails with ErrChanged for a chunk that has been erased since.
func (s *Snapshot) Get(t kv.Table, key []byte) (value []byte, err error) {
	if _, listed := s.chunks[string(key)]; t != kv.Chunks || !listed {
		return bytes.Clone(s.tables[t][string(key)]), nil
	}
	err = s.look(context.Background(), func(from *Store) (err error) {
		value, err = from.Get(t, key)
		return err
	})
	if err == nil && value == nil {
		err = fmt.Errorf("%w: open it again", ErrChanged)
	}
	return value, err
}

func (s *Snapshot) keys(t kv.Table) []string {
	if t == kv.Chunks {
		return slices.Sorted(maps.Keys(s.chunks))
	}
	return slices.Sorted(maps.Keys(s.tables[t]))
}

// Scan implements kv.Disk.
func (s *Snapshot) Scan(t kv.Table, visit func(key, value []byte) error) error {
	for _, key := range s.keys(t) {
		value, err := s.Get(t, []byte(key))
		if err == nil {
			err = visit([]byte(key), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Sizes implements kv.Disk.
func (s *Snapshot) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	for _, key := range s.keys(t) {
		if t == kv.Chunks {
			visit([]byte(key), s.chunks[key])
		} else {
			visit([]byte(key), len(s.tables[t][key]))
		}
	}
	return nil
}
