package history

import (
	"cmp"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Trust says what to assume of a tip that the graph does not hold.
type Trust bool

const (
	// Proved counts only what hashes show: an unknown tip covers nothing.
	Proved Trust = false
	// Likely takes an unknown tip beyond ours to extend our chain. The side that
	// is ahead can check that, and says so if it is wrong.
	Likely Trust = true
)

// Cover is the part of one author's chain that some tips contain. It is valid until the graph changes.
type Cover struct {
	chain *chain
	// upTo bounds the numbers covered in every strand, and reach those in each of several.
	upTo  uint64
	reach map[*strand]uint64
}

func (c Cover) end(s *strand) uint64 { return min(max(c.upTo, c.reach[s]), s.last) }

// Prefix returns a number up to which it includes every revision.
func (c Cover) Prefix() uint64 { return c.upTo }

// Has reports whether the cover includes n, which must be by the cover's author.
func (c Cover) Has(n *Node) bool { return n.Seq <= c.end(n.strand) }

// HasRef is Has for a revision that may be held only as a link, or not at all.
func (c Cover) HasRef(r format.Ref) bool {
	if c.reach == nil && r.Seq > c.upTo {
		return false
	}
	s := c.chain.locate(r)
	return s != nil && r.Seq <= c.end(s)
}

// Cover finds which of an author's revisions are, or lead to, one of tips.
// Tips of other authors are ignored.
func (g *Graph) Cover(author format.DeviceID, tips []format.Ref, trust Trust) Cover {
	c := g.peek(author)
	cover := Cover{chain: c}
	var todo []place
	for _, t := range tips {
		if t.Author != author {
			continue
		}
		switch s := c.locate(t); {
		case s == nil && trust == Likely && t.Seq > c.top():
			return Cover{chain: c, upTo: t.Seq}
		case s == nil:
		case len(c.strands) == 1:
			cover.upTo = max(cover.upTo, t.Seq)
		default:
			todo = append(todo, place{s, t.Seq})
		}
	}
	if todo != nil {
		cover.reach = map[*strand]uint64{}
	}
	for len(todo) > 0 {
		p := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if cover.reach[p.strand] == 0 {
			todo = append(todo, p.strand.from...)
		}
		cover.reach[p.strand] = max(cover.reach[p.strand], p.seq)
	}
	return cover
}

// Covers reports whether tips contain the stored revision n.
func (g *Graph) Covers(tips []format.Ref, n *Node, trust Trust) bool {
	return g.Cover(n.Author, tips, trust).Has(n)
}

// Set is the revisions that some tips are proved to contain. It is valid until the graph changes.
type Set struct {
	graph  *Graph
	tips   []format.Ref
	covers map[format.DeviceID]Cover
}

// Under returns the set that some tips contain.
func (g *Graph) Under(tips []format.Ref) Set { return Set{g, tips, map[format.DeviceID]Cover{}} }

// Has reports whether a revision is in the set.
func (s Set) Has(r format.Ref) bool {
	cover, ok := s.covers[r.Author]
	if !ok {
		cover = s.graph.Cover(r.Author, s.tips, Proved)
		s.covers[r.Author] = cover
	}
	return cover.HasRef(r)
}

// Between yields the links of an author that upper contains and lower does not.
func (g *Graph) Between(author format.DeviceID, lower, upper []format.Ref) iter.Seq[format.Link] {
	return func(yield func(format.Link) bool) {
		c, from, to := g.peek(author), g.Cover(author, lower, Proved), g.Cover(author, upper, Proved)
		for _, s := range c.strands {
			for l := range c.links(s, from.end(s)+1, to.end(s)) {
				if !yield(l) {
					return
				}
			}
		}
	}
}

// EditsOutside counts the edits of an author, whole or only links, that tips are not proved to contain.
func (g *Graph) EditsOutside(author format.DeviceID, tips []format.Ref) (count int) {
	c, cover := g.peek(author), g.Cover(author, tips, Proved)
	for _, s := range c.strands {
		first := cover.end(s) + 1
		for _, p := range s.piecesIn(first, s.last) {
			switch {
			case p.link != nil:
				count += countEdits([]format.Link{*p.link})
			case first <= p.first:
				count += p.block.Edits
			default:
				count += countEdits(slices.Collect(c.links(s, first, p.block.Last)))
			}
		}
	}
	return count
}

// Outside returns the stored revisions of one author that tips do not contain, in order
// of number. The caller must not change the result.
func (g *Graph) Outside(author format.DeviceID, tips []format.Ref, trust Trust) []*Node {
	c, cover := g.peek(author), g.Cover(author, tips, trust)
	if cover.reach != nil {
		return slices.DeleteFunc(slices.Clone(c.nodes), cover.Has)
	}
	i, _ := slices.BinarySearchFunc(c.nodes, cover.upTo+1, func(n *Node, seq uint64) int { return cmp.Compare(n.Seq, seq) })
	return c.nodes[i:]
}

// Lacking returns every stored revision that a frontier does not contain, in the log's order.
func (g *Graph) Lacking(frontier []format.Ref, trust Trust) []*Node {
	var nodes []*Node
	for _, a := range g.authors {
		nodes = mergeByPos(nodes, g.Outside(a, frontier, trust))
	}
	if !slices.IsSortedFunc(nodes, ByPos) { // A chain has branches, or holes that were filled later.
		slices.SortFunc(nodes, ByPos)
	}
	return nodes
}

// mergeByPos adds more to some nodes. If both are in the log's order, so is the result.
func mergeByPos(nodes, more []*Node) []*Node {
	i, j := len(nodes), len(more)
	nodes = append(nodes, more...)
	for j > 0 {
		if i > 0 && nodes[i-1].Pos > more[j-1].Pos {
			nodes[i+j-1], i = nodes[i-1], i-1
		} else {
			nodes[i+j-1], j = more[j-1], j-1
		}
	}
	return nodes
}

// Of returns an author's references among some.
func Of(refs []format.Ref, author format.DeviceID) (own []format.Ref) {
	for _, r := range refs {
		if r.Author == author {
			own = append(own, r)
		}
	}
	return own
}

// TopOf returns the highest sequence number that a frontier has for an author.
func TopOf(frontier []format.Ref, author format.DeviceID) (top uint64) {
	for _, t := range frontier {
		if t.Author == author {
			top = max(top, t.Seq)
		}
	}
	return top
}

// Lead counts the revisions that the graph holds and a frontier is likely to lack.
func (g *Graph) Lead(frontier []format.Ref) (count int) {
	for _, a := range g.authors {
		cover := g.Cover(a, frontier, Likely)
		for _, s := range cover.chain.strands {
			count += int(s.last - max(cover.end(s), s.first-1))
		}
	}
	return count
}

// Lag estimates how many revisions a frontier holds and the graph lacks. It is
// zero exactly when the graph contains the frontier.
func (g *Graph) Lag(frontier []format.Ref) (count int) {
	for _, t := range frontier {
		if !g.Holds(t) {
			count += int(min(t.Seq-min(t.Seq-1, g.Top(t.Author)), 1<<24))
		}
	}
	return count
}

// Ends returns those of some held revisions that lead to none of the others.
func (g *Graph) Ends(refs []format.Ref) []format.Ref {
	var previous []format.Ref
	for i, r := range refs {
		// References ascend, so only one after another by the same author can follow any.
		if i > 0 && refs[i-1].Author == r.Author {
			link, _ := g.Link(r)
			previous = append(previous, link.Previous...)
		}
	}
	return slices.DeleteFunc(slices.Clone(refs), g.Under(previous).Has)
}
