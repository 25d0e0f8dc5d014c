package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A chunk that has rotted is asked for again. Its bytes stay until a sound copy replaces them, since they may be the last
// and the fault may pass. Part of an attachment counts as missing meanwhile. Part of a snapshot does not, or the records
// would go on without it: they fail to be read instead, unless all that it sums up is still here (doesWithout).
//
// There are two ways to read a chunk. chunkIfSound is for work that can do without it. readChunk fails the step, so that
// nothing rests on a wrong answer, and the driver then calls FindRot. A failed step takes the device offline, so work
// that uses readChunk must be put off while the rot is known, or the chunk could never be fetched.

// rot says what a rotted chunk is part of.
type rot uint8

const (
	sound rot = iota
	inAttachment
	inRecords
)

// rottedKey holds the chunks that were found rotted. Each start reads them again, so the list may be out of date.
var rottedKey = []byte("rotted chunks")

var errRotted = fmt.Errorf("%w: a chunk has rotted, and a sync fetches it again if another device has it", kv.ErrDamaged)

// soundChunk reads a stored chunk, and checks it against its name.
func (r *Replica) soundChunk(h format.Hash) ([]byte, error) {
	data, err := r.tx.Copy(kv.Chunks, h[:])
	if errors.Is(err, kv.ErrDamaged) || err == nil && sha256.Sum256(data) != h {
		data, err = nil, errRotted
	}
	return r.withSpare(h, data, err)
}

// chunkIfSound returns a chunk, or nil if it is not held. If it has rotted, that is noted.
func (r *Replica) chunkIfSound(h format.Hash) []byte {
	if r.chunks[h] == 0 {
		return nil
	}
	data, err := r.soundChunk(h)
	if errors.Is(err, errRotted) {
		_ = r.checkChunks([]format.Hash{h})
	} else {
		r.tx.Fail(err)
	}
	return data
}

// FindRot reads every chunk, and fails with kv.ErrDamaged if any has rotted.
func (r *Replica) FindRot() error {
	var stored []format.Hash
	for h, size := range r.chunks {
		if size > 0 {
			stored = append(stored, h)
		}
	}
	return r.checkChunks(stored)
}

// checkChunks notes which of some stored chunks have rotted, and fails if any chunk is known to have.
func (r *Replica) checkChunks(chunks []format.Hash) error {
	known := len(r.rotted)
	err := r.noteRotted(chunks)
	if len(r.rotted) > known {
		r.tx.Put(kv.Meta, rottedKey, format.Encode(r.rottedChunks()))
		r.takeStock()
		r.tx.Mark(txn.Upkeep | txn.Records)
		r.advanced()
	}
	if err == nil && len(r.rotted) > 0 {
		return errRotted
	}
	return err
}

func (r *Replica) noteRotted(among []format.Hash) error {
	for _, h := range among {
		if _, err := r.soundChunk(h); !errors.Is(err, errRotted) {
			if err != nil {
				return err
			}
			continue
		}
		if r.rotted == nil {
			r.rotted = map[format.Hash]rot{}
		}
		delete(r.chunks, h)
		r.rotNews = true
		if r.rotted[h] = inAttachment; r.isEssential(h) {
			r.rotted[h] = inRecords
			r.tx.Mark(txn.Checkpoints)
			r.rereadFrontiers()
		}
	}
	return nil
}

// isEssential reports whether the records are made from a chunk.
func (r *Replica) isEssential(h format.Hash) bool {
	inSeal := func(n *history.Node) bool { return slices.Contains(r.chunksOfSeal(n).essential, h) }
	return slices.ContainsFunc(sealsAmong(r.graph.Log()), inSeal) ||
		slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool { return slices.Contains(k.essentialChunks(), h) })
}

// HasRot reports whether any chunk is known to have rotted.
func (r *Replica) HasRot() bool { return len(r.rotted) > 0 }

// RotIn fails with kv.ErrDamaged if one of some chunks is known to have rotted.
func (r *Replica) RotIn(chunks ...format.Hash) error {
	if r.anyRotted(chunks) {
		return errRotted
	}
	return nil
}

func (r *Replica) anyRotted(chunks []format.Hash) bool {
	return len(r.rotted) > 0 && slices.ContainsFunc(chunks, func(h format.Hash) bool { return r.rotted[h] != sound })
}

func (r *Replica) canRead(chunks []format.Hash) bool {
	return r.hasChunks(chunks) && !r.anyRotted(chunks)
}

// rotOf reports whether some part of one of some checkpoints is known to have rotted.
func (r *Replica) rotOf(checkpoints []*checkpoint, part func(*checkpoint) []format.Hash) bool {
	return len(r.rotted) > 0 && slices.ContainsFunc(checkpoints, func(k *checkpoint) bool { return r.anyRotted(part(k)) })
}

// startsFromRot reports whether the records that start from some checkpoints need a rotted chunk, of theirs or of a seal's.
func (r *Replica) startsFromRot(checkpoints []*checkpoint) bool {
	inSeal := func(n *history.Node) bool { return r.anyRotted(r.chunksOfSeal(n).essential) }
	return len(r.rotted) > 0 &&
		(r.rotOf(checkpoints, (*checkpoint).snapshotChunks) || slices.ContainsFunc(sealsAmong(r.outside(checkpoints)), inSeal))
}

