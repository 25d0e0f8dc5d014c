package keystead

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/frames"
	"keystead.example/keystead/internal/sync/core"
)

const bundleKind = "bundle"

// WriteBundle writes a file that carries a sync to the other devices with no network:
// all that some peer is not known to hold, or with all everything. Only they can
// open it. It works while locked. The vault does not wait for w.
func (v *Vault) WriteBundle(w io.Writer, all bool) error {
	var writer format.DeviceID
	var history [][]byte
	var attachments []format.Hash
	err := v.view(func(c *core.Core) (err error) {
		if err := v.flush(); err != nil {
			return err
		}
		writer = c.Replica.ID()
		attachments, err = c.Scheduler.BeginBundle(all, func(envelope []byte) error { history = append(history, envelope); return nil })
		// The statement may have begun a lease. A crash that lost it would look like a disk that was put back.
		return cmp.Or(err, v.flush())
	})
	if err != nil {
		return err
	}
	return frames.Write(w, bundleKind, func(emit func([]byte) error) error {
		for _, envelope := range history {
			if err := emit(envelope); err != nil {
				return err
			}
		}
		for _, h := range attachments {
			envelope, err := v.bundleChunk(writer, h)
			if err == nil && envelope != nil {
				err = emit(envelope)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (v *Vault) bundleChunk(writer format.DeviceID, h format.Hash) (envelope []byte, err error) {
	err = v.view(func(c *core.Core) (err error) {
		if c.Replica.ID() != writer || len(c.Replica.Peers()) == 0 {
			return errors.New("this device's identity or peers changed while the bundle was being written: write it again")
		}
		envelope, err = c.Scheduler.BundleChunk(h)
		return err
	})
	return envelope, err
}

// ReadBundle takes in another device's bundle, checked like anything from a server.
// It works while locked.
func (v *Vault) ReadBundle(r io.Reader) error {
	began := false
	err := frames.Read(r, bundleKind, func(envelope []byte) error {
		var refusal error
		err := v.do(func(c *core.Core) error { refusal = c.Scheduler.Unbundle(envelope); return nil })
		if unsaved, ok := errors.AsType[unsavedError](err); ok && began {
			return fmt.Errorf("only part of the bundle was saved: %w", unsaved.cause)
		}
		if began = true; err == nil && refusal != nil {
			return fmt.Errorf("bundle (altered, or of another vault?): %w", refusal)
		}
		return err
	})
	// A bundle of version 1 may end without an attachment that its edits were waiting for.
	return cmp.Or(err, v.do(func(c *core.Core) error { return c.Replica.Migrator.FinishOldLetters() }))
}
