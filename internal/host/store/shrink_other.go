//go:build !linux

package store

// Shrink does nothing here. Later commits use the free pages, and Scrub gives them back.
func (s *Store) Shrink() error { return nil }
