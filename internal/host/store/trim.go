package store

import (
	"errors"

	"keystead.example/keystead/internal/host/storage"
)

// Trim gives back the memory in which the file is mapped, by opening it again.
func (s *Store) Trim() error {
	if s.name != fileName {
		return nil
	}
	// Opening it again is also the cure for any other failure.
	if err := s.Check(); errors.Is(err, storage.ErrReplaced) {
		return err
	}
	held := s.db
	if err := s.Close(); err != nil {
		return err
	}
	if held == nil {
		return s.open(fileName)
	}
	return s.reopen(held.stamp)
}
