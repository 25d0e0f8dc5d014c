package checkpoint

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

const (
	// IndexLabel and then the number of chunks make up that ID.
	IndexLabel = "chunk index 1:"
	// MaxIndexChunks has room for more than each of the most devices may add.
	MaxIndexChunks = 64
	PerIndexChunk  = format.ChunkSize / len(format.Hash{})
)

// indexSize returns the number of chunks that an ID announces, or 0 if it may be a key's.
func indexSize(id format.KeyID) int {
	count, ok := bytes.CutPrefix(id[:], []byte(IndexLabel))
	if !ok || binary.BigEndian.Uint16(count) > MaxIndexChunks {
		return 0
	}
	return int(binary.BigEndian.Uint16(count))
}

func (k *Checkpoint) IndexChunks() []format.Hash {
	for _, id := range k.Op.Keys {
		if size := indexSize(id); size > 0 {
			return k.Chunks[:min(size, k.Op.Snapshot-k.Op.Summary)]
		}
	}
	return nil
}

// ContentKeys returns the keys that open the snapshot.
func (k *Checkpoint) ContentKeys() []format.KeyID {
	return slices.DeleteFunc(slices.Clone(k.Op.Keys), func(id format.KeyID) bool { return indexSize(id) > 0 })
}

// LacksIndex reports whether rot hides which attachments a checkpoint names.
func (cs *Set) LacksIndex() bool {
	unread := func(k *Checkpoint) bool { return k.Indexed == nil && cs.local.Chunks.AnyRotted(k.IndexChunks()) }
	return slices.ContainsFunc(cs.all, unread)
}

// StandsIn reports whether a checkpoint may name attachments that no stored edit does.
func (cs *Set) StandsIn(k *Checkpoint) bool {
	return k.Base || slices.Contains(cs.active, k) && cs.UnusableBases() != nil
}

// Awaited reports whether an edit's missing chunks can still be expected from its author.
func (cs *Set) Awaited(n *history.Node) bool {
	p := cs.peers.Get(n.Author)
	if p == nil || cs.lacksOnlySummedPack(n) {
		return false
	}
	row := p.Stated.Row(n.Author)
	return row == nil || row.Gap == 0 || row.Gap > n.Seq
}

func (cs *Set) StoreChunk(h format.Hash, data []byte) {
	if cs.local.Chunks.Put(h, data) {
		// Take up what the rot had put off.
		cs.local.Tx.Mark(txn.Checkpoints | txn.Upkeep)
		cs.rereadFrontiers()
	}
	cs.peers.NoteWanted(h)
}

// HeldByPeers returns the missing attachments that some peer's latest word shows it to have. Unlike HasChunksFor,
// it makes no guess about a peer that has a gap and whose letter is not at hand.
func (cs *Set) HeldByPeers() map[format.Hash]bool {
	held := map[format.Hash]bool{}
	for _, p := range cs.peers.All() {
		listsAll := p.Lacks.Whole && p.AsOf == p.Stated.Counter
		note := func(chunks []format.Hash, noGap bool) {
			for _, h := range chunks {
				if cs.local.Chunks.Misses(h) && (noGap || listsAll && !p.Lacks.Has(h)) {
					held[h] = true
				}
			}
		}
		for _, n := range cs.local.Chunks.Incomplete() {
			if row := p.Stated.Row(n.Author); row == nil || history.TopOf(p.Frontier, n.Author) < n.Seq {
				if p.ID == n.Author && cs.Awaited(n) {
					note(n.Chunks, true)
				}
			} else if row.Hole < n.Seq {
				note(n.Chunks, !cs.BehindGap(p, row, n))
			}
		}
		for _, k := range cs.all {
			if slices.Contains(p.Stated.Uses, k.Hash.Short()) {
				note(k.Attachments(), !p.HasGap())
			}
		}
	}
	return held
}

