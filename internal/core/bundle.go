package core

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
)

// Bundle seals, in envelopes for every peer, this device's statement and all that
// some peer lacks, or with all everything. Call Restate and Flush first, so that
// the statement is new and its counter durable.
func (c *Core) Bundle(all bool, emit func(envelope []byte) error) (err error) {
	c.Tick()
	if len(c.peers) == 0 {
		return errors.New("this vault has no other device to make a bundle for")
	}
	seal := func(letter *format.Letter) {
		if err == nil && c.Err() == nil {
			err = emit(c.Seal(letter, linkKeys(c.peers)...))
		}
	}
	readers := c.Peers()
	if all {
		readers = []*replica.Peer{{Stated: new(format.SignedStatement), Stranger: true}}
	}
	var nodes []*history.Node
	var essential, chunks []format.Hash
	first := c.Enclose(c.letter(format.Tell), c.UrgentActs(readers), nil)
	first.Receipts = c.receipts()
	first.Gossip = c.statementsOf(func(*peer) bool { return true })
	seal(first)
	for _, p := range readers {
		first, later := c.CheckpointChunksFor(p)
		nodes, essential = append(nodes, c.RevisionsFor(p)...), append(essential, first...)
		chunks = slices.Concat(chunks, p.Wants, later)
		for _, n := range c.Graph().Log() {
			if row := p.Stated.Row(n.Author); row != nil && row.Gap != 0 && n.Seq >= row.Gap {
				chunks = append(chunks, n.Chunks...)
			}
		}
	}
	slices.SortFunc(nodes, history.ByPos)
	nodes = slices.Compact(nodes)
	for _, n := range nodes {
		chunks = append(chunks, n.Chunks...)
	}
	sent := map[format.Hash]bool{}
	sealChunks := func(chunks []format.Hash) {
		for _, h := range chunks {
			if !sent[h] && c.HoldsChunk(h) {
				sent[h] = true
				seal(c.EncloseChunk(new(format.Letter), h))
			}
		}
	}
	// Revisions are of use only after the snapshots under them, and chunks after the revisions.
	sealPage := func(letter *format.Letter, _ bool) { seal(letter) }
	c.Paginate(c.ActsFor(readers...), nil, -1, sealPage)
	sealChunks(essential)
	c.Paginate(nil, nodes, -1, sealPage)
	sealChunks(chunks)
	return errors.Join(err, c.Err())
}

// Unbundle takes in one envelope of a bundle. Flush after each.
func (c *Core) Unbundle(envelope []byte) error {
	c.Tick()
	before := len(c.out.Rejections)
	switch m := c.open(nil, 0, envelope); {
	case m == nil:
	case m.Sender != nil && m.Sender.ID == c.ID():
		return errors.New("this device wrote the bundle itself")
	case m.Letter == nil:
		return errors.New("the bundle's writer did not count this device as paired")
	case c.vet(m):
		if c.read(m); m.Skipped {
			c.reject(nil, errors.New("the bundle builds on revisions that this device lacks: write it again with everything"))
		}
	}
	if len(c.out.Rejections) > before {
		return c.out.Rejections[before].Err
	}
	return nil
}
