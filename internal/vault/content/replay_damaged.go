package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// soundPieces joins those pieces of a snapshot that some chunks still have whole. Other chunks are passed over.
func (rd *Replayer) soundPieces(chunks []format.Hash) []byte {
	return JoinSound(chunks, func(h format.Hash) []byte {
		sealed, _ := rd.chunks.Read(h) // It then does not open.
		part, _ := rd.keys.Open(rd.SnapshotContext(), sealed)
		return part
	})
}

// JoinSound is soundPieces for any store. open returns a chunk's plaintext, or nil.
func JoinSound(chunks []format.Hash, open func(format.Hash) []byte) (snapshot []byte) {
	var piece []byte
	for _, h := range chunks {
		part := open(h)
		piece = append(piece, part...)
		if _, err := (records.Base{Snapshot: piece}).Changes(); err == nil {
			snapshot, piece = append(snapshot, piece...), nil
		} else if len(part) < format.ChunkSize { // Otherwise it goes on in the next.
			piece = nil
		}
	}
	return snapshot
}

// ReplaySound is Replay for a damaged store. It takes what is sound of the checkpoints and of some stranded snapshots,
// and no seal. The result may lack any record, so nothing that is signed for the whole vault may rest on it.
func (rd *Replayer) ReplaySound(checkpoints []*checkpoint.Checkpoint, nodes []*history.Node, snapshots [][]format.Hash, more []records.Batch) (*records.State, error) {
	in := rd.ReadAtOnce(rd.checkpoints.Applier())
	from, err := in.Inputs(nil, nodes)
	if err != nil {
		return nil, err
	}
	var bases []records.Base
	for _, k := range checkpoints {
		saw := in.Asking(func() func(format.Ref) bool { return rd.checkpoints.SetOf(k).Has })
		if rd.chunks.AnyRotted(k.Pieces()) {
			saw = SawNothing // What it lacks must not pass for purged.
		}
		bases = append(bases, records.Base{Snapshot: rd.soundPieces(k.Pieces()), Saw: saw, Lifted: in.Asking(in.applier)})
	}
	for _, chunks := range snapshots {
		bases = append(bases, records.Base{Snapshot: rd.soundPieces(chunks), Saw: SawNothing})
	}
	return records.Load(slices.DeleteFunc(bases, func(b records.Base) bool { return b.Snapshot == nil }), slices.Concat(from.Batches, more))
}

// SawNothing is for a snapshot that may lack any value.
func SawNothing(records.Origin) bool { return false }
