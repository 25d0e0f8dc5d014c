package transfer

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// emitEchoes notes that a file has some of a record's own values. Each is written as a kept copy, which stands for the
// owner's write. As an edit it would outlive whatever another device does to that meanwhile.
func emitEchoes(e *edit.Editor, r *records.Merged, echoes []codec.Cell) {
	for _, c := range echoes {
		present := r.Heads(nil).Of(c.Key)
		h := edit.Repeating(present[0].Of, e.Header(r.ID(), 1), codec.ChangeImported|codec.ChangeKept)
		e.Emit(h, []edit.Staged{e.Keep(present)}, nil)
	}
}