// SplitAttachments returns those that a checkpoint has devices wait for, and the others.
func (k *Checkpoint) SplitAttachments() (awaited, unawaited []format.Hash) {
	if len(k.Op.Unawaited) == 0 {
		return k.Attachments(), nil
	}
	bits := new(big.Int).SetBytes(k.Op.Unawaited)
	for i, h := range k.Attachments() {
		if bits.Bit(i) == 0 {
			awaited = append(awaited, h)
		} else {
			unawaited = append(unawaited, h)
		}
	}
	return awaited, unawaited
}

// AwaitsAnyOf reports whether one of some chunks is not stored, and no active checkpoint marks it as unawaited.
func (cs *Set) AwaitsAnyOf(chunks []format.Hash) bool {
	if cs.local.Chunks.HasAll(chunks) {
		return false
	}
	marked := cs.unawaited()
	return slices.ContainsFunc(chunks, func(h format.Hash) bool { return !marked[h] && !cs.local.Chunks.Has(h) })
}

// unawaited returns the chunks that an active checkpoint marks.
func (cs *Set) unawaited() map[format.Hash]bool {
	marked := map[format.Hash]bool{}
	for _, k := range cs.active {
		_, some := k.SplitAttachments()
		for _, h := range some {
			marked[h] = true
		}
	}
	return marked
}

// ToLeaveUnawaited returns the chunks that a new checkpoint is to mark. A mark stays until a present value needs its
// chunk, or two devices that lack different ones could answer each other's checkpoints for ever.
func (cs *Set) ToLeaveUnawaited(packed records.Packed) map[format.Hash]bool {
	marked, held := cs.unawaited(), cs.HeldByPeers()
	for _, h := range packed.Attachments {
		if !cs.local.Chunks.Has(h) && !held[h] {
			marked[h] = true
		}
	}
	for _, h := range packed.Present {
		delete(marked, h)
	}
	return marked
}

// IsUnawaited returns a test of whether an active checkpoint marks a chunk so.
func (cs *Set) IsUnawaited() func(format.Hash) bool {
	marked := cs.unawaited()
	return func(h format.Hash) bool { return marked[h] }
}

// ForgottenChunks returns the missing chunks that are asked for and not shown as to come. Either only history under
// the active checkpoints names them, or they are unawaited and no peer is known to have them.
func (cs *Set) ForgottenChunks() map[format.Hash]bool {
	forgotten := map[format.Hash]bool{}
	if len(cs.local.Chunks.Missing()) == 0 || len(cs.active) == 0 {
		return forgotten
	}
	var needed, unawaited []format.Hash
	sort := func(chunks []format.Hash, spare bool) {
		for _, h := range chunks {
			if !spare {
				needed = append(needed, h)
			} else if cs.local.Chunks.Misses(h) {
				forgotten[h] = true
			}
		}
	}
	set := cs.SetOf(cs.active...)
	for _, n := range cs.local.Chunks.Incomplete() {
		sort(n.Chunks, set.Has(n.Ref))
	}
	for _, k := range cs.all {
		if cs.SupersededBy(cs.active, k) {
			sort(k.Attachments(), true)
		} else {
			some, others := k.SplitAttachments()
			needed, unawaited = append(needed, some...), append(unawaited, others...)
		}
	}
	if unawaited != nil {
		held := cs.HeldByPeers()
		for i, h := range unawaited {
			sort(unawaited[i:i+1], !held[h] && !cs.local.Chunks.Has(h))
		}
	}
	for _, h := range needed {
		delete(forgotten, h)
	}
	return forgotten
}

func (k *Checkpoint) Names(attachment format.Hash) bool {
	_, named := slices.BinarySearchFunc(k.Attachments(), attachment, format.Hash.Compare)
	return named
}

