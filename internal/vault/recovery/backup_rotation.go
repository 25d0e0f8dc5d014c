package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
)

// Rotation is what a device remembers of its backup folder. A store that is put back has forgotten some of it, so no
// file is deleted on its word: it only says which files are worth reading, and for how long each has been kept.
type Rotation struct {
	Folder string `cbor:"1,keyasint,omitempty"`
	// Signer is the identity whose ID the owner was last shown.
	Signer format.DeviceID `cbor:"2,keyasint"`
	// Last is the time of day of the latest whole backup there, or zero.
	Last    int64     `cbor:"3,keyasint,omitempty"`
	Trouble string    `cbor:"4,keyasint,omitempty"`
	Files   []Rotated `cbor:"5,keyasint,omitempty"` // oldest first
}

// Rotated is one file in that folder.
type Rotated struct {
	Name string `cbor:"1,keyasint"`
	// Age is the store's when it wrote the file, or first saw it.
	Age int64 `cbor:"2,keyasint,omitempty"`
	// Sum is the SHA-256 of a file that it wrote. A label says nothing of damage elsewhere in the file.
	Sum format.Hash `cbor:"3,keyasint,omitzero"`
}

var rotationKey = []byte("backup rotation")

// Rotation is empty in a store that was recovered from the backup of another folder, whose entry that carried.
func (au *Auditor) Rotation() (r Rotation) {
	data := au.tx.Optional(rotationKey)
	if data == nil || format.DecodeStored(data, &r) != nil || !au.trust.Roster().Ancestry(au.trust.Self())[r.Signer] {
		return Rotation{}
	}
	return r
}

// SetRotation stores it.
func (au *Auditor) SetRotation(r Rotation) { au.tx.Put(kv.Meta, rotationKey, format.Encode(r)) }

// Supersedes reports whether one backup has all of another, and this device has too.
func (au *Auditor) Supersedes(own, later, earlier Inventory) bool {
	return au.Lost(later, own).IsNone() && au.Lost(earlier, own).IsNone() && au.Lost(earlier, later).IsNone()
}

// OnlyEditedSince reports whether the history shows that no checkpoint, removal or one of some purges has followed a backup.
func (au *Auditor) OnlyEditedSince(l Inventory, purges []format.Hash) bool {
	graph, roster := au.local.Graph, au.trust.Roster()
	had := graph.Under(l.Frontier)
	erased := func(author format.DeviceID) bool { return graph.Floor(author) > history.TopOf(l.Frontier, author) }
	removes := func(a *format.Revision) bool {
		return (a.Kind == format.Remove || roster.IsRoll(a)) && !had.Has(a.Ref())
	}
	takes := func(n *history.Node) bool {
		return !had.Has(n.Ref) && (n.Kind == format.Checkpoint || slices.Contains(purges, n.Hash))
	}
	return !slices.ContainsFunc(graph.Authors(), erased) && !slices.ContainsFunc(roster.Acts, removes) && !slices.ContainsFunc(graph.Log(), takes)
}
