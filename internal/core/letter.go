package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/wire"
)

// letter starts a letter with this device's statement and needs.
func (c *Core) letter(purpose format.Purpose) *format.Letter {
	return &format.Letter{Purpose: purpose, Statement: c.statement().Raw, Want: c.wantedChunks(), Marks: c.marks, Copied: c.lately(c.rivalAt)}
}

// enclose puts acts and revisions in a letter, and signs for those of other authors.
func (c *Core) enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter {
	hashes := make([]format.Hash, 0, len(acts)+len(nodes))
	foreign := false
	for _, a := range acts {
		letter.Acts, hashes = append(letter.Acts, a.Raw), append(hashes, a.Hash)
		foreign = foreign || a.Author != c.id
	}
	for _, n := range nodes {
		letter.Revisions, hashes = append(letter.Revisions, c.signed(n)), append(hashes, n.Hash)
		foreign = foreign || n.Author != c.id
	}
	if foreign {
		letter.Pin = new(c.link.Sign(format.PinHash(c.self.Vault, hashes)))
	}
	return letter
}

func (c *Core) encloseChunk(letter *format.Letter, h format.Hash) *format.Letter {
	letter.Chunks = append(letter.Chunks, c.get(kv.Chunks, h[:]))
	return letter
}

func nodeSize(n *history.Node) int   { return n.Size }
func actSize(a *format.Revision) int { return a.Raw.Size() }

// page returns the longest prefix of items within limit bytes, but at least one.
func page[T any](items []T, size func(T) int, limit int) []T {
	total := 0
	for i, item := range items {
		if total += size(item); total > limit && i > 0 {
			return items[:i]
		}
	}
	return items
}

// within returns the longest prefix of items within limit bytes.
func within[T any](items []T, size func(T) int, limit int) []T {
	if len(items) == 0 || size(items[0]) > limit {
		return nil
	}
	return page(items, size, limit)
}

// whole returns the nodes if all of them fit in limit bytes, and otherwise none.
func whole(nodes []*history.Node, limit int) []*history.Node {
	if fit := within(nodes, nodeSize, limit); len(fit) == len(nodes) {
		return fit
	}
	return nil
}

// statementsOf returns the latest statements of the peers that pass, as many as can
// ride along in a letter.
func (c *Core) statementsOf(pass func(*peer) bool) (statements [][]byte) {
	for _, p := range c.peers {
		if p.Statement != nil && len(p.Statement) <= inlineLimit && pass(p) {
			statements = append(statements, p.Statement)
		}
	}
	return within(statements, func(s []byte) int { return len(s) }, urgentLimit)
}

// unsent returns this device's revisions that no peer holds, if they are few.
func (c *Core) unsent() []*history.Node {
	if len(c.peers) == 0 {
		return nil
	}
	if c.state.Restored != 0 {
		// Peers' tips are ahead of ours, but on the branch that was lost.
		return whole(slices.DeleteFunc(slices.Clone(c.graph.Chain(c.id)), func(n *history.Node) bool { return !n.Local || n.Pos <= c.state.Acked }), inlineLimit)
	}
	return whole(c.graph.Outside(c.id, c.peerTips(), history.Likely), inlineLimit)
}

func (c *Core) peerTips() (tips []format.Ref) {
	for _, p := range c.peers {
		tips = append(tips, p.frontier...)
	}
	return tips
}

// urgentActs returns what some readers must learn before all else: who this device
// is, and who has been removed.
func (c *Core) urgentActs(readers []*peer) []*format.Revision {
	var acts []*format.Revision
	add := func(more ...*format.Revision) {
		for _, a := range more {
			if !slices.Contains(acts, a) {
				acts = append(acts, a)
			}
		}
	}
	unconfirmed := func(a *format.Revision) bool {
		return slices.ContainsFunc(readers, func(p *peer) bool { return p.stranger || !c.confirmed(p, a) })
	}
	if slices.ContainsFunc(readers, func(p *peer) bool { return p.stranger || p.stmt.Row(c.id) == nil }) {
		add(c.roster.Chain(c.me())...)
	}
	own := len(acts)
	for _, a := range c.roster.Acts {
		if a.Kind != format.Remove || !unconfirmed(a) {
			continue
		}
		// A reader must know the signer to check a removal, and the target to apply it.
		add(slices.DeleteFunc(c.roster.Chain(c.roster.Get(a.Author)), func(a *format.Revision) bool { return !unconfirmed(a) })...)
		add(a)
	}
	return acts[:own+len(within(acts[own:], actSize, urgentLimit))]
}