// LeftOutUnexplained reports whether an earlier release's checkpoint leaves out the attachment of a held edit. Only the
// records say whether that was purged or seemed lost, so a locked device needs a checkpoint that names all.
func (cs *Set) LeftOutUnexplained() bool {
	if slices.ContainsFunc(cs.active, func(k *Checkpoint) bool { return k.Author == cs.local.ID && k.Op.NamesAll }) {
		return false // Another would leave out the same.
	}
	return slices.ContainsFunc(cs.active, func(k *Checkpoint) bool {
		if k.Op.NamesAll {
			return false
		}
		set, applied := cs.SetOf(k), cs.AppliedBy(k)
		return slices.ContainsFunc(cs.local.Graph.Log(), func(n *history.Node) bool {
			leftOut := func(h format.Hash) bool { return !k.Names(h) }
			return n.Kind == format.Edit && slices.ContainsFunc(n.Chunks, leftOut) && set.Has(n.Ref) && !applied.Has(n.Ref)
		})
	})
}

// MergesWhole reports whether a revision is outside every checkpoint that a peer uses. Whatever its bases, the peer then
// stores that whole, and its gaps tell of the attachments, or it says that it has a hole there.
func (cs *Set) MergesWhole(p *peers.Peer, rev format.Ref) bool {
	used := cs.usedBy(p)
	return len(used) == len(p.Stated.Uses) && len(used) < format.MaxBases && !cs.SetOf(used...).Has(rev)
}

// HasUnknownBase reports whether a peer may rest on a checkpoint that has yet to arrive here. One that is in
// the history and no longer stored has been superseded.
func (cs *Set) HasUnknownBase(p *peers.Peer) bool {
	bases := cs.BasesOf(p)
	unproved := slices.ContainsFunc(bases, func(k *Checkpoint) bool { return k.Spine == nil })
	return unproved || len(bases) < len(p.Stated.Bases) && !cs.local.Graph.HoldsAll(p.Frontier)
}

// NeverAskedFor reports whether this device holds an attachment that none of a peer's checkpoints is known to name.
func (cs *Set) NeverAskedFor(p *peers.Peer, h format.Hash) bool {
	return cs.local.Chunks.Has(h) && !slices.ContainsFunc(cs.all, func(k *Checkpoint) bool {
		short := k.Hash.Short()
		return (slices.Contains(p.Stated.Bases, short) || slices.Contains(p.Stated.Uses, short)) && k.Names(h)
	})
}

// RevivedAttachments returns those that an active checkpoint names, and no base or stored edit does.
func (cs *Set) RevivedAttachments() []format.Hash {
	var attachments []format.Hash
	bases := cs.Bases()
	for _, k := range cs.active {
		if !k.Base && bases != nil {
			attachments = append(attachments, k.Attachments()...)
		}
	}
	return UnnamedBy(attachments, bases, cs.local.Graph.Log())
}

func (cs *Set) HeldWhatNowApplies(k *Checkpoint) bool {
	return slices.ContainsFunc(k.Op.Applied, func(t format.Ref) bool {
		m := cs.trust.Roster().Get(t.Author)
		if m == nil {
			return false
		}
		if m.Paired() {
			return true
		}
		kept := cs.local.Graph.Under(cs.Kept(m))
		for l := range cs.local.Graph.Between(m.ID, k.Applied(m.ID), k.Parents) {
			if kept.Has(l.Ref) && l.Imprint.Kind().HasValues() {
				return true
			}
		}
		return false
	})
}

// UnnamedBy deletes from attachments those that some checkpoints, or the edits and seals among some nodes, name.
func UnnamedBy(attachments []format.Hash, checkpoints []*Checkpoint, nodes []*history.Node) []format.Hash {
	attachments = slices.DeleteFunc(attachments, func(h format.Hash) bool {
		return slices.ContainsFunc(checkpoints, func(k *Checkpoint) bool { return k.Names(h) })
	})
	if len(attachments) == 0 {
		return nil
	}
	named := map[format.Hash]bool{}
	for _, n := range nodes {
		if n.Kind.HasValues() {
			for _, h := range n.Chunks {
				named[h] = true
			}
		}
	}
	return slices.DeleteFunc(attachments, func(h format.Hash) bool { return named[h] })
}
