package replica

import (
	"math/big"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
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
	return len(r.chunks.Missing()) > 0 && !r.IsRestored() && !slices.ContainsFunc(r.chunks.Incomplete(), r.awaited)
}

// editedLast reports whether the newest revision is this device's edit. A command that ends a wait may be the only time
// that the device is unlocked, so it cannot wait to be in touch.
func (r *Replica) editedLast() bool {
	log := r.local.Graph.Log()
	return len(log) > 0 && log[len(log)-1].Local && log[len(log)-1].Kind == format.Edit
}

// LacksOnlyLostAttachments reports whether every missing chunk is part of an attachment that no device is known to hold.
func (r *Replica) LacksOnlyLostAttachments() bool {
	return r.missingHaveNoHolder() && r.holes.wanted == nil && !slices.ContainsFunc(r.chunks.Missing(), r.inSnapshot)
}

// heldByPeers returns the missing attachments that some peer's latest word shows it to have. Unlike HasChunksFor,
// it makes no guess about a peer that has a gap and whose letter is not at hand.
func (r *Replica) heldByPeers() map[format.Hash]bool {
	held := map[format.Hash]bool{}
	for _, p := range r.peers.All() {
		listsAll := p.Lacks.Whole && p.AsOf == p.Stated.Counter
		note := func(chunks []format.Hash, noGap bool) {
			for _, h := range chunks {
				if r.chunks.Misses(h) && (noGap || listsAll && !p.Lacks.Has(h)) {
					held[h] = true
				}
			}
		}
		for _, n := range r.chunks.Incomplete() {
			if row := p.Stated.Row(n.Author); row == nil || history.TopOf(p.Frontier, n.Author) < n.Seq {
				if p.ID == n.Author && r.awaited(n) {
					note(n.Chunks, true)
				}
			} else if row.Hole < n.Seq {
				note(n.Chunks, !r.behindGap(p, row, n))
			}
		}
		for _, k := range r.checkpoints {
			if slices.Contains(p.Stated.Uses, k.Hash.Short()) {
				note(k.attachments(), !p.HasGap())
			}
		}
	}
	return held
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

// splitAttachments returns those that a checkpoint has devices wait for, and the others.
func (k *checkpoint) splitAttachments() (awaited, unawaited []format.Hash) {
	if len(k.Op.Unawaited) == 0 {
		return k.attachments(), nil
	}
	bits := new(big.Int).SetBytes(k.Op.Unawaited)
	for i, h := range k.attachments() {
		if bits.Bit(i) == 0 {
			awaited = append(awaited, h)
		} else {
			unawaited = append(unawaited, h)
		}
	}
	return awaited, unawaited
}

// awaitsAnyOf reports whether one of some chunks is not stored, and no active checkpoint marks it as unawaited.
func (r *Replica) awaitsAnyOf(chunks []format.Hash) bool {
	if r.chunks.HasAll(chunks) {
		return false
	}
	marked := r.unawaited()
	return slices.ContainsFunc(chunks, func(h format.Hash) bool { return !marked[h] && !r.chunks.Has(h) })
}

// unawaited returns the chunks that an active checkpoint marks.
func (r *Replica) unawaited() map[format.Hash]bool {
	marked := map[format.Hash]bool{}
	for _, k := range r.active {
		_, some := k.splitAttachments()
		for _, h := range some {
			marked[h] = true
		}
	}
	return marked
}

// toLeaveUnawaited returns the chunks that a new checkpoint is to mark. A mark stays until a present value needs its
// chunk, or two devices that lack different ones could answer each other's checkpoints for ever.
func (r *Replica) toLeaveUnawaited(packed records.Packed) map[format.Hash]bool {
	marked, held := r.unawaited(), r.heldByPeers()
	for _, h := range packed.Attachments {
		if !r.chunks.Has(h) && !held[h] {
			marked[h] = true
		}
	}
	for _, h := range packed.Present {
		delete(marked, h)
	}
	return marked
}

// misjudgesWait reports whether a checkpoint would end the wait for a lost attachment, or begin it again for a held
// one that has come to apply.
func (r *Replica) misjudgesWait() bool {
	if !r.missingHaveNoAuthor() {
		return false
	}
	held := r.heldByPeers()
	if len(held) == len(r.chunks.Missing()) {
		return false
	}
	state, err := r.Records()
	if err != nil {
		return false
	}
	// A checkpoint also gives up a seal's pack, and may leave out edits that the records lack. Those need every peer's word.
	set := r.setOf(r.active...)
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
	for _, k := range r.active {
		some, others := k.splitAttachments()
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

// forgottenChunks returns the missing chunks that are asked for and not shown as to come. Either only history under
// the active checkpoints names them, or they are unawaited and no peer is known to have them.
func (r *Replica) forgottenChunks() map[format.Hash]bool {
	forgotten := map[format.Hash]bool{}
	if len(r.chunks.Missing()) == 0 || len(r.active) == 0 {
		return forgotten
	}
	var needed, unawaited []format.Hash
	sort := func(chunks []format.Hash, spare bool) {
		for _, h := range chunks {
			if !spare {
				needed = append(needed, h)
			} else if r.chunks.Misses(h) {
				forgotten[h] = true
			}
		}
	}
	set := r.setOf(r.active...)
	for _, n := range r.chunks.Incomplete() {
		sort(n.Chunks, set.Has(n.Ref))
	}
	for _, k := range r.checkpoints {
		if r.supersededBy(r.active, k) {
			sort(k.attachments(), true)
		} else {
			some, others := k.splitAttachments()
			needed, unawaited = append(needed, some...), append(unawaited, others...)
		}
	}
	if unawaited != nil {
		held := r.heldByPeers()
		for i, h := range unawaited {
			sort(unawaited[i:i+1], !held[h] && !r.chunks.Has(h))
		}
	}
	for _, h := range needed {
		delete(forgotten, h)
	}
	return forgotten
}
