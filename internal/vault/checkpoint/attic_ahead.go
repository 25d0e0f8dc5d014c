package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// ahead has the names of the files that were written ahead of an erasure, by the hashes of the revisions and chunks in them.
type ahead map[format.Hash]string

// StoreAhead stores copies of some revisions and chunks, ahead of their erasure.
func (at *Attic) StoreAhead(e *Erasure, stored []format.Hash) {
	if at.Store(e); at.ahead == nil {
		at.ahead = ahead{}
	}
	for _, h := range stored {
		at.ahead[h] = at.files[len(at.files)-1].Name
	}
}

// FileAhead returns the place in the attic of the file that has a revision or a chunk already, or -1.
func (at *Attic) FileAhead(h format.Hash) int {
	name, ok := at.ahead[h]
	if !ok {
		return -1
	}
	return slices.IndexFunc(at.files, func(e AtticFile) bool { return e.Name == name })
}

// ClaimAhead returns the file that has a revision or a chunk already, or nil. Its time begins now, with the rest of the erasure.
func (at *Attic) ClaimAhead(h format.Hash) *AtticFile {
	i := at.FileAhead(h)
	if i < 0 {
		return nil
	}
	at.files[i].Age, at.files[i].Date = at.age(), 0
	return &at.files[i]
}

func (at *Attic) AddUnlessAhead(e *Erasure, to *Checkpoint, n *history.Node) {
	if file := at.ClaimAhead(n.Hash); file == nil {
		at.AddRevision(e, n)
	} else if n.Kind == format.Edit {
		file.Attachments = append(file.Attachments, at.StoredOutside(to, slices.Clone(n.Chunks))...)
	}
}

// EndAhead follows an erasure.
func (at *Attic) EndAhead() {
	if at.ahead != nil {
		at.Save()
	}
	at.ahead = nil
}
