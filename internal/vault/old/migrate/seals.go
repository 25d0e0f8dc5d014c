package migrate

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/old/legacy"
)

// SealLoose signs what is loose, if anything is, and returns the last seal.
func (mg *Migrator) SealLoose() (last *format.Ref) {
	loose := mg.loose
	mg.loose = legacy.Seal{}
	var chunks []format.Hash
	for _, data := range loose.Pack() {
		chunks = append(chunks, mg.wanted.PutChunk(data))
	}
	op := &format.Op{Packed: len(chunks), Snapshot: len(loose.Snapshots())}
	chunks = slices.Concat(chunks, loose.Snapshots(), loose.Attachments())
	// Attachments that do not fit go into seals of their own.
	for some := range slices.Chunk(chunks, format.MaxChunksPerCheckpoint) {
		rev, err := mg.replica.Sign(format.Header{Kind: format.Seal, Chunks: some, Op: op})
		if mg.tx.Fail(err); err != nil {
			return nil
		}
		last, op = new(rev.Ref()), new(format.Op)
	}
	for _, h := range chunks {
		mg.chunks.Unstage(h)
	}
	return last
}

// Unsealed returns what has been read of version 1, and is in no seal yet.
func (mg *Migrator) Unsealed() *legacy.Seal { return &mg.loose }