// doesWithout reports whether a checkpoint's snapshot has rotted, and the records can be merged as before it came.
// It is then unusable, like one that has not arrived. No peer may have a copy, so its author writes another.
func (r *Replica) doesWithout(k *checkpoint) bool {
	if k.Base || k.Op.Without != nil || k.MadeUp || !r.anyRotted(k.snapshotChunks()) || len(sealsAmong(r.incomplete)) > 0 {
		return false
	}
	applies := r.applier()
	needsIt := func(other *checkpoint) bool {
		replaced := slices.Contains(k.Op.After, other.Hash) && other.Verdict != refuted
		return replaced || other.Base && !r.mayUse(other, applies)
	}
	return !slices.ContainsFunc(r.checkpoints, needsIt)
}

// recordsHaveRot reports whether any snapshot or seal that may be read has rotted, even one that has been superseded.
func (r *Replica) recordsHaveRot() bool {
	mayBeRead := func(k *checkpoint) bool { return r.anyRotted(k.snapshotChunks()) && !r.doesWithout(k) }
	return r.startsFromRot(nil) || slices.ContainsFunc(r.checkpoints, mayBeRead)
}

func (r *Replica) spineHasRot() bool { return r.rotOf(r.checkpoints, (*checkpoint).spineChunks) }

// RestsOnRot reports whether the records or the history need a rotted chunk. Upkeep and WriteCheckpoint must then wait.
func (r *Replica) RestsOnRot() bool { return r.spineHasRot() || r.startsFromRot(r.active) }

// TakeRotNews reports whether there is rot that peers have not been told of since the start.
func (r *Replica) TakeRotNews() (news bool) {
	news, r.rotNews = r.rotNews && len(r.rotted) > 0, false
	return news
}

// RottedInAttic lists the rotted chunks that only purged records need.
func (r *Replica) RottedInAttic() []format.Hash {
	if len(r.rotted) == 0 {
		return nil
	}
	return r.unused(maps.Keys(r.rotted))
}

// repaired takes up what a rotted chunk had put off, now that a sound copy has come.
func (r *Replica) repaired(h format.Hash, data []byte) {
	if r.spares.stored[h] {
		r.spares.owe(h, data) // That has rotted too, or the chunk would not have been asked for.
	}
	essential := r.rotted[h] == inRecords
	if delete(r.rotted, h); essential {
		r.tx.Mark(txn.Checkpoints | txn.Upkeep)
		r.rereadFrontiers()
	}
}

// remakeSpines packs the rotted blocks of spines anew from the links of others, or from the history. A peer that has
// gone on to a later checkpoint has erased the block, but has all its links in a longer one.
func (r *Replica) remakeSpines() {
	if !r.spineHasRot() {
		return
	}
	for _, k := range r.checkpoints {
		for _, b := range k.Spine {
			if r.rotted[b.Chunk] != sound {
				r.remakeBlock(b)
			}
		}
	}
	for _, k := range r.checkpoints {
		if k.Spine != nil && r.anyRotted(k.spineChunks()) && !r.rotOf(r.bases(), (*checkpoint).spineChunks) {
			r.graph.Spine(k.Parents, r.cfg.SpineSpan, func(b history.Block, data []byte) {
				if r.rotted[b.Chunk] != sound {
					r.storeChunk(b.Chunk, data)
					r.advanced()
				}
			})
		}
	}
}

func (r *Replica) remakeBlock(b history.Block) {
	outside := func(l format.Link) bool { return l.Author != b.Author || l.Seq < b.First || l.Seq > b.Last }
	for _, k := range r.checkpoints {
		for _, h := range k.spineChunks() {
			links, _ := format.UnpackLinks(r.chunkIfSound(h))
			if links = slices.DeleteFunc(links, outside); len(links) == 0 {
				continue
			}
			if data := format.PackLinks(links); sha256.Sum256(data) == b.Chunk {
				r.storeChunk(b.Chunk, data)
				r.advanced()
				return
			}
		}
	}
}

func (r *Replica) rottedChunks() []format.Hash {
	return slices.SortedFunc(maps.Keys(r.rotted), format.Hash.Compare)
}

// readAtStart lists the chunks that a start may read. They are checked first, since rot that failed every start could never be noted.
func (r *Replica) readAtStart() (chunks []format.Hash) {
	tracesLineage := r.beganOld() && slices.ContainsFunc(r.roster.Members, func(m *membership.Member) bool { return !m.Paired() })
	for _, k := range r.checkpoints {
		chunks = slices.Concat(chunks, k.indexChunks(), k.summaryChunks())
	}
	if tracesLineage {
		for _, n := range sealsAmong(r.graph.Log()) {
			chunks = append(chunks, r.chunksOfSeal(n).pack...)
		}
	}
	return chunks
}

func (r *Replica) loadRotted() error {
	var listed []format.Hash
	if data := r.tx.Optional(rottedKey); data != nil && format.DecodeStored(data, &listed) != nil {
		return kv.ErrDamaged
	}
	listed = append(listed, r.readAtStart()...)
	return r.noteRotted(slices.DeleteFunc(listed, func(h format.Hash) bool { return !r.hasChunk(h) }))
}
