package core

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// Bundle seals, in envelopes for every peer, this device's statement and all that
// some peer lacks, or with all everything. Call Restate and Flush first, so that
// the statement is new and its counter durable.
func (c *Core) Bundle(all bool, emit func(envelope []byte) error) (err error) {
	c.tick()
	if len(c.peers) == 0 {
		return errors.New("this vault has no other device to make a bundle for")
	}
	seal := func(letter *format.Letter) {
		if err == nil && c.err == nil {
			err = emit(c.seal(letter, linkKeys(c.peers)...))
		}
	}
	readers := c.peers
	if all {
		readers = []*peer{{stmt: new(format.SignedStatement), stranger: true}}
	}
	var acts []*act
	var nodes []*history.Node
	var chunks []format.Hash
	first := c.enclose(c.letter(format.Tell), c.urgentActs(readers), nil)
	first.Receipts = c.receipts()
	first.Gossip = c.statementsOf(func(*peer) bool { return true })
	seal(first)
	for _, p := range readers {
		acts, nodes, chunks = append(acts, c.actsFor(p)...), append(nodes, c.lacking(p)...), append(chunks, p.want...)
		for _, k := range c.basesFor(p) {
			chunks = append(chunks, k.Chunks...)
		}
		for _, n := range c.graph.Log() {
			if row := p.stmt.Row(n.Author); row != nil && row.Gap != 0 && n.Seq >= row.Gap {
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
			if !sent[h] && c.holdsChunk(h) {
				sent[h] = true
				seal(c.encloseChunk(new(format.Letter), h))
			}
		}
	}
	// Revisions are of use only after the snapshots under them, and chunks after the revisions.
	sealPage := func(letter *format.Letter, _ bool) { seal(letter) }
	acts = inSendingOrder(acts)
	c.pages(revisionsOf(acts), nil, -1, sealPage)
	for _, k := range acts {
		if k.Kind == format.Checkpoint {
			sealChunks(snapshotChunks(k))
		}
	}
	c.pages(nil, nodes, -1, sealPage)
	sealChunks(chunks)
	return errors.Join(err, c.err)
}

// Restate signs a new statement, which the next Flush makes durable.
func (c *Core) Restate() {
	c.tick()
	c.restate = true
	c.statement()
}

// Unbundle takes in one envelope of a bundle. Flush after each.
func (c *Core) Unbundle(envelope []byte) error {
	c.tick()
	before := len(c.out.Rejections)
	switch m := c.open(nil, 0, envelope); {
	case m == nil:
	case m.sender != nil && m.sender.ID == c.id:
		return errors.New("this device wrote the bundle itself")
	case m.Letter == nil:
		return errors.New("the bundle's writer did not count this device as paired")
	case c.vet(m):
		if c.read(m); m.skipped {
			c.reject(nil, errors.New("the bundle builds on revisions that this device lacks: write it again with everything"))
		}
	}
	if len(c.out.Rejections) > before {
		return c.out.Rejections[before].Err
	}
	return nil
}
