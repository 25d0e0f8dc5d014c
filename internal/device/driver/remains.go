package driver

import (
	"errors"
	"io"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/status"
)

// Glean reads a folder that does not load, in memory. chunk returns nil for one that is lost. Abort must follow.
func (d *Driver) Glean(passphrase []byte) (s *records.State, chunk func(format.Hash) []byte, err error) {
	left, err := d.folder.SalvageInMemory(recovery.TableOf)
	if left == nil {
		return nil, nil, err
	}
	if d.store = left; err == nil {
		s, err = recovery.Glean(left, left.Found().Others, func(w crypt.Wrapped) (*crypt.Author, error) { return Unwrap(w, passphrase) })
	}
	return s, func(h format.Hash) []byte { return recovery.SalvageChunk(left, h) }, err
}

// beginStrandedBackup is beginBackup for a device that waits for a piece of its snapshot. A recovery takes no base that
// is not whole, so the backup is of a copy that has given up waiting.
func (d *Driver) beginStrandedBackup(lacks []status.Lack) (func(io.Writer) error, error) {
	left, c, err := d.mend(true, d.folder.SalvageInMemory)
	if err != nil {
		return nil, err
	}
	stranded := onlyReading(d.options)
	stranded.store, stranded.core = left, c
	write, err := stranded.beginBackupOf(d.core.Replica.Inventory(), lacks)
	if err != nil {
		return nil, errors.Join(err, left.Close())
	}
	return func(w io.Writer) error { return errors.Join(write(w), left.Close()) }, nil
}
