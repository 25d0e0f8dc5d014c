package replica

import (
	"math"
	"slices"

	"keystead.example/keystead/internal/format"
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
	return slices.Contains(r.holes.wanted, h) || slices.Contains(r.awaitedEditions, h) || r.urgentInSeal(h) ||
		slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool { return slices.Contains(k.essentialChunks(), h) })
}

func (r *Replica) missingThatFit() []format.Hash {
	if len(r.missing) == 0 || int64(len(r.missing)) <= r.chunksThatFit() {
		return r.missing
	}
	var wanted []format.Hash
	fit := r.chunksThatFit()
	for _, h := range r.missing {
		if r.inSnapshot(h) {
			wanted = append(wanted, h)
		} else if fit > 0 {
			wanted, fit = append(wanted, h), fit-1
		}
	}
	return wanted
}

// moreWanted ends a list of wanted chunks that leaves some out for lack of room. No chunk has this hash.
var moreWanted format.Hash

// wantList is what a letter asks for.
func (r *Replica) wantList() []format.Hash {
	wanted := r.MissingChunks()
	if len(wanted) < len(r.missing) {
		wanted = append(wanted, moreWanted)
	}
	return wanted[:min(len(wanted), format.MaxWant)]
}

// listsAll reports whether the sender of a letter lacks no chunks but those that it asks for.
func listsAll(wanted []format.Hash) bool {
	return len(wanted) < format.MaxWant && !slices.Contains(wanted, moreWanted)
}

// WaitsForRoom reports whether part of an attachment is missing, and no more of any will fit.
func (r *Replica) WaitsForRoom() bool {
	return slices.ContainsFunc(r.missing, func(h format.Hash) bool { return !r.inSnapshot(h) }) && r.chunksThatFit() == 0
}

// takeRoom reports whether a chunk that has come may be stored, and if so counts it.
func (r *Replica) takeRoom(h format.Hash, size int) bool {
	left := r.roomLeft() - int64(size)
	if left < 0 && !r.inSnapshot(h) {
		return false
	}
	r.room = new(max(left, 0))
	return true
}
