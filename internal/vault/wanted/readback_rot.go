package wanted

import (
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/txn"
)

// The ChunkSet asks for a rotted chunk again. If it is part of a snapshot, the records fail to be read meanwhile,
// unless all that the snapshot sums up is still here (doesWithout).
//
// There are two ways to read a chunk. ChunkIfSound is for work that can do without it. ReadChunk fails the step, so that
// nothing rests on a wrong answer, and the driver then calls FindRot. A failed step takes the device offline, so work
// that uses ReadChunk must be put off while the rot is known, or the chunk could never be fetched.

// ChunkIfSound returns a chunk, or nil if it is not held. If it has rotted, that is noted.
func (rd *Readback) ChunkIfSound(h format.Hash) []byte {
	if rd.chunks.Size(h) == 0 {
		return nil
	}
	data, err := rd.chunks.Read(h)
	if errors.Is(err, local.ErrRotted) {
		_ = rd.checkChunks([]format.Hash{h})
	} else {
		rd.tx.Fail(err)
	}
	return data
}

// FindRot reads every chunk, and fails with kv.ErrDamaged if any has rotted.
func (rd *Readback) FindRot() error { return rd.checkChunks(rd.Stored()) }

// Stored lists the chunks that are taken for sound, in order of hash.
func (rd *Readback) Stored() []format.Hash {
	return slices.DeleteFunc(slices.SortedFunc(rd.chunks.Known(), format.Hash.Compare), rd.isGone)
}

func (rd *Readback) isGone(h format.Hash) bool { return rd.chunks.Size(h) == 0 }

// Check notes which of some chunks have rotted, if they are still stored.
func (rd *Readback) Check(among []format.Hash) {
	if err := rd.checkChunks(slices.DeleteFunc(slices.Clone(among), rd.isGone)); !errors.Is(err, local.ErrRotted) {
		rd.tx.Fail(err)
	}
}

// checkChunks notes which of some stored chunks have rotted, and fails if any chunk is known to have.
func (rd *Readback) checkChunks(among []format.Hash) error {
	known := len(rd.chunks.Rotted())
	err := rd.checkpoints.NoteRotted(among)
	if len(rd.chunks.Rotted()) > known {
		rd.state.RotFound = rd.local.Wall
		rd.chunks.SaveRotted()
		rd.wanted.TakeStock()
		rd.tx.Mark(txn.Upkeep | txn.Records)
		rd.advanced()
	}
	if err == nil && rd.chunks.HasRot() {
		return local.ErrRotted
	}
	return err
}

// RemakeSpines packs the rotted blocks of spines anew from the links of others, or from the history. A peer that has
// gone on to a later checkpoint has erased the block, but has all its links in a longer one.
func (rd *Readback) RemakeSpines() {
	if !rd.checkpoints.SpineHasRot() {
		return
	}
	for _, k := range rd.checkpoints.All() {
		for _, b := range k.Spine {
			if rd.chunks.IsRotted(b.Chunk) {
				rd.remakeBlock(b)
			}
		}
	}
	for _, k := range rd.checkpoints.All() {
		if k.Spine != nil && rd.chunks.AnyRotted(k.SpineChunks()) && !rd.checkpoints.RotOf(rd.checkpoints.Bases(), (*checkpoint.Checkpoint).SpineChunks) {
			rd.local.Graph.Spine(k.Parents, rd.local.SpineSpan, func(b history.Block, data []byte) {
				if rd.chunks.IsRotted(b.Chunk) {
					rd.checkpoints.StoreChunk(b.Chunk, data)
					rd.advanced()
				}
			})
		}
	}
}

func (rd *Readback) remakeBlock(b history.Block) {
	outside := func(l format.Link) bool { return l.Author != b.Author || l.Seq < b.First || l.Seq > b.Last }
	for _, k := range rd.checkpoints.All() {
		for _, h := range k.SpineChunks() {
			links, _ := format.UnpackLinks(rd.ChunkIfSound(h))
			if links = slices.DeleteFunc(links, outside); len(links) == 0 {
				continue
			}
			if data := format.PackLinks(links); sha256.Sum256(data) == b.Chunk {
				rd.checkpoints.StoreChunk(b.Chunk, data)
				rd.advanced()
				return
			}
		}
	}
}
