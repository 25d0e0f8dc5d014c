package history

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// chain is one author's revisions. An honest device's are a single strand. One that was restored or
// copied has used some numbers twice, and a new strand starts wherever its chain forks or merges.
type chain struct {
	graph   *Graph
	author  format.DeviceID
	strands []*strand // each after those that it grows from
	tips    []format.Ref
	nodes   []*Node // ascending
	floor   uint64

	// A spine's links are in unread blocks, which ascend and do not overlap, or else in loose.
	unread []unreadBlock
	loose  map[format.Ref]*strand
}

// strand is a run of revisions in which each has only the one before as its previous.
type strand struct {
	from        []place // the previous revisions of its first
	first, last uint64
	pieces      []piece
}

// place is a revision's position in a chain.
type place struct {
	strand *strand
	seq    uint64
}

// piece is one link of a strand, or a whole block of them.
type piece struct {
	first uint64
	link  *format.Link
	block *Block
}

type unreadBlock struct {
	*Block
	strand *strand
}

func (c *chain) top() uint64 {
	if len(c.tips) == 0 {
		return 0
	}
	return c.tips[len(c.tips)-1].Seq
}

// locate returns the strand that has a revision, or nil.
func (c *chain) locate(r format.Ref) *strand {
	if r.Seq > c.top() || r.Seq == 0 {
		return nil
	}
	if n := c.graph.nodes[r.Hash]; n != nil && n.Ref == r {
		return n.strand
	}
	if s := c.loose[r]; s != nil {
		return s
	}
	i, _ := slices.BinarySearchFunc(c.unread, r.Seq, func(b unreadBlock, seq uint64) int { return cmp.Compare(b.Last, seq) })
	if i == len(c.unread) || r.Seq < c.unread[i].First {
		return nil
	}
	b := c.unread[i]
	hash := b.End
	if r.Seq != b.Last {
		links := c.graph.open(b.Block)
		if len(links) == 0 {
			return nil
		}
		hash = links[r.Seq-b.First].Hash
	}
	if hash != r.Hash {
		return nil
	}
	return b.strand
}

// extend adds a link, which becomes a tip. It returns the link's strand, or nil if a previous revision is not held.
func (c *chain) extend(link *format.Link) *strand {
	s := c.attach(piece{first: link.Seq, link: link})
	if s != nil {
		c.tips = slices.DeleteFunc(slices.Clone(c.tips), func(t format.Ref) bool { return slices.Contains(link.Previous, t) })
		c.tips = append(c.tips, link.Ref)
		slices.SortFunc(c.tips, format.Ref.Compare)
	}
	return s
}

// ends returns the revisions that a piece starts after, and its last.
func (p piece) ends() (previous []format.Ref, end format.Ref) {
	if b := p.block; b != nil {
		return b.previous(), format.Ref{Author: b.Author, Seq: b.Last, Hash: b.End}
	}
	return p.link.Previous, p.link.Ref
}

// tipsOf returns the ends of those pieces that no other starts after, ascending.
func tipsOf(pieces []piece) []format.Ref {
	tips := map[format.Ref]bool{}
	for _, p := range pieces { // Each comes after those that it starts after.
		previous, end := p.ends()
		for _, r := range previous {
			delete(tips, r)
		}
		tips[end] = true
	}
	return slices.SortedFunc(maps.Keys(tips), format.Ref.Compare)
}

// attach is extend for any piece, and leaves the tips alone.
func (c *chain) attach(p piece) *strand {
	previous, end := p.ends()
	var from []place
	for _, r := range previous {
		s := c.locate(r)
		if s == nil {
			return nil
		}
		from = append(from, place{s, r.Seq})
	}
	var s *strand
	if len(from) == 1 && from[0].seq == from[0].strand.last {
		s = from[0].strand
	} else {
		s = &strand{from: from, first: p.first}
		c.strands = append(c.strands, s)
	}
	s.pieces, s.last = append(s.pieces, p), end.Seq
	return s
}

// addBlocks gives an empty chain the links of some blocks, and reports whether each had its
// previous ones. A straight block that overlaps no other is left unread.
func (c *chain) addBlocks(blocks []Block) (closed bool) {
	slices.SortFunc(blocks, func(a, b Block) int { return cmp.Or(cmp.Compare(a.First, b.First), a.Chunk.Compare(b.Chunk)) })
	blocks = slices.Compact(blocks)
	var pieces []piece
	for i := range blocks {
		b := &blocks[i]
		overlaps := b.First <= c.floor || i+1 < len(blocks) && blocks[i+1].First <= b.Last
		c.floor = max(c.floor, b.Last)
		if b.Straight && !overlaps {
			pieces = append(pieces, piece{first: b.First, block: b})
			continue
		}
		links := c.graph.open(b)
		for j := range links {
			pieces = append(pieces, piece{first: links[j].Seq, link: &links[j]})
		}
	}
	slices.SortStableFunc(pieces, func(a, b piece) int { return cmp.Compare(a.first, b.first) })
	// The tips are found once, since a false spine can have as many as it has links.
	c.tips, c.loose = tipsOf(pieces), map[format.Ref]*strand{}
	for i, p := range pieces {
		var s *strand
		if b := p.block; b != nil {
			s = c.attach(p)
			c.unread = append(c.unread, unreadBlock{b, s})
		} else if s = c.loose[p.link.Ref]; s == nil {
			s = c.attach(p)
			c.loose[p.link.Ref] = s
		}
		if s == nil {
			c.tips = tipsOf(pieces[:i])
			return false
		}
	}
	return true
}

// piecesIn returns the pieces of a strand that have a number from first to last.
func (s *strand) piecesIn(first, last uint64) []piece {
	if first > min(last, s.last) {
		return nil
	}
	bySeq := func(p piece, seq uint64) int { return cmp.Compare(p.first, seq) }
	start, exact := slices.BinarySearchFunc(s.pieces, first, bySeq)
	if !exact && start > 0 {
		start--
	}
	end, _ := slices.BinarySearchFunc(s.pieces, last+1, bySeq)
	return s.pieces[start:end]
}

// links yields a strand's links with the numbers from first to last.
func (c *chain) links(s *strand, first, last uint64) iter.Seq[format.Link] {
	return func(yield func(format.Link) bool) {
		for _, p := range s.piecesIn(first, last) {
			if p.link != nil {
				if !yield(*p.link) {
					return
				}
				continue
			}
			links := c.graph.open(p.block)
			for i := max(first, p.first) - p.first; i < uint64(len(links)) && links[i].Seq <= last; i++ {
				if !yield(links[i]) {
					return
				}
			}
		}
	}
}
