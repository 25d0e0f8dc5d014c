package replica

import (
	"math/big"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/seals"
)

// An attachment is lost if its edit left a device and its chunks did not, before that device was restored or removed.
// No device can know that, since any word of a peer's is old when it is used. So a checkpoint keeps the value and names
// its chunks, and devices go on asking for them. Unless it is a present value that applies, the checkpoint marks them as
// unawaited, which only stops them being shown as still to come.

// outlook is what is known of the missing chunks. A checkpoint may be waiting for either part to change.
type outlook struct{ noHolder, lost bool }

func (r *Replica) outlook() outlook {
	noHolder := r.missingHaveNoHolder()
	return outlook{noHolder, noHolder && slices.ContainsFunc(r.chunks.Missing(), r.peers.AllLack)}
}

// missingHaveNoHolder reports whether chunks are missing that neither their author nor any peer is known to have.
func (r *Replica) missingHaveNoHolder() bool {
	return r.missingHaveNoAuthor() && r.informed() && !r.peers.Any(r.HasChunksFor)
}

// missingHaveNoAuthor reports whether chunks are missing, and none can be expected from the author of its edit.
func (r *Replica) missingHaveNoAuthor() bool {
	return len(r.chunks.Missing()) > 0 && !r.IsRestored() && !slices.ContainsFunc(r.chunks.Incomplete(), r.checkpoints.Awaited)
}

// editedLast reports whether the newest revision is this device's edit. A command that ends a wait may be the only time
// that the device is unlocked, so it cannot wait to be in touch.
func (r *Replica) editedLast() bool {
	log := r.local.Graph.Log()
	return len(log) > 0 && log[len(log)-1].Local && log[len(log)-1].Kind == format.Edit
}

// LacksOnlyLostAttachments reports whether every missing chunk is part of an attachment that no device is known to hold.
func (r *Replica) LacksOnlyLostAttachments() bool {
	return r.missingHaveNoHolder() && r.checkpoints.Holes().Wanted == nil && !slices.ContainsFunc(r.chunks.Missing(), r.inSnapshot)
}

// bitsOf encodes which of a checkpoint's attachments are marked.
func bitsOf(attachments []format.Hash, marked map[format.Hash]bool) []byte {
	bits := new(big.Int)
	for i, h := range slices.Backward(attachments) {
		if marked[h] {
			bits.SetBit(bits, i, 1)
		}
	}
	return bits.Bytes()
}

// misjudgesWait reports whether a checkpoint would end the wait for a lost attachment, or begin it again for a held
// one that has come to apply.
func (r *Replica) misjudgesWait() bool {
	if !r.missingHaveNoAuthor() {
		return false
	}
	held := r.checkpoints.HeldByPeers()
	if len(held) == len(r.chunks.Missing()) {
		return false
	}
	state, err := r.Records()
	if err != nil {
		return false
	}
	// A checkpoint also gives up a seal's pack, and may leave out edits that the records lack. Those need every peer's word.
	set := r.checkpoints.SetOf(r.checkpoints.Active()...)
	lacksPack := func(n *history.Node) bool { return !set.Has(n.Ref) && !r.chunks.HasAll(r.seals.ChunksOf(n).Essential) }
	parts, _ := r.unfinished()
	if (parts != nil || r.unreadable > 0 || slices.ContainsFunc(seals.Among(r.chunks.Incomplete()), lacksPack)) && !r.outlook().lost {
		return false
	}
	var awaited, unawaited []format.Hash
	for _, n := range r.chunks.Incomplete() {
		switch {
		case set.Has(n.Ref):
		case n.Kind == format.Edit, n.Kind == format.Seal && !r.peers.AwaitsSeal(n):
			awaited = append(awaited, n.Chunks...)
		case n.Kind == format.Seal:
			awaited = append(awaited, r.seals.ChunksOf(n).Attachments...)
		}
	}
	for _, k := range r.checkpoints.Active() {
		some, others := k.SplitAttachments()
		awaited, unawaited = append(awaited, some...), append(unawaited, others...)
	}
	counted := map[format.Hash]bool{}
	for _, h := range awaited {
		counted[h] = true
	}
	present := state.PresentAttachments()
	misjudged := func(h format.Hash) bool {
		_, needed := slices.BinarySearchFunc(present, h, format.Hash.Compare)
		return r.chunks.Misses(h) && !r.chunks.Has(h) && !held[h] && needed != counted[h]
	}
	return slices.ContainsFunc(awaited, misjudged) || slices.ContainsFunc(unawaited, misjudged)
}
