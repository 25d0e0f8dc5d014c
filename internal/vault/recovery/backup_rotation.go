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
	// Latest names the file of which Last is the time, and Frontier is its label's. Notes of release 0.8.0 have neither.
	Latest   string       `cbor:"6,keyasint,omitempty"`
	Frontier []format.Ref `cbor:"7,keyasint,omitempty"`
	// LatestSize is that file's, in bytes.
	LatestSize int64 `cbor:"10,keyasint,omitempty"`
	// Apart says that the folder has been on another file system than the vault, since it was last set.
	Apart bool `cbor:"8,keyasint,omitempty"`
	// Former has the folders that were set before, oldest first.
	Former []string `cbor:"9,keyasint,omitempty"`
}

// maxFormer is how many earlier folders are remembered.
const maxFormer = 32

// Folders returns the earlier folders, and then the present one if there is one.
func (r Rotation) Folders() []string {
	if r.Folder == "" {
		return slices.Clone(r.Former)
	}
	return append(slices.Clone(r.Former), r.Folder)
}

// MovedTo returns the notes with which another folder begins.
func (r Rotation) MovedTo(dir string, signer format.DeviceID) Rotation {
	former := slices.DeleteFunc(r.Folders(), func(earlier string) bool { return earlier == dir })
	return Rotation{Folder: dir, Signer: signer, Former: former[max(len(former)-maxFormer, 0):]}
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

// EditsOutside counts the edits in the history that a backup with some frontier lacks.
func (au *Auditor) EditsOutside(frontier []format.Ref) (count int) {
	for _, author := range au.local.Graph.Authors() {
		count += au.local.Graph.EditsOutside(author, history.Of(frontier, author))
	}
	return count
}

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
