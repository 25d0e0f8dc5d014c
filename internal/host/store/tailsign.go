package store

import (
	"bytes"
	"os"
)

// A closed vault has no tail, so bbolt's file must say when one belongs with it, or a copy that missed the
// tail would look whole. A transaction for that would cost each start two flushes. So the sign is the tail's
// generation, written in the unused rest of the first meta page once a record is durable. The next fold voids
// it, in any release. It needs no flush: a copy reads it at once, and Open restores one that a power cut took.
const tailSignAt = 128

func (t *tail) sign(db *os.File) {
	if t.end > 0 && !t.signed {
		_, err := db.WriteAt(t.generation, tailSignAt)
		t.signed = err == nil // The next commit tries again.
	}
}

// readSign must come before the tail is read, since another process may be adding the first record.
func (t *tail) readSign(db *os.File) error {
	sign := make([]byte, generationSize)
	_, err := db.ReadAt(sign, tailSignAt)
	t.signed = bytes.Equal(sign, t.generation)
	return err
}

// behind reports whether the two files lack something that was stored: the tail is from a later time
// than bbolt's file, or does not have the records that the sign speaks of.
func (t *tail) behind() bool { return t.ahead || t.signed && t.end == 0 }
