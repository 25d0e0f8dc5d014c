package store

import "errors"

// Withdraw closes a folder's first vault, whose Install has failed, and removes it if it got its name all the same.
func (s *Store) Withdraw() error {
	_ = s.Close() // Nothing in it is to be kept.
	if !s.folder.HasVault() {
		return nil
	}
	return errors.Join(s.folder.discard(fileName), s.folder.flushNames())
}
