package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

func snapshotChunks(k *act) []format.Hash { return k.Chunks[:k.Op.Snapshot] }

func (r *Replica) checkpoint(h format.Hash) *act {
	for _, k := range r.checkpoints {
		if k.Hash == h {
			return k
		}
	}
	return nil
}

// bases returns, in a new slice, the checkpoints that stand in for erased history.
func (r *Replica) bases() (bases []*act) {
	for _, h := range r.state.Bases {
		if k := r.checkpoint(h); k != nil {
			bases = append(bases, k)
		}
	}
	return bases
}

// checkpointWaits reports whether a stored checkpoint is not a base.
func (r *Replica) checkpointWaits() bool { return len(r.checkpoints) > len(r.state.Bases) }

func (r *Replica) baseDigests() (digests []format.Digest) {
	for _, h := range r.state.Bases {
		digests = append(digests, h.Short())
	}
	return digests
}

func (r *Replica) emptyGraph() *history.Graph {
	var sets []history.Base
	for _, k := range r.bases() {
		sets = append(sets, k.set())
	}
	return history.New(sets...)
}

// reaches reports whether frontier a goes at least as far as b for every author.
func reaches(a, b []format.Ref) bool {
	return !slices.ContainsFunc(b, func(t format.Ref) bool { return t.Seq > history.TopOf(a, t.Author) })
}

// appliedIn returns the tips up to which a checkpoint took an author's edits as applied.
func appliedIn(k *act, author format.DeviceID) []format.Ref {
	tips := k.Parents
	if slices.ContainsFunc(k.Op.Applied, func(t format.Ref) bool { return t.Author == author }) {
		tips = k.Op.Applied
	}
	return slices.DeleteFunc(slices.Clone(tips), func(t format.Ref) bool { return t.Author != author || t.Seq == 0 })
}

// adoptedBy returns the peers that have erased their history to a checkpoint.
func (r *Replica) adoptedBy(h format.Hash) []*Peer {
	return r.peersThat(func(p *Peer) bool { return slices.Contains(p.Stated.Bases, h.Short()) })
}

// checkpointDue reports whether enough has been written since the last checkpoint.
func (r *Replica) checkpointDue() bool {
	var last uint64
	for _, k := range r.checkpoints {
		if n := r.graph.Get(k.Hash); n != nil && !slices.Contains(r.state.Refuted, k.Hash) && r.roster.Get(k.Author).Paired() {
			last = max(last, n.Pos)
		}
	}
	log := r.graph.Log()
	i, _ := slices.BinarySearchFunc(log, &history.Node{Pos: last}, history.ByPos)
	enough := r.cfg.CheckpointEvery
	if r.records != nil && enough == checkpointEvery {
		count, _, _ := r.records.Counts()
		enough = max(enough, count)
	}
	return r.state.Purge != 0 || len(log)-i > enough
}

// WriteCheckpoint signs a snapshot of the records at the present frontier.
func (r *Replica) WriteCheckpoint() {
	// Whoever erases history on the strength of it must be able to get every attachment.
	if r.writable() != nil || !r.checkpointDue() || r.state.Restored != 0 || r.HandingOver() || slices.ContainsFunc(r.incomplete, r.awaited) {
		return
	}
	if err := r.shareKeys(true); err != nil {
		r.fail(err)
		return
	}
	state, after, err := r.corrected()
	if err != nil || r.unreadable > 0 || state.Newer() {
		return
	}
	data, attachments := state.Snapshot()
	if len(attachments)+len(data)/format.ChunkSize >= format.MaxChunksPerCheckpoint {
		return
	}
	h := format.Header{Kind: format.Checkpoint, Op: &format.Op{Trails: r.trails(), After: after, Hearsay: r.state.Hearsay}}
	for piece := range slices.Chunk(data, format.ChunkSize) {
		chunk := r.PutChunk(r.keys.Seal(r.cfg.Rand, *r.writeKey, r.contentContext("snapshot", r.id), piece))
		delete(r.staged, chunk)
		h.Chunks = append(h.Chunks, chunk)
	}
	h.Op.Snapshot, h.Chunks = len(h.Chunks), append(h.Chunks, attachments...)
	for _, m := range r.roster.Members {
		if !m.Paired() {
			tips := slices.DeleteFunc(slices.Clone(m.Kept), func(t format.Ref) bool { return !r.graph.Holds(t) })
			slices.SortFunc(tips, format.Ref.Compare)
			tips = slices.Compact(tips)
			// The empty reference lists the author even if nothing of its applies. A thief's keeps can name any number.
			h.Op.Applied = append(append(h.Op.Applied, format.Ref{Author: m.ID}), tips[max(len(tips)-format.MaxPaired, 0):]...)
		}
	}
	r.state.Purge = 0
	_, err = r.write(r.asSelf(), h, nil)
	r.fail(err)
}

// AwaitsSnapshotOf reports whether a peer's revisions are of no use until a snapshot has arrived.
func (r *Replica) AwaitsSnapshotOf(p *Peer) bool {
	return slices.ContainsFunc(r.basesOf(p), func(k *act) bool {
		return !r.graph.Holds(k.Ref()) && !r.holdsChunks(snapshotChunks(k))
	})
}
