package sim

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// The model knows what no device does: who is in the thief's hands, and when the owner shut him out. The checks
// in this file go by that alone, and not by the product's reading of cuts and keeps.

// banish removes each of the thief's devices that this one lists, as the owner would.
func (d *device) banish(l *line) error {
	for _, o := range l.devices {
		l.model.Thiefs[o.ID] = l.model.Thiefs[o.ID] || o.Stolen
	}
	known := len(l.model.Revisions)
	err := d.command(func(c *core.Core) (err error) {
		for _, m := range c.Replica.Roster().Members {
			if l.model.Thiefs[m.ID] && c.Replica.Roster().Get(m.ID).Removals == nil {
				err, l.model.Banished = errors.Join(err, c.Remove(m.ID)), append(l.model.Banished, m.ID)
			}
		}
		return err
	})
	for _, r := range l.model.Revisions[known:] {
		if r.Kind == format.Remove {
			l.model.Banishment = l.model.Banishment.With(r)
		}
	}
	return err
}

// takeBackFromAttics does what the owner is told to on a device that says it has erased too early.
func (w *world) takeBackFromAttics() {
	w.checkAheadOfAttics()
	for _, d := range w.survivors() {
		says := func(f findings.Finding) bool { return f.Detail == findings.ErasedEarly && !f.Resolved }
		if !slices.ContainsFunc(d.Core.Replica.Findings.Newest(), says) {
			continue
		}
		w.model.CheckRecords(d.Device, d.Core)
		var attic []txn.AtticFile
		for _, file := range d.Disk.Attic {
			attic = append(attic, txn.AtticFile{Name: file.Name, Data: file.Data})
		}
		w.env.Logf("%s is refilled from its attic", d.Name)
		w.env.Stats["refills from the attic"]++
		d.TakingBack = true
		env.Must(0, d.command(func(c *core.Core) error {
			env.Must(c.Replica.Repairer.TakeBack(w.model.Paper, slices.Values(attic)))
			_, err := c.Replica.Records() // As in the library, whose search for purged records reads them before the commit.
			return err
		}))
		d.TakingBack = false
		w.pass(convergeWithin)
		w.converge(func(_, _ *device) bool { return true })
	}
}

// checkAheadOfAttics requires that only what is in some attic is missing, before the owner has fetched the paper key.
func (w *world) checkAheadOfAttics() {
	var erased model.Set
	for _, d := range w.survivors() {
		for _, file := range d.Disk.Attic {
			erased = erased.Union(file.Edits)
		}
	}
	for _, d := range w.survivors() {
		if inAttic := w.model.Omitted(d.Disk, d.ID, d.Disk.Used).Intersect(erased); !inAttic.Empty() && !d.Core.Replica.Joining() {
			w.env.Stats["contents checked ahead of an attic"]++
			w.checkContentsBut(d, inAttic)
		}
	}
}
