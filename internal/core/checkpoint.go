package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

func snapshotChunks(k *act) []format.Hash { return k.Chunks[:k.Op.Snapshot] }

func (c *Core) checkpoint(h format.Hash) *act {
	for _, k := range c.checkpoints {
		if k.Hash == h {
			return k
		}
	}
	return nil
}

// bases returns, in a new slice, the checkpoints that stand in for erased history.
func (c *Core) bases() (bases []*act) {
	for _, h := range c.state.Bases {
		if k := c.checkpoint(h); k != nil {
			bases = append(bases, k)
		}
	}
	return bases
}

// checkpointWaits reports whether a stored checkpoint is not a base.
func (c *Core) checkpointWaits() bool { return len(c.checkpoints) > len(c.state.Bases) }

func (c *Core) baseDigests() (digests []format.Digest) {
	for _, h := range c.state.Bases {
		digests = append(digests, h.Short())
	}
	return digests
}

func (c *Core) emptyGraph() *history.Graph {
	var sets []history.Base
	for _, k := range c.bases() {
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
func (c *Core) adoptedBy(h format.Hash) []*peer {
	return c.peersThat(func(p *peer) bool { return slices.Contains(p.stmt.Bases, h.Short()) })
}

// awaitingBase reports whether a peer's revisions are of no use until a snapshot on its way has arrived.
func (c *Core) awaitingBase(p *peer) bool {
	return c.fetches[chunkLane].source != nil && slices.ContainsFunc(c.basesOf(p), func(k *act) bool {
		return !c.graph.Holds(k.Ref()) && !c.holdsChunks(snapshotChunks(k))
	})
}

// checkpointDue reports whether enough has been written since the last checkpoint.
func (c *Core) checkpointDue() bool {
	var last uint64
	for _, k := range c.checkpoints {
		if n := c.graph.Get(k.Hash); n != nil && !slices.Contains(c.state.Refuted, k.Hash) && c.roster.Get(k.Author).Paired() {
			last = max(last, n.Pos)
		}
	}
	log := c.graph.Log()
	i, _ := slices.BinarySearchFunc(log, &history.Node{Pos: last}, history.ByPos)
	enough := c.cfg.CheckpointEvery
	if c.records != nil && enough == checkpointEvery {
		count, _, _ := c.records.Counts()
		enough = max(enough, count)
	}
	return c.state.Purge != 0 || len(log)-i > enough
}

// writeCheckpoint signs a snapshot of the records at the present frontier.
func (c *Core) writeCheckpoint() {
	// Whoever erases history on the strength of it must be able to get every attachment.
	if c.writable() != nil || !c.checkpointDue() || c.state.Restored != 0 || len(c.orphans) > 0 || slices.ContainsFunc(c.incomplete, c.awaited) {
		return
	}
	if err := c.shareKeys(true); err != nil {
		c.fail(err)
		return
	}
	state, after, err := c.corrected()
	if err != nil || c.unreadable > 0 || state.Newer() {
		return
	}
	data, attachments := state.Snapshot()
	if len(attachments)+len(data)/format.ChunkSize >= format.MaxChunksPerCheckpoint {
		return
	}
	h := format.Header{Kind: format.Checkpoint, Op: &format.Op{Trails: c.trails(), After: after, Hearsay: c.state.Hearsay}}
	for piece := range slices.Chunk(data, format.ChunkSize) {
		chunk := c.PutChunk(c.keys.Seal(c.cfg.Rand, *c.writeKey, c.contentContext("snapshot", c.id), piece))
		delete(c.staged, chunk)
		h.Chunks = append(h.Chunks, chunk)
	}
	h.Op.Snapshot, h.Chunks = len(h.Chunks), append(h.Chunks, attachments...)
	for _, m := range c.roster.Members {
		if !m.Paired() {
			tips := slices.DeleteFunc(slices.Clone(m.Kept), func(t format.Ref) bool { return !c.graph.Holds(t) })
			slices.SortFunc(tips, format.Ref.Compare)
			tips = slices.Compact(tips)
			// The empty reference lists the author even if nothing of its applies. A thief's keeps can name any number.
			h.Op.Applied = append(append(h.Op.Applied, format.Ref{Author: m.ID}), tips[max(len(tips)-format.MaxPaired, 0):]...)
		}
	}
	c.state.Purge = 0
	_, err = c.write(c.asSelf(), h, nil)
	c.fail(err)
}
