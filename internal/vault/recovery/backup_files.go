package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// BackupFile is a backup or an export that this store has written. It is known by its size and date,
// since a hash of an export would confirm a guess of its passwords.
type BackupFile struct {
	Path     string    `cbor:"1,keyasint"`
	Size     int64     `cbor:"2,keyasint"`
	Modified int64     `cbor:"3,keyasint"` // in nanoseconds
	Backup   bool      `cbor:"4,keyasint,omitempty"`
	Label    Inventory `cbor:"5,keyasint,omitzero"` // of an export
	// Kept marks an export that was found in the way and kept. Nothing shows what it holds.
	Kept bool `cbor:"6,keyasint,omitempty"`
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
