package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"keystead.example/keystead/internal/kv"
)

// audited is what a reading of the whole file has found.
type audited struct {
	meta  meta
	tally tally
	// badFreeList says that the list of free pages is damaged, and that the tally proves all else intact.
	badFreeList bool
}

// audit checks the file's pages, every value's checksum, and the tally. It leaves out what is inside
// chunks, which may be gigabytes: each is checked when it is read, and no write depends on it.
func audit(file *os.File) (found audited, err error) {
	if found.meta, err = latestMeta(file); err != nil {
		return found, err
	}
	err = found.read(file)
	// A reader takes no lock.
	if now, metaErr := latestMeta(file); err != nil && metaErr == nil && now != found.meta {
		return found, ErrChanged
	}
	return found, err
}

func (a *audited) read(file *os.File) error {
	walk, err := newPageWalk(file, a.meta)
	if err != nil {
		return err
	}
	c := contents{walk: walk, notes: map[string][]byte{}}
	walk.visit = c.visit
	if err := walk.tree(a.meta.Root, place{}); err != nil {
		return err
	}
	// A later release may keep other things, in other ways.
	if err := checkVersion(c.notes[string(versionKey)]); err != nil {
		return err
	}
	stored, tallied := readTally(c.notes[string(tallyKey)], c.notes[string(generationKey)])
	if c.fault != nil {
		return c.fault
	} else if tallied && stored != c.tally {
		return fmt.Errorf("%w: an entry is missing or out of date", kv.ErrDamaged)
	}
	a.tally = c.tally
	// Without a tally, the fault could as well be in the tree.
	if err = walk.freeList(); tallied && errors.Is(err, kv.ErrDamaged) {
		a.badFreeList, err = true, nil
	}
	return err
}

// contents takes in the values that a walk visits.
type contents struct {
	walk  *pageWalk
	notes map[string][]byte // the bucket "version"
	tally tally
	fault error // the first value that is not as this release stores it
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
		c.tally += tallyOf(t, key, value.size, nil)
		return nil
	}
	stored, err := c.walk.read(value)
	switch {
	case err != nil:
		return err
	case isTable:
		c.tally += tallyOf(t, key, value.size, stored)
	case !bytes.Equal(buckets[0], versionKey):
		c.fault = errStray
	default:
		c.notes[string(key)] = bytes.Clone(stored)
		if bytes.Equal(key, versionKey) || bytes.Equal(key, scrubKey) {
			return nil // These have no checksum.
		}
	}
	if c.fault == nil {
		c.fault = checkStored(key, stored)
	}
	return nil
}

func tableOf(bucket []byte) (t kv.Table, ok bool) {
	if len(bucket) != 2 {
		return 0, false
	}
	t = kv.Table(bucket[1] - '0')
	return t, t < kv.NumTables && bytes.Equal(bucket, bucketName(t))
}

// Audit reads the file again, for damage that has come since it was opened.
func (s *Store) Audit() error {
	if err := s.Check(); err != nil {
		return err
	} else if s.db == nil {
		return errClosed
	}
	_, err := audit(s.db.file)
	return err
}
