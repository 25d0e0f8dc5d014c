package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// A disk that is put back has no doubts, so none can guard a file that it wrote later. A file is replaced only if its label
// proves that nothing goes with it. A backup has its label at its end. An export has no room for one, so the store keeps it,
// and a store that is put back has forgotten it.

// Label names all that a copy of the vault holds.
type Label struct {
	Frontier []format.Ref `cbor:"1,keyasint"`
	// Gaps stands for what its writer lacked under that frontier, and Aside for the edits that it held outside it. Zero is none.
	Gaps  format.Digest `cbor:"2,keyasint,omitzero"`
	Aside format.Digest `cbor:"3,keyasint,omitzero"`
}

// Coverage says how much of a labelled copy a store has.
type Coverage int

const (
	// Unproved is for a copy of which the store has the history, but perhaps not all else.
	Unproved Coverage = iota
	// Covered is for a copy that has nothing more than the store.
	Covered
	// Fuller is for a copy with revisions that the store lacks.
	Fuller
)

// NewLabel returns that of a store with a frontier, which lacks some things under it and holds others outside it.
func NewLabel(frontier []format.Ref, gaps, aside []format.Hash) Label {
	return Label{Frontier: frontier, Gaps: digestOf(gaps), Aside: digestOf(aside)}
}

func digestOf(set []format.Hash) format.Digest {
	if len(set) == 0 {
		return format.Digest{}
	}
	return format.Sum("backup label", format.Encode(slices.Compact(slices.SortedFunc(slices.Values(set), format.Hash.Compare)))).Short()
}

// Compare judges an earlier label. own is that of this store as it is now.
func (au *Auditor) Compare(own, earlier Label) Coverage {
	var none format.Digest
	switch {
	case !au.local.Graph.HoldsAll(earlier.Frontier):
		return Fuller
	case own.Gaps != none && own.Gaps != earlier.Gaps, earlier.Aside != none && earlier.Aside != own.Aside:
		return Unproved
	}
	return Covered
}

// BackupFile is a backup or an export that this store has written. It is known by its size and date,
// since a hash of an export would confirm a guess of its passwords.
type BackupFile struct {
	Path     string `cbor:"1,keyasint"`
	Size     int64  `cbor:"2,keyasint"`
	Modified int64  `cbor:"3,keyasint"` // in nanoseconds
	Backup   bool   `cbor:"4,keyasint,omitempty"`
	Label    Label  `cbor:"5,keyasint,omitzero"` // of an export
}

var filesKey = []byte("written files")

// maxFiles is how many are remembered. One that is forgotten is kept when it would be replaced.
const maxFiles = 256

// Files returns those, oldest first.
func (au *Auditor) Files() (files []BackupFile) {
	if data := au.tx.Optional(filesKey); data != nil && format.DecodeStored(data, &files) != nil {
		return nil
	}
	return files
}

// NoteFile adds one, in place of any other with its path.
func (au *Auditor) NoteFile(f BackupFile) {
	files := append(slices.DeleteFunc(au.Files(), func(o BackupFile) bool { return o.Path == f.Path }), f)
	au.tx.Put(kv.Meta, filesKey, format.Encode(files[max(len(files)-maxFiles, 0):]))
}
