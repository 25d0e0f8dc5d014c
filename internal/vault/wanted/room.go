package wanted

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// Attachments take only the room that the disk offers them. Snapshots need none of it, since
// records wait for them.

func (st *Chunks) roomLeft() int64 {
	if st.local.Room == nil {
		return math.MaxInt64
	}
	if st.room == nil {
		st.room = new(st.local.Room())
	}
	return *st.room
}

// ChunksThatFit assumes the worst, since a chunk's size is not known before it comes.
func (st *Chunks) ChunksThatFit() int64 { return st.roomLeft() / format.MaxChunk }

// InSnapshot reports whether a chunk needs no room, since it is no attachment's.
func (st *Chunks) InSnapshot(h format.Hash) bool {
	return slices.Contains(st.checkpoints.Holes().Wanted, h) || slices.Contains(st.awaitedEditions, h) || st.seals.UrgentInSeal(h) ||
		slices.ContainsFunc(st.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return slices.Contains(k.EssentialChunks(), h) })
}

// missingInSnapshots is InSnapshot for all missing chunks at once.
func (st *Chunks) missingInSnapshots() []format.Hash {
	urgent := map[format.Hash]bool{}
	add := func(chunks []format.Hash) {
		for _, h := range chunks {
			urgent[h] = true
		}
	}
	add(st.checkpoints.Holes().Wanted)
	add(st.awaitedEditions)
	for _, k := range st.checkpoints.All() {
		add(k.EssentialChunks())
	}
	return slices.DeleteFunc(slices.Clone(st.chunks.Missing()), func(h format.Hash) bool { return !urgent[h] && !st.seals.UrgentInSeal(h) })
}

// MissingChunks lists the chunks that this device lacks and has room for, in the order to ask for them.
// It leaves out no attachment while any would fit, since those that it kept might be the lost ones.
func (st *Chunks) MissingChunks() []format.Hash {
	if len(st.chunks.Missing()) == 0 || st.ChunksThatFit() > 0 {
		return st.chunks.Missing()
	}
	return st.missingInSnapshots()
}

// ThatFit returns those of some offered chunks and packs for which there is room.
func (st *Chunks) ThatFit(items []format.Item) []format.Item {
	if len(items) == 0 {
		return nil
	}
	left := st.roomLeft()
	return slices.DeleteFunc(items, func(item format.Item) bool {
		if left < format.MaxChunk {
			// With no room at all, a pack is needed only for a snapshot's pieces.
			return !st.InSnapshot(item.ID) && (item.Kind != format.PackItem || st.ChunksThatFit() > 0)
		}
		left -= int64(item.Size)
		return false
	})
}

// WaitsForRoom reports whether part of an attachment is missing, and no more of any will fit.
func (st *Chunks) WaitsForRoom() bool { return len(st.MissingChunks()) < len(st.chunks.Missing()) }

// TakeRoom reports whether a chunk that has come may be stored, and if so counts it.
func (st *Chunks) TakeRoom(h format.Hash, size int) bool {
	left := st.roomLeft() - int64(size)
	if left < 0 && !st.InSnapshot(h) {
		return false
	}
	st.room = new(max(left, 0))
	return true
}

// ForgetRoom has the next transaction measure it again.
func (st *Chunks) ForgetRoom() { st.room = nil }
