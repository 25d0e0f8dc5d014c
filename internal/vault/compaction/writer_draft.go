package compaction

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Draft is a snapshot on its way from some records to chunks.
type Draft struct {
	of      *records.State
	Packing *records.Packing
	Sealer  *content.Sealer
}

// beginDraft returns a draft that will reuse the chunks of the snapshots in use, which peers have already.
func (sw *Writer) beginDraft(turn txn.Turn, state *records.State) (d *Draft) {
	var portions [][]format.Hash
	turn(func() {
		d = &Draft{state, state.BeginPacking(), content.NewSealer(sw.local.Vault, sw.keys.Keyring, sw.replica.WritingKey(), sw.rand)}
		for _, k := range sw.checkpoints.Active() {
			portions = append(portions, txn.Portions(k.SnapshotChunks(), sw.chunks.Size)...)
		}
	})
	for _, ids := range portions {
		var chunks [][]byte
		turn(func() {
			for _, id := range ids {
				chunks = append(chunks, sw.local.ReadChunk(id))
			}
		})
		for i, data := range chunks {
			d.Sealer.Reuse(ids[i], data)
		}
	}
	return d
}
