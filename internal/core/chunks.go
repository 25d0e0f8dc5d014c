package core

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
)

// stock tracks the chunks of attachments and snapshots.
type stock struct {
	chunks     map[format.Hash]int  // sizes; zero for one that is missing
	staged     map[format.Hash]bool // stored for an edit that is not saved yet
	missing    []format.Hash        // in the order to ask for them
	incomplete []*history.Node      // edits with a chunk missing
}

func (c *Core) holdsChunk(h format.Hash) bool { return c.chunks[h] > 0 }

func (c *Core) holdsChunks(chunks []format.Hash) bool {
	return !slices.ContainsFunc(chunks, func(h format.Hash) bool { return !c.holdsChunk(h) })
}

func (c *Core) await(chunks []format.Hash) {
	for _, h := range chunks {
		if _, listed := c.chunks[h]; !listed {
			c.chunks[h] = 0
			c.missing = append(c.missing, h)
		}
	}
}

// expect notes the chunks that a new revision needs.
func (c *Core) expect(n *history.Node) {
	if n.Kind == format.Checkpoint {
		if k := c.checkpoint(n.Hash); !c.spent(k) {
			c.await(snapshotChunks(k))
		}
	} else if !c.holdsChunks(n.Chunks) {
		c.await(n.Chunks)
		c.incomplete = append(c.incomplete, n)
	}
}

// takeStock works out afresh which chunks are missing: snapshots first, since
// records wait for them.
func (c *Core) takeStock() {
	for _, h := range c.missing {
		delete(c.chunks, h)
	}
	c.missing, c.incomplete = nil, nil
	for _, k := range c.checkpoints {
		if !c.spent(k) {
			c.await(snapshotChunks(k))
		}
	}
	for _, n := range c.graph.Log() {
		if n.Kind != format.Checkpoint {
			c.expect(n)
		}
	}
	for _, k := range c.bases() {
		c.await(k.Chunks)
	}
}

// baseGap stands for a gap under the floor, where no sequence number is left to name.
const baseGap = format.MaxCount

func (c *Core) lacksBaseChunks() bool {
	return len(c.missing) > 0 && slices.ContainsFunc(c.bases(), func(k *act) bool { return !c.holdsChunks(k.Chunks) })
}

// gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (c *Core) gap(author format.DeviceID) (seq uint64) {
	for _, n := range c.incomplete {
		if n.Author == author && (seq == 0 || n.Seq < seq) {
			seq = n.Seq
		}
	}
	if seq == 0 && c.lacksBaseChunks() {
		return baseGap
	}
	return seq
}

// awaited reports whether an edit's missing chunks can still be expected from its author.
func (c *Core) awaited(n *history.Node) bool {
	p := c.peer(n.Author)
	if p == nil {
		return false
	}
	row := p.stmt.Row(n.Author)
	return row == nil || row.Gap == 0 || row.Gap > n.Seq
}

// chunksToCome counts the missing chunks, but for snapshots of history that this device holds anyway.
func (c *Core) chunksToCome() int {
	spare := map[format.Hash]bool{}
	for _, k := range c.checkpoints {
		for _, h := range snapshotChunks(k) {
			if c.missesChunk(h) && c.graph.Get(k.Hash) != nil {
				spare[h] = true
			}
		}
	}
	return len(c.missing) - len(spare)
}

func (c *Core) wantedChunks() []format.Hash { return c.missing[:min(len(c.missing), format.MaxWant)] }

func (c *Core) storeChunk(h format.Hash, data []byte) {
	if _, awaited := c.chunks[h]; awaited {
		c.missing = slices.DeleteFunc(c.missing, func(o format.Hash) bool { return o == h })
	}
	c.chunks[h] = len(data)
	c.put(kv.Chunks, h[:], data)
	c.out.Trace.Chunks = append(c.out.Trace.Chunks, h)
}

// takeChunks stores those chunks of a letter that a stored revision names.
func (c *Core) takeChunks(m *mail) {
	stored := false
	for _, data := range m.Chunks {
		if len(data) == 0 || len(data) > format.MaxChunk {
			c.reject(m.link, errors.New("a chunk of impossible size"))
			continue
		}
		h := sha256.Sum256(data)
		if size, awaited := c.chunks[h]; awaited && size == 0 {
			c.storeChunk(h, data)
			stored = true
		}
	}
	if stored {
		c.incomplete = slices.DeleteFunc(c.incomplete, func(n *history.Node) bool { return c.holdsChunks(n.Chunks) })
		m.progress, c.chores, c.out.Changed = true, true, true
		c.advanced()
	}
}

// PutChunk stores a chunk for an edit that is about to be saved.
func (c *Core) PutChunk(data []byte) format.Hash {
	h := sha256.Sum256(data)
	c.staged[h] = true
	if !c.holdsChunk(h) {
		c.storeChunk(h, data)
	}
	return h
}

// Chunk returns a stored chunk.
func (c *Core) Chunk(h format.Hash) ([]byte, error) {
	if !c.holdsChunk(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", ErrNotFound)
	}
	data := c.get(kv.Chunks, h[:])
	return data, c.err
}

// Abandon erases chunks that were stored for an edit which was then not saved.
func (c *Core) Abandon(chunks []format.Hash) {
	for _, h := range chunks {
		delete(c.staged, h)
	}
	c.dropUnnamed(slices.Values(chunks))
}

// Strays lists the stored chunks that nothing names, such as a kill leaves part-way through an attachment.
func (c *Core) Strays() []format.Hash { return c.unnamed(maps.Keys(c.chunks)) }

// dropChunks erases the chunks that nothing names any more.
func (c *Core) dropChunks() { c.dropUnnamed(maps.Keys(c.chunks)) }

func (c *Core) dropUnnamed(among iter.Seq[format.Hash]) {
	for _, h := range c.unnamed(among) {
		delete(c.chunks, h)
		c.put(kv.Chunks, h[:], nil)
	}
}

func (c *Core) unnamed(among iter.Seq[format.Hash]) []format.Hash {
	named := map[format.Hash]bool{}
	name := func(chunks []format.Hash) {
		for _, h := range chunks {
			named[h] = true
		}
	}
	for _, k := range c.checkpoints {
		if !c.spent(k) || slices.Contains(c.state.Bases, k.Hash) {
			name(k.Chunks)
		}
	}
	for _, n := range c.graph.Log() {
		if n.Kind != format.Checkpoint {
			name(n.Chunks)
		}
	}
	for _, o := range c.orphans {
		name(o.Chunks)
	}
	var unnamed []format.Hash
	for h := range among {
		if c.holdsChunk(h) && !named[h] && !c.staged[h] {
			unnamed = append(unnamed, h)
		}
	}
	slices.SortFunc(unnamed, format.Hash.Compare)
	return unnamed
}
