package replica

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// Attachments take only the room that the disk offers them. Snapshots need none of it, since
// records wait for them.

func (r *Replica) roomLeft() int64 {
	if r.cfg.Room == nil {
		return math.MaxInt64
	}
	if r.room == nil {
		r.room = new(r.cfg.Room())
	}
	return *r.room
}

// chunksThatFit assumes the worst, since a chunk's size is not known before it comes.
func (r *Replica) chunksThatFit() int64 { return r.roomLeft() / format.MaxChunk }

func (r *Replica) inSnapshot(h format.Hash) bool {
	return slices.Contains(r.checkpoints.Holes().Wanted, h) || slices.Contains(r.awaitedEditions, h) || r.seals.UrgentInSeal(h) ||
		slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return slices.Contains(k.EssentialChunks(), h) })
}

// missingInSnapshots is inSnapshot for all missing chunks at once.
func (r *Replica) missingInSnapshots() []format.Hash {
	urgent := map[format.Hash]bool{}
	add := func(chunks []format.Hash) {
		for _, h := range chunks {
			urgent[h] = true
		}
	}
	add(r.checkpoints.Holes().Wanted)
	add(r.awaitedEditions)
	for _, k := range r.checkpoints.All() {
		add(k.EssentialChunks())
	}
	return slices.DeleteFunc(slices.Clone(r.chunks.Missing()), func(h format.Hash) bool { return !urgent[h] && !r.seals.UrgentInSeal(h) })
}

// missingThatFit leaves out no attachment while any would fit, since those that it kept might be the lost ones.
func (r *Replica) missingThatFit() []format.Hash {
	if len(r.chunks.Missing()) == 0 || r.chunksThatFit() > 0 {
		return r.chunks.Missing()
	}
	return r.missingInSnapshots()
}

// ThatFit returns those of some offered chunks and packs for which there is room.
func (r *Replica) ThatFit(items []format.Item) []format.Item {
	if len(items) == 0 {
		return nil
	}
	left := r.roomLeft()
	return slices.DeleteFunc(items, func(item format.Item) bool {
		if left < format.MaxChunk {
			// With no room at all, a pack is needed only for a snapshot's pieces.
			return !r.inSnapshot(item.ID) && (item.Kind != format.PackItem || r.chunksThatFit() > 0)
		}
		left -= int64(item.Size)
		return false
	})
}

// WaitsForRoom reports whether part of an attachment is missing, and no more of any will fit.
func (r *Replica) WaitsForRoom() bool { return len(r.missingThatFit()) < len(r.chunks.Missing()) }

// takeRoom reports whether a chunk that has come may be stored, and if so counts it.
func (r *Replica) takeRoom(h format.Hash, size int) bool {
	left := r.roomLeft() - int64(size)
	if left < 0 && !r.inSnapshot(h) {
		return false
	}
	r.room = new(max(left, 0))
	return true
}
