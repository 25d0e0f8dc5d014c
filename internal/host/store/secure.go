package store

import (
	"errors"
	"os"
)

// What a file shows may not be on the disk: its writer was killed before the flush, or the flush failed. After a failure
// Linux goes on showing the pages, and a second flush succeeds without writing them. So a process that takes over from
// one which did not end cleanly writes again all that may be in that state, and then flushes. The tail's file is the
// sign of such an end: it is there from before a process's first commit until all its commits are durable in bbolt.

// secure makes durable what the files show. Until then nothing may be shown from the last commit, written after it,
// or written over the pages that it freed. A failure leaves the vault readable.
func (s *Store) secure() {
	if s.usesTail() && (s.rewriteInherited() != nil || !s.folder.flushVault(&s.tail)) {
		s.tail.doubt = true
	}
	s.tail.inherited = nil
}

// rewriteInherited needs only the meta pages of bbolt's file, since one is written after the rest of its commit is flushed.
func (s *Store) rewriteInherited() error {
	if s.ReadOnly() || !s.folder.has(tailName) {
		return nil
	}
	if err := s.db.rewriteMetas(); err != nil || len(s.tail.inherited) == 0 {
		return err
	}
	file, err := os.OpenFile(s.folder.path(tailName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(s.tail.inherited, 0)
	return errors.Join(err, file.Close())
}

// noteUnsettled comes before a commit in bbolt. That must be possible on a disk with no room for a file, or none could be freed.
func (s *Store) noteUnsettled() {
	if !s.usesTail() || s.tail.file != nil {
		return
	}
	if file, err := os.OpenFile(s.folder.path(tailName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = file.Close() // Nothing was written.
	}
}

// secureMetas makes the latest transaction durable, if that is in doubt. Until it is, a power cut
// can bring back the one before, whose pages bbolt already takes to be free.
func (s *Store) secureMetas() error {
	if !s.tail.doubt || s.db.NoSync {
		return nil
	}
	err := s.db.rewriteMetas()
	if err == nil {
		err = s.folder.flush(s.db.file)
	}
	if err != nil {
		_ = s.db.rewriteMetas() // for the next process to flush
	}
	return err
}
