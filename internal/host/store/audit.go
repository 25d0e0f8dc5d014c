package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// audited is what a reading of the whole file has found.
type audited struct {
	meta  meta
	tally tally
	// badFreeList says that the list of free pages is damaged, and that the tally proves all else intact.
	badFreeList bool
}

// keeper is given each entry of the tables: where it lies and, unless it is a chunk, its bytes, which it must copy.
type keeper func(t kv.Table, key []byte, at extent, stored []byte)

// audit checks the file's pages, every value's checksum, and the tally. It leaves out what is inside
// chunks, which may be gigabytes: each is checked when it is read, and no write depends on it. keep may be nil.
func audit(file *os.File, keep keeper) (found audited, err error) {
	if found.meta, err = latestMeta(file); err != nil {
		return found, err
	}
	err = found.read(file, keep)
	// A reader takes no lock.
	if now, metaErr := latestMeta(file); err != nil && metaErr == nil && now != found.meta {
		return found, storage.ErrChanged
	}
	return found, err
}

func (a *audited) read(file *os.File, keep keeper) error {
	c := &contents{keep: keep}
	if err := c.gather(file, a.meta); err != nil {
		return err
	}
	// A later release may keep other things, in other ways.
	version := c.notes[string(versionKey)]
	stored, tallied := readTally(c.notes[string(tallyKey)], c.notes[string(generationKey)])
	if err := checkVersion(version); err != nil && tallied { // No later version has this tally.
		return fmt.Errorf("%w: its version is wrong", kv.ErrDamaged)
	} else if err != nil {
		return err
	}
	for t := range kv.NumTables {
		if !c.tables[t] && (version[0] == format.Version || !isNewTable(t)) {
			return fmt.Errorf("%w: a table is missing", kv.ErrDamaged)
		}
	}
	if c.fault != nil {
		return c.fault
	} else if tallied && stored != c.tally {
		return storage.ErrTally
	}
	a.tally = c.tally
	// Without a tally, the fault could as well be in the tree.
	err := c.walk.freeList()
	if tallied && errors.Is(err, kv.ErrDamaged) {
		a.badFreeList, err = true, nil
	}
	return err
}

// contents takes in the values that a walk visits.
type contents struct {
	walk *pageWalk
	keep keeper
	// notesOnly passes over the tables.
	notesOnly bool

	tables [kv.NumTables]bool // those that the file has
	notes  map[string][]byte  // the bucket "version"
	tally  tally
	fault  error // the first value that is not as this release stores it
	buffer []byte
}

func (c *contents) gather(file *os.File, m meta) (err error) {
	if c.walk, err = newPageWalk(file, m); err != nil {
		return err
	}
	c.notes, c.walk.visit, c.walk.enter = map[string][]byte{}, c.visit, c.enter
	return c.walk.tree(m.Root, place{})
}

func (c *contents) enter(bucket []byte) bool {
	t, isTable := tableOf(bucket)
	if isTable {
		c.tables[t] = true
	}
	return !isTable || !c.notesOnly
}

func (c *contents) take(t kv.Table, key []byte, at extent, stored []byte) {
	if c.tally += tallyOf(t, key, at.size, stored); c.keep != nil {
		c.keep(t, key, at, stored)
	}
}

var errStray = fmt.Errorf("%w: it has an entry that belongs nowhere", kv.ErrDamaged)

func (c *contents) visit(buckets [][]byte, key []byte, value extent) error {
	if len(buckets) == 2 && bytes.Equal(key, apartKey) {
		buckets, key = buckets[:1], buckets[1]
	}
	if len(buckets) != 1 {
		c.fault = errStray
		return nil
	}
	t, isTable := tableOf(buckets[0])
	if isTable && t == kv.Chunks {
		c.take(t, key, value, nil)
		return nil
	}
	stored, err := c.read(value)
	switch {
	case err != nil:
		return err
	case isTable:
		c.take(t, key, value, stored)
	case !bytes.Equal(buckets[0], versionKey):
		c.fault = errStray
	default:
		c.notes[string(key)] = bytes.Clone(stored)
		if bytes.Equal(key, versionKey) || bytes.Equal(key, scrubKey) {
			return nil // These have no checksum.
		}
	}
	if c.fault == nil {
		c.fault = checksum.Check(key, stored)
	}
	return nil
}

// read returns a value, which is good until the next call.
func (c *contents) read(value extent) ([]byte, error) {
	if int64(len(value.start)) == value.size {
		return value.start, nil
	}
	c.buffer = slices.Grow(c.buffer[:0], int(value.size))[:value.size]
	return c.buffer, c.walk.fill(c.buffer, value.at)
}

func tableOf(bucket []byte) (t kv.Table, ok bool) {
	if len(bucket) != 2 {
		return 0, false
	}
	t = kv.Table(bucket[1] - '0')
	return t, t < kv.NumTables && bytes.Equal(bucket, bucketName(t))
}

// Audit reads the file again, for damage that has come since it was opened.
func (s *Store) Audit() error { return s.AuditInTurns(txn.AtOnce) }

// AuditInTurns is Audit for a store that is in use. A commit may reuse a page that is being read,
// so a failure counts only if it is repeated within a turn.
func (s *Store) AuditInTurns(turn txn.Turn) error {
	var file *os.File
	find := func() error {
		if err := s.Check(); err != nil {
			return err
		} else if s.memory != nil {
			return fmt.Errorf("%w: %w", kv.ErrDamaged, storage.ErrInMemory)
		} else if s.db == nil {
			return errClosed
		}
		file = s.db.file
		return nil
	}
	read := func() error {
		_, err := audit(file, nil)
		return err
	}
	if err := inTurn(turn, find); err != nil || read() == nil {
		return err
	}
	return inTurn(turn, func() error {
		if err := find(); err != nil {
			return err
		}
		return read()
	})
}

// RewriteMended stores anew the chunks that reads have had to mend, before a second byte rots. If there were any, it says so with ErrDamaged.
func (s *Store) RewriteMended() error { return s.folder.mended.Rewrite(s) }