// actsFor returns the acts and checkpoints that a peer may lack and cannot, or
// should not, wait to receive in the order of history.
func (c *Core) actsFor(p *peer) []*act {
	var acts []*act
	if p.stmt.Roster != c.roster.Digest {
		// It may need keys and keeps to check a base that the rest of the history rests on.
		all := slices.ContainsFunc(c.baseDigests(), func(h format.Digest) bool { return !slices.Contains(p.stmt.Bases, h) })
		for _, a := range c.acts {
			n := c.graph.Get(a.Hash)
			if n == nil || (all || a.Kind.IsMembership()) && !c.graph.Covers(p.frontier, n, history.Proved) {
				acts = append(acts, a)
			}
		}
	}
	return inSendingOrder(append(acts, c.basesFor(p)...))
}

// inSendingOrder sorts acts so that each follows the admission of its author, and drops repeats.
func inSendingOrder(acts []*act) []*act {
	slices.SortFunc(acts, byArrival)
	return slices.Compact(acts)
}

// basesFor returns the checkpoints that a peer needs in place of history erased here.
func (c *Core) basesFor(p *peer) []*act {
	theirs := c.basesOf(p)
	return slices.DeleteFunc(c.bases(), func(k *act) bool {
		n := c.graph.Get(k.Hash)
		return slices.Contains(p.stmt.Bases, k.Hash.Short()) || n != nil && c.graph.Covers(p.frontier, n, history.Proved) && !c.swallowed(theirs, n.Ref)
	})
}

func revisionsOf(acts []*act) []*format.Revision {
	revisions := make([]*format.Revision, len(acts))
	for i, a := range acts {
		revisions[i] = a.Revision
	}
	return revisions
}

// lacking returns the revisions that a peer lacks, parents first. Where it has marked a
// chain as branched, a tip that is unknown here vouches for nothing.
func (c *Core) lacking(p *peer) []*history.Node {
	misleads := func(t format.Ref) bool {
		return !c.graph.Holds(t) && slices.ContainsFunc(p.marks, func(m format.Ref) bool { return m.Author == t.Author })
	}
	return c.graph.Lacking(slices.DeleteFunc(slices.Concat(p.frontier, p.marks), misleads), history.Likely)
}

// gossip returns the statements of other peers that hold news for a reader.
func (c *Core) gossip(reader *peer, l *link) [][]byte {
	// Those who use the mailboxes leave their statements there themselves.
	shared := l.Role != wire.Direct && c.anyLink(func(l *link) bool { return l.box != nil })
	return c.statementsOf(func(p *peer) bool { return !c.live(p) && p.newsTo(reader) && (!shared || p.offServers()) })
}

func (p *peer) offServers() bool {
	return p.Route != wire.Relay.String() && p.Route != wire.Mailbox.String()
}

func (p *peer) newsTo(reader *peer) bool {
	row := reader.stmt.Row(p.ID)
	return p != reader && (row == nil || row.Echo < p.News)
}

// pages packs acts, then revisions, into at most limit letters, or all if limit is negative.
func (c *Core) pages(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool)) {
	for {
		someActs := page(acts, actSize, format.PageSize)
		acts = acts[len(someActs):]
		var someNodes []*history.Node
		// Acts have no cursor to resume from, so they are never cut short.
		if len(acts) == 0 && (len(someActs) == 0 || actSize(someActs[0]) <= format.PageSize) {
			someNodes = page(nodes, nodeSize, format.PageSize)
			nodes = nodes[len(someNodes):]
			limit--
		}
		last := len(acts) == 0 && (len(nodes) == 0 || limit == 0)
		emit(c.enclose(new(format.Letter), someActs, someNodes), last)
		if last {
			return
		}
	}
}
