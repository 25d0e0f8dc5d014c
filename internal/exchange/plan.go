package exchange

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// Part is one item of a deposit. Its ID follows from what it holds, so a plan needs no memory: a mailbox
// says which parts it has.
type Part struct {
	*Parcel
	// For lists the peers that lack it.
	For []*replica.Peer
	// Attachment says that no password waits for it, so that one mailbox is enough at first.
	Attachment bool
	rank       int // of the first peer that lacks it
}

// Plan lists the parts that this device's slot should hold, in the order to send them.
type Plan struct {
	Parts []*Part
	// Cut says that some revisions or acts did not fit.
	Cut bool
}

// Plan works out a deposit within a quota. It has all that each peer's own statement lacks, whatever authors
// have said of that peer. The peer that lacks least is served first, and revisions get half the room at
// most, so that no backlog crowds out today's edit or its attachment.
func (x *Exchange) Plan(peers []*replica.Peer, quota int) *Plan {
	plan := new(Plan)
	if len(peers) == 0 || !x.Self().Paired() {
		return plan
	}
	peers = slices.Clone(peers)
	slices.SortStableFunc(peers, func(a, b *replica.Peer) int { return x.Graph().Lead(a.Frontier) - x.Graph().Lead(b.Frontier) })
	room := quota
	take := func(parts []*Part, floor, count int) (cut bool) {
		for i, p := range parts {
			left := room - sealedSize(int(p.Size))
			if len(plan.Parts) >= count || left < 0 || left < floor && i > 0 {
				return true
			}
			plan.Parts, room = append(plan.Parts, p), left
		}
		return false
	}
	limit := min(format.PageSize, quota/4)
	actsCut := take(x.actParts(peers, limit), 0, wire.MaxParts/4)
	first := len(plan.Parts)
	plan.Cut = take(x.revisionParts(peers, limit), quota/2, wire.MaxParts/2) || actsCut
	slices.SortFunc(plan.Parts[first:], func(a, b *Part) int { return history.ByPos(a.nodes[0], b.nodes[0]) })
	take(x.chunkParts(peers), 0, wire.MaxParts-maxDismissals-maxReplies)
	return plan
}

func (x *Exchange) actParts(peers []*replica.Peer, limit int) (parts []*Part) {
	lacking := slices.DeleteFunc(slices.Clone(peers), func(p *replica.Peer) bool { return len(x.ActsFor(p)) == 0 })
	for _, page := range actPages(x.ActsFor(lacking...), limit) {
		parts = append(parts, &Part{Parcel: page, For: lacking})
	}
	return parts
}

// revisionParts groups what peers lack into blocks aligned on the log: large ones for the past and single
// revisions for the newest, so that one more edit changes few parts.
func (x *Exchange) revisionParts(peers []*replica.Peer, limit int) (parts []*Part) {
	type need struct {
		node *history.Node
		rank int
	}
	var needs []need
	for rank, p := range peers {
		for _, n := range append(x.RevisionsFor(p), x.RevisionsForCopyOf(p)...) {
			needs = append(needs, need{n, rank})
		}
	}
	slices.SortStableFunc(needs, func(a, b need) int { return history.ByPos(a.node, b.node) })
	// A block forms once it is as old as it is long, so a reader fetches at most twice what it lacks.
	block := func(pos uint64) uint64 {
		size := uint64(256)
		for size > 1 && (pos/size+2)*size > x.Position()+1 {
			size /= 4
		}
		return pos / size * size
	}
	var part *Part
	size := 0
	for i, n := range needs {
		if i == 0 || needs[i-1].node != n.node {
			// A large revision is a page of its own on every path, so that a transfer can go on by another.
			alone := n.node.Size > livePage || part != nil && part.nodes[0].Size > livePage
			if part == nil || alone || block(part.nodes[0].Pos) != block(n.node.Pos) || size+n.node.Size > limit {
				part, size = &Part{Parcel: new(Parcel), rank: n.rank}, 0
				parts = append(parts, part)
			}
			part.nodes, size = append(part.nodes, n.node), size+n.node.Size
		}
		part.rank = min(part.rank, n.rank)
		part.add(peers[n.rank])
	}
	for _, p := range parts {
		p.Parcel = newPage(nil, p.nodes)
	}
	slices.SortStableFunc(parts, func(a, b *Part) int { return a.rank - b.rank })
	return parts
}

func (p *Part) add(peer *replica.Peer) {
	if !slices.Contains(p.For, peer) {
		p.For = append(p.For, peer)
	}
}

// chunkParts lists the chunks that peers have asked for, and those that they will.
func (x *Exchange) chunkParts(peers []*replica.Peer) (parts []*Part) {
	listed := map[format.Hash]*Part{}
	list := func(p *replica.Peer, chunks []format.Hash, attachment bool) {
		for _, h := range chunks {
			if listed[h] == nil && x.HoldsChunk(h) && len(parts) < wire.MaxParts {
				listed[h] = &Part{Parcel: x.newChunk(h), Attachment: attachment}
				parts = append(parts, listed[h])
			}
			if part := listed[h]; part != nil {
				part.add(p)
			}
		}
	}
	for _, p := range peers {
		essential, _ := x.CheckpointChunksFor(p)
		if len(p.Wants) > 0 {
			essential = slices.DeleteFunc(essential, func(h format.Hash) bool { return !slices.Contains(p.Wants, h) })
		}
		list(p, essential, false)
	}
	for _, p := range peers {
		list(p, p.Wants, true)
		for _, n := range x.Graph().Outside(x.ID(), p.Frontier, history.Likely) {
			if n.Local && n.Kind == format.Edit {
				list(p, n.Chunks, true)
			}
		}
	}
	return parts
}

// entry returns a part's line in the offer that goes with a statement.
func (p *Part) entry(s *format.SignedStatement) format.Item {
	item := p.Item
	for i, row := range s.Rows {
		var last uint64
		for _, n := range p.nodes {
			if n.Author == row.Device {
				last = max(last, n.Seq)
			}
		}
		if last > 0 {
			item.Last = append(item.Last, uint64(i), last)
		}
	}
	return item
}
