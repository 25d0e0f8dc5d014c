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
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

const (
	// A reader tries again this often while a writer gets in its way, for snapshotWait at most.
	snapshotGap  = 2 * time.Millisecond
	snapshotWait = 10 * time.Second
	// sameFailures is how often a file that nobody is changing must fail before it is believed. A record
	// that is being added to the tail can look like damage for an instant.
	sameFailures = 3
)

// Snapshot is a vault's tables as they stood at one moment. It implements kv.Disk.
//
// It takes no lock and writes nothing, so another process may have the vault open, and is never kept waiting
// wherever this one is suspended. bbolt locks every file that it opens, so the pages are read without it.
// Chunks stay on disk until they are asked for, since they are large and never change.
type Snapshot struct {
	folder *Folder
	tables [kv.NumTables]map[string][]byte   // a chunk's value is nil unless the tail had it
	sizes  map[string]int                    // of the chunks
	places atomic.Pointer[map[string]extent] // where the chunks lay when last seen
	moment moment
	behind bool
}

// moment tells one state of the vault's two files from any other.
type moment struct {
	meta              meta
	generation, tally string
	tailEnd           int
}

// glimpse is the vault's files while a Snapshot has them open.
type glimpse struct {
	file *os.File
	tail tail
	moment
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
	return s, s.look(ctx, s.copyFrom)
}

// Behind is Store.Behind.
func (s *Snapshot) Behind() bool { return s.behind }

func (s *Snapshot) copyFrom(from *glimpse) error {
	s.moment, s.behind, s.sizes = from.moment, from.tail.behind(), map[string]int{}
	for t := range kv.NumTables {
		s.tables[t] = map[string][]byte{}
	}
	err := s.survey(from, func(t kv.Table, key []byte, at extent, stored []byte) {
		if s.tables[t][string(key)] = bytes.Clone(stored[:max(len(stored)-checksum.Size, 0)]); t == kv.Chunks {
			s.sizes[string(key)] = int(at.size) - checksum.Size
		}
	})
	for c, value := range from.tail.values {
		if s.tables[c.table][c.key] = value; value == nil {
			delete(s.tables[c.table], c.key)
		} else if c.table == kv.Chunks {
			s.sizes[c.key] = len(value)
		}
	}
	return err
}

// survey audits the file, and notes where its chunks lie.
func (s *Snapshot) survey(from *glimpse, keep keeper) error {
	places := map[string]extent{}
	_, err := audit(from.file, func(t kv.Table, key []byte, at extent, stored []byte) {
		if keep(t, key, at, stored); t == kv.Chunks {
			places[string(key)] = extent{at: at.at, size: at.size}
		}
	})
	if err == nil {
		s.places.Store(&places)
	}
	return err
}

// look runs read on the files, again and again until no writer has got in its way.
func (s *Snapshot) look(ctx context.Context, read func(*glimpse) error) error {
	giveUp := time.Now().Add(snapshotWait)
	for failures := 0; ; {
		err := s.lookOnce(read)
		if !errors.Is(err, storage.ErrChanged) {
			failures++
		}
		if err == nil || failures == sameFailures || time.Now().After(giveUp) {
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
func (s *Snapshot) lookOnce(read func(*glimpse) error) error {
	path := s.folder.path(fileName)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	from := &glimpse{file: file}
	if err = from.begin(s.folder); err == nil {
		err = read(from)
	}
	if now, _ := latestMeta(file); now != from.meta || stillNamed(path, before) != nil {
		return storage.ErrChanged
	}
	if after, statErr := file.Stat(); err != nil && statErr == nil && !sameState(before, after) {
		return storage.ErrChanged
	}
	if err == nil {
		s.folder.flushVault(&from.tail) // as in Store.secure
	}
	return err
}

// begin reads what tells the moment.
func (g *glimpse) begin(f *Folder) (err error) {
	if g.meta, err = latestMeta(g.file); err != nil {
		return err
	}
	c := &contents{notesOnly: true}
	if err := c.gather(g.file, g.meta); err != nil {
		return err
	}
	if err := checkVersion(c.notes[string(versionKey)]); err != nil {
		return err
	}
	if g.tail.generation, err = readGeneration(c.notes[string(generationKey)]); g.tail.generation != nil {
		err = g.tail.load(f, g.file)
	}
	g.generation, g.tally, g.tailEnd = string(g.tail.generation), string(c.notes[string(tallyKey)]), g.tail.end
	return err
}

func sameState(a, b os.FileInfo) bool { return a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) }

// Outdated reports whether anything has been stored since the snapshot was taken.
func (s *Snapshot) Outdated() (outdated bool) {
	err := s.lookOnce(func(from *glimpse) error {
		outdated = s.moment != from.moment
		return nil
	})
	return outdated || err != nil
}

// Get implements kv.Disk. It can fail with ErrChanged for a chunk that has been erased since.
func (s *Snapshot) Get(t kv.Table, key []byte) (value []byte, err error) {
	if value, listed := s.tables[t][string(key)]; t != kv.Chunks || !listed || value != nil {
		return bytes.Clone(value), nil
	}
	err = s.look(context.Background(), func(from *glimpse) (err error) {
		if value, err = s.chunkIn(from.file, key); err == nil {
			return nil
		}
		// It may have moved.
		if err = s.survey(from, func(kv.Table, []byte, extent, []byte) {}); err == nil {
			value, err = s.chunkIn(from.file, key)
		}
		return err
	})
	if err == nil && value == nil {
		err = fmt.Errorf("%w: open it again", storage.ErrChanged)
	}
	return value, err
}

// chunkIn reads a chunk where it was last seen, or returns nil if it was gone then. Its checksum covers its name.
func (s *Snapshot) chunkIn(file *os.File, key []byte) ([]byte, error) {
	place, ok := (*s.places.Load())[string(key)]
	if !ok {
		return nil, nil
	}
	stored := make([]byte, place.size)
	if _, err := file.ReadAt(stored, place.at); err != nil {
		return nil, err
	}
	return checksum.StripIn(kv.Chunks, key, stored)
}

func (s *Snapshot) keys(t kv.Table) []string { return slices.Sorted(maps.Keys(s.tables[t])) }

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
			visit([]byte(key), s.sizes[key])
		} else {
			visit([]byte(key), len(s.tables[t][key]))
		}
	}
	return nil
}
