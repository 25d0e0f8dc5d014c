package core

import (
	"crypto/subtle"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// part is one piece of a deposit. Its ID follows from its contents and readers, so
// the plan needs no memory: a mailbox keeps the parts it has and reports the rest.
type part struct {
	id   wire.PartID
	kind format.PartKind
	size int
	rank int  // of the first peer that needs it
	idle bool // some peer that needs it is unlikely to get it any other way

	acts   []*format.Revision
	nodes  []*history.Node
	chunk  format.Hash
	target *membership.Member // of a dismissal
}

// chunkMask turns a chunk's hash into the ID of its part. It changes with the
// writer's roster, so that a new member gets the chunk sealed anew.
func (l *link) chunkMask(roster format.Digest) wire.PartID {
	mask := l.secret.Derive("chunk part", l.Channel[:], roster[:])
	return wire.PartID(mask[:8])
}

func masked(h format.Hash, mask wire.PartID) (id wire.PartID) {
	subtle.XORBytes(id[:], h[:8], mask[:])
	return id
}

// plan lists the parts that this device's slot should hold, in the order to read them.
// The peer that lacks least is served first, and revisions get half the room at
// most, so that no backlog crowds out today's edit or its attachment.
func (c *Core) plan(l *link) []*part {
	if !c.Self().Paired() {
		return nil
	}
	peers := c.peersThat(func(p *peer) bool {
		return c.lagging(p) || c.RevisionsForCopyOf(p.Peer) != nil || p.Stated.Roster != c.Roster().Digest
	})
	slices.SortStableFunc(peers, func(a, b *peer) int { return c.Graph().Lead(a.Frontier) - c.Graph().Lead(b.Frontier) })
	var plan []*part
	room := l.box.quota
	take := func(parts []*part, floor, count int) {
		for i, p := range parts {
			if left := room - p.size - replica.PartOverhead; len(plan) >= count || left < 0 || left < floor && i > 0 {
				return
			}
			plan, room = append(plan, p), room-p.size-replica.PartOverhead
		}
	}
	take(c.dismissalParts(l), 0, wire.MaxParts/8)
	if len(peers) == 0 {
		return plan
	}
	limit := min(format.PageSize, l.box.quota/4)
	var readers []byte
	for _, p := range c.peers {
		readers = append(readers, p.ID[:]...)
	}
	audience := format.Hash(l.secret.Derive("part readers", l.Channel[:], readers))
	take(c.actParts(peers, audience, limit), 0, wire.MaxParts/4)
	first := len(plan)
	revisions, own := c.revisionParts(peers, audience, limit)
	take(revisions, l.box.quota/2, wire.MaxParts/2)
	slices.SortFunc(plan[first:], func(a, b *part) int { return history.ByPos(a.nodes[0], b.nodes[0]) })
	take(c.chunkParts(peers, own, l.chunkMask(c.Roster().Digest)), 0, wire.MaxParts)
	return plan
}

func contentID(audience format.Hash, hashes []byte) wire.PartID {
	return wire.PartID(format.Sum("part", audience[:], hashes).Short())
}

func (c *Core) actParts(peers []*peer, audience format.Hash, limit int) (parts []*part) {
	idle := false
	for _, p := range peers {
		idle = idle || len(c.ActsFor(p.Peer)) > 0 && !c.live(p)
	}
	for acts := c.ActsFor(facts(peers)...); len(acts) > 0; {
		p := &part{kind: format.ActsPart, idle: idle, acts: replica.Page(acts, replica.ActSize, limit)}
		var hashes []byte
		for _, a := range p.acts {
			hashes, p.size = append(append(hashes, a.Hash[:]...), byte(len(a.Raw.Body))), p.size+replica.ActSize(a)
		}
		p.id = contentID(format.Sum("acts", audience[:]), hashes)
		parts, acts = append(parts, p), acts[len(p.acts):]
	}
	return parts
}

// revisionParts groups what peers lack into blocks aligned on the log: large ones for
// the past and single revisions for the newest, so that one more edit changes few
// parts. It also returns each peer's lacking revisions that were written here.
func (c *Core) revisionParts(peers []*peer, audience format.Hash, limit int) (parts []*part, own [][]*history.Node) {
	type need struct {
		node *history.Node
		rank int
		idle bool
	}
	var needs []need
	own = make([][]*history.Node, len(peers))
	for rank, p := range peers {
		idle := !c.live(p)
		for _, n := range append(c.RevisionsFor(p.Peer), c.RevisionsForCopyOf(p.Peer)...) {
			needs = append(needs, need{n, rank, idle && !c.leftToAuthor(n, p)})
			if n.Local && len(n.Chunks) > 0 {
				own[rank] = append(own[rank], n)
			}
		}
	}
	slices.SortStableFunc(needs, func(a, b need) int { return history.ByPos(a.node, b.node) })
	// A block forms once it is as old as it is long, so a reader fetches at most twice what it lacks.
	block := func(pos uint64) uint64 {
		size := uint64(256)
		for size > 1 && (pos/size+2)*size > c.Position()+1 {
			size /= 4
		}
		return pos / size * size
	}
	var p *part
	for i, n := range needs {
		if i == 0 || needs[i-1].node != n.node {
			if p == nil || block(p.nodes[0].Pos) != block(n.node.Pos) || p.size+n.node.Size > limit {
				p = &part{kind: format.RevisionsPart, rank: n.rank}
				parts = append(parts, p)
			}
			p.nodes, p.size = append(p.nodes, n.node), p.size+n.node.Size
		}
		p.idle, p.rank = p.idle || n.idle, min(p.rank, n.rank)
	}
	for _, p := range parts {
		hashes := make([]byte, 0, 8*len(p.nodes))
		for _, n := range p.nodes {
			hashes = append(hashes, n.Hash[:8]...)
		}
		p.id = contentID(audience, hashes)
	}
	slices.SortStableFunc(parts, func(a, b *part) int { return a.rank - b.rank })
	return parts, own
}

// leftToAuthor reports whether a revision is so new that its author's deposit will do
// for now. Most peers will have it before long.
func (c *Core) leftToAuthor(n *history.Node, reader *peer) bool {
	if c.hurry || n.Stored > c.wall || c.Since(n.Stored) >= retryCap {
		return false
	}
	author := c.peer(n.Author)
	return author != nil && author != reader && !author.offServers() && !author.Stated.Restored
}

// chunkParts lists the chunks that peers have asked for, and those that they will.
func (c *Core) chunkParts(peers []*peer, own [][]*history.Node, mask wire.PartID) (parts []*part) {
	listed := map[format.Hash]*part{}
	for rank, p := range peers {
		chunks := slices.Clone(p.Wants)
		if p.Wants == nil {
			chunks, _ = c.CheckpointChunksFor(p.Peer)
		}
		for _, n := range own[rank] {
			if n.Kind == format.Edit {
				chunks = append(chunks, n.Chunks...)
			}
		}
		for _, h := range chunks {
			if listed[h] == nil && c.HoldsChunk(h) && len(parts) < wire.MaxParts {
				listed[h] = &part{id: masked(h, mask), kind: format.ChunkPart, size: c.ChunkSize(h), chunk: h}
				parts = append(parts, listed[h])
			}
			if part := listed[h]; part != nil && !c.live(p) {
				part.idle = true
			}
		}
	}
	return parts
}

// chooseUploads picks the parts for one check-in, and plans a look at those left.
func (c *Core) chooseUploads(b *box, parts []*part) (uploads []*part) {
	room := uploadLimit
	for _, p := range parts {
		// Before the mailbox has said what it holds, only new revisions are sure to be missing.
		fresh := len(p.nodes) > 0 && slices.Contains(b.inline, p.nodes[len(p.nodes)-1]) && p.size <= replica.InlineLimit
		switch {
		case b.held[p.id]:
		case !p.idle && !fresh && !c.leaving || c.now < b.uploadAfter:
			c.sooner(&b.reviewAt, max(liveFor, b.uploadAfter-c.now))
		case !fresh && (b.held == nil || b.own):
		case p.size+replica.PartOverhead <= room || len(uploads) == 0:
			uploads, room = append(uploads, p), room-p.size-replica.PartOverhead
		}
	}
	c.due(b.reviewAt)
	return uploads
}

func (c *Core) sealPart(p *part) []byte {
	switch {
	case p.target != nil:
		return c.Dismissal(p.target.LinkDH, p.target.Removals)
	case p.kind == format.ChunkPart:
		return c.Seal(c.EncloseChunk(new(format.Letter), p.chunk), linkKeys(c.peers)...)
	}
	return c.Seal(c.Enclose(new(format.Letter), p.acts, p.nodes), linkKeys(c.peers)...)
}

func (p *part) entry(s *format.SignedStatement) format.Entry {
	e := format.Entry{ID: p.id, Kind: p.kind}
	for i, row := range s.Rows {
		var last uint64
		for _, n := range p.nodes {
			if n.Author == row.Device {
				last = max(last, n.Seq)
			}
		}
		if last > 0 {
			e.Last = append(e.Last, uint64(i), last)
		}
	}
	return e
}
