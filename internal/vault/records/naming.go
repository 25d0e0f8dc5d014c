package records

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Naming drafts bodies that change nothing, and name the chunks of attachments that earlier changes have. Devices
// then keep and fetch those like any edit's.
func Naming(chunks []format.Hash) (draft Draft) {
	var p packer
	p.begin(bodyReissued, nil)
	for some := range slices.Chunk(chunks, format.MaxChunksPerEdit) {
		draft.Bodies = append(draft.Bodies, Body{Data: slices.Clone(p.start[:]), Chunks: some})
	}
	return draft
}
