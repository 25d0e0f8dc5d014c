package sim

import (
	"slices"

	"keystead.example/keystead/lab/sim/model"
)

// This file follows version 1 through an upgrade. The model never opens a seal. It takes one to stand
// for all that its signer's disk held before, so the replay notices whatever a seal has left out.

// sealToCome returns a seal that b has been able to read, or has in a checkpoint, and that would add to a's records.
func (w *world) sealToCome(a, b *device) *model.Revision {
	if w.model.Upgrades == nil {
		return nil
	}
	theirs := b.Disk.ReadSeals
	for k := range w.model.In(b.Disk.Used) {
		theirs = theirs.Union(w.model.Upgrades.Merges[k].Read)
	}
	ours := w.model.MergeOld(a.Disk, a.ID, a.Disk.Holds, a.Disk.Used)
	for seal := range w.model.In(theirs) {
		lacked := w.model.Upgrades.Seals[seal].Holds.Intersect(w.model.Edits).Minus(ours.Named).Minus(ours.Salvaged)
		if !lacked.Empty() && (!w.sealIsLost(seal) || !w.model.KeepsValues(a.Device, lacked, ours.Named.Union(lacked))) {
			return seal
		}
	}
	return nil
}

// sealIsLost reports whether no survivor can read a seal, or uses a checkpoint that has.
func (w *world) sealIsLost(seal *model.Revision) bool {
	return !slices.ContainsFunc(w.survivors(), func(d *device) bool {
		return d.Disk.CanRead(seal) || slices.ContainsFunc(slices.Collect(w.model.In(d.Disk.Used)), func(k *model.Revision) bool { return w.model.Upgrades.Merges[k].Read.Has(seal) })
	})
}
