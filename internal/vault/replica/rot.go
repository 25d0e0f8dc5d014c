package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/content/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Package chunks asks for a rotted chunk again. If it is part of a snapshot, the records fail to be read meanwhile,
// unless all that the snapshot sums up is still here (doesWithout).
//
// There are two ways to read a chunk. chunkIfSound is for work that can do without it. ReadChunk fails the step, so that
// nothing rests on a wrong answer, and the driver then calls FindRot. A failed step takes the device offline, so work
// that uses ReadChunk must be put off while the rot is known, or the chunk could never be fetched.

// chunkIfSound returns a chunk, or nil if it is not held. If it has rotted, that is noted.
func (r *Replica) chunkIfSound(h format.Hash) []byte {
	if r.chunks.Size(h) == 0 {
		return nil
	}
	data, err := r.chunks.Read(h)
	if errors.Is(err, chunks.ErrRotted) {
		_ = r.checkChunks([]format.Hash{h})
	} else {
		r.tx.Fail(err)
	}
	return data
}

// FindRot reads every chunk, and fails with kv.ErrDamaged if any has rotted.
func (r *Replica) FindRot() error {
	var stored []format.Hash
	for h := range r.chunks.Known() {
		if r.chunks.Size(h) > 0 {
			stored = append(stored, h)
		}
	}
	return r.checkChunks(stored)
}

// checkChunks notes which of some stored chunks have rotted, and fails if any chunk is known to have.
func (r *Replica) checkChunks(among []format.Hash) error {
	known := len(r.chunks.Rotted())
	err := r.checkpoints.NoteRotted(among)
	if len(r.chunks.Rotted()) > known {
		r.chunks.SaveRotted()
		r.stock.TakeStock()
		r.tx.Mark(txn.Upkeep | txn.Records)
		r.advanced()
	}
	if err == nil && r.chunks.HasRot() {
		return chunks.ErrRotted
	}
	return err
}

// remakeSpines packs the rotted blocks of spines anew from the links of others, or from the history. A peer that has
// gone on to a later checkpoint has erased the block, but has all its links in a longer one.
func (r *Replica) remakeSpines() {
	if !r.checkpoints.SpineHasRot() {
		return
	}
	for _, k := range r.checkpoints.All() {
		for _, b := range k.Spine {
			if r.chunks.IsRotted(b.Chunk) {
				r.remakeBlock(b)
			}
		}
	}
	for _, k := range r.checkpoints.All() {
		if k.Spine != nil && r.chunks.AnyRotted(k.SpineChunks()) && !r.checkpoints.RotOf(r.checkpoints.Bases(), (*checkpoint.Checkpoint).SpineChunks) {
			r.local.Graph.Spine(k.Parents, r.local.SpineSpan, func(b history.Block, data []byte) {
				if r.chunks.IsRotted(b.Chunk) {
					r.checkpoints.StoreChunk(b.Chunk, data)
					r.advanced()
				}
			})
		}
	}
}

func (r *Replica) remakeBlock(b history.Block) {
	outside := func(l format.Link) bool { return l.Author != b.Author || l.Seq < b.First || l.Seq > b.Last }
	for _, k := range r.checkpoints.All() {
		for _, h := range k.SpineChunks() {
			links, _ := format.UnpackLinks(r.chunkIfSound(h))
			if links = slices.DeleteFunc(links, outside); len(links) == 0 {
				continue
			}
			if data := format.PackLinks(links); sha256.Sum256(data) == b.Chunk {
				r.checkpoints.StoreChunk(b.Chunk, data)
				r.advanced()
				return
			}
		}
	}
}
