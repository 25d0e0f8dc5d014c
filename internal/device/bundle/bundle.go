// Package bundle carries a sync to other devices in a file.
package bundle

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/frames"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/schedule"
)

const bundleKind = "bundle"

// Write writes all that some peer is not known to hold, or with all everything. It does not hold the lock while w writes.
func Write(d *driver.Driver, w io.Writer, all bool) error {
	var writer format.DeviceID
	var history [][]byte
	var attachments []format.Hash
	err := d.View(func(c *core.Core) (err error) {
		if err := d.Flush(); err != nil {
			return err
		}
		writer = c.Replica.ID()
		attachments, err = c.Scheduler.BeginBundle(all, func(envelope []byte) error { history = append(history, envelope); return nil })
		// The statement may have begun a lease. A crash that lost it would look like a disk that was put back.
		return cmp.Or(err, d.Flush())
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
			envelope, err := bundleChunk(d, writer, h)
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

func bundleChunk(d *driver.Driver, writer format.DeviceID, h format.Hash) (envelope []byte, err error) {
	err = d.View(func(c *core.Core) (err error) {
		if c.Replica.ID() != writer || len(c.Replica.Peers.All()) == 0 {
			return errors.New("this device's identity or peers changed while the bundle was being written: write it again")
		}
		envelope, err = c.Scheduler.BundleChunk(h)
		return err
	})
	return envelope, err
}

// Read takes in a bundle, envelope by envelope.
func Read(d *driver.Driver, r io.Reader) error {
	began := false
	var skipped error
	err := frames.Read(r, bundleKind, func(envelope []byte) error {
		var refusal error
		err := d.Do(func(c *core.Core) error { refusal = c.Scheduler.Unbundle(envelope); return nil })
		if unsaved, ok := errors.AsType[errs.UnsavedError](err); ok && began {
			return fmt.Errorf("only part of the bundle was saved: %w", unsaved.Cause)
		}
		if began = true; err == nil && refusal != nil {
			err = fmt.Errorf("bundle (altered, or of another vault?): %w", refusal)
		}
		if errors.Is(err, schedule.ErrStrangersBundle) {
			skipped, err = err, nil
		}
		return err
	})
	// A bundle of version 1 may end without an attachment that its edits were waiting for.
	return cmp.Or(err, skipped, d.Do(func(c *core.Core) error { return c.Replica.Migrator.FinishOldLetters() }))
}
