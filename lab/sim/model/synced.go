package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Claim is what a paired peer's latest statement says that it holds, as far as it really has had that on a disk.
type Claim struct {
	Peer  format.DeviceID
	Holds Set
}

func (mo *Model) Shared(d *Device, edit *Write, claims []Claim) bool {
	r := edit.Revision
	// An attachment that has been purged stays on disk only for the attic's sake.
	needed := func(h format.Hash) bool {
		names := func(k *Revision) bool { return slices.Contains(k.Chunks, h) }
		// So does one that the checkpoints in use have ended, until the device erases to them. A peer may do that first.
		// They may leave out another device's held one only as lost, so that must have been purged, replaced or discarded too.
		ends := func(k *Revision) bool {
			return !names(k) && (mo.takenAsApplied(k).Minus(k.Omits).Has(r) || r.Author != d.ID && k.Past.Has(r) && edit.ReplacedIn(d.Disk.Holds))
		}
		if slices.ContainsFunc(slices.Collect(mo.In(d.Disk.Used)), ends) {
			return false
		}
		return d.Disk.HasChunk(h) && (d.Disk.Whole.Has(r) || slices.ContainsFunc(slices.Collect(mo.In(d.Disk.Checkpoints)), names))
	}
	return slices.ContainsFunc(claims, func(c Claim) bool {
		lacks := func(h format.Hash) bool { return !mo.EverChunks[HeldChunk{c.Peer, h}] && needed(h) }
		return c.Holds.Has(r) && !slices.ContainsFunc(r.Chunks, lacks) && !mo.hollow(d, c.Peer, r)
	})
}
