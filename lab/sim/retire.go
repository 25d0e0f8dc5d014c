package sim

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/lab/sim/env"
)

// retire asks to be removed. With "guarded" it first syncs, and must have read its slots, as the command does.
func (d *device) retire(l *line) (err error) {
	if l.optional("") == "guarded" {
		err = d.syncThen(syncTimeout, func(c *core.Core) error {
			if !c.Replica.Retiring() && !c.HasReadSlots() {
				return errSlotsUnread
			}
			return c.Replica.AskToRetire()
		})
	} else {
		err = d.command(func(c *core.Core) error { return c.Replica.AskToRetire() })
	}
	d.askedToRetire = d.askedToRetire || err == nil || errors.Is(err, errCrashed)
	return err
}

func (d *device) stay(*line) error {
	err := d.command(func(c *core.Core) error { return c.Replica.CancelRetiring() })
	d.askedToRetire = d.askedToRetire && err != nil
	return err
}

// wipe destroys a device that has the proof which lets it. The check goes by the disks: each of its edits, with the chunks that it
// has of that, must be on another device, and those that it wrote must apply, by all that it knows.
func (d *device) wipe(*line) error {
	if err := d.command(func(c *core.Core) error { _, err := c.Replica.Heir(); return err }); err != nil {
		return err
	}
	mo := d.w.model
	for r := range mo.In(d.Disk.Holds) {
		keeps := func(o *device) bool {
			lacks := func(h format.Hash) bool { return d.Disk.HasChunk(h) && !o.Disk.HasChunk(h) }
			return o != d && !o.Destroyed && o.Disk.Holds.Has(r) && !slices.ContainsFunc(r.Chunks, lacks) &&
				(r.Author != d.ID || mo.Applied(o.Disk.Holds, d.Disk.Acts).Has(r))
		}
		if r.Kind == format.Edit && !slices.ContainsFunc(d.w.devices, keeps) {
			env.Fail("lost-edit", "%s would be erased with the last copy of %s that applies", d.Name, mo.Label(r))
		}
	}
	d.destroy()
	return nil
}

// name renames devices.
func (d *device) name(l *line) error {
	return l.eachDevice(func(o *device, l *line) error {
		name := l.word()
		return d.command(func(c *core.Core) error { return c.Replica.Rename(o.ID, name) })
	})
}
