// Package history is the graph of a vault's revisions: which a device holds,
// where each author's chain ends, and what another frontier lacks. It knows
// nothing of signatures, members or records.
//
// A revision is held either as a node, which is stored whole, or only as a link in
// the spine of a checkpoint. Every answer is exact for both, at any age.
package history

import (
	"cmp"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Node is a stored revision, without its bytes.
type Node struct {
	format.Link
	Kind    format.Kind
	Parents []format.Ref
	Chunks  []format.Hash
	Time    int64  // its author's clock
	Stored  int64  // this device's clock when it arrived
	Pos     uint64 // its place in this device's log
	Size    int
	Local   bool // written on this device

	Original    *format.Ref // of an edit that is a copy
	BodyVersion uint8
	More        bool // the edit goes on in its author's next revision
	Continues   bool // the edit began in its author's previous revision

	strand *strand
}

// ByPos orders nodes as the log does.
func ByPos(a, b *Node) int { return cmp.Compare(a.Pos, b.Pos) }

// Graph is a set of revisions that holds, with each, all the earlier ones of its author.
type Graph struct {
	read    func(chunk format.Hash) []byte
	opened  map[format.Hash][]format.Link // blocks that were read lately
	needed  map[format.Hash]bool          // blocks that answers have needed since TakeNeeded
	nodes   map[format.Hash]*Node
	log     []*Node
	chains  map[format.DeviceID]*chain
	authors []format.DeviceID // ascending
}

// New returns a graph that holds the links of some spines, and no node. read returns a block's
// bytes, and is called only when an answer needs them.
func New(read func(chunk format.Hash) []byte, spines ...Spine) *Graph {
	g := &Graph{read: read, nodes: map[format.Hash]*Node{}, chains: map[format.DeviceID]*chain{}}
	byAuthor := map[format.DeviceID][]Block{}
	for _, b := range slices.Concat(spines...) {
		byAuthor[b.Author] = append(byAuthor[b.Author], b)
	}
	for author, blocks := range byAuthor {
		g.chain(author).addBlocks(blocks)
	}
	return g
}

func (g *Graph) chain(author format.DeviceID) *chain {
	c := g.chains[author]
	if c == nil {
		c = &chain{graph: g, author: author}
		g.chains[author] = c
		i, _ := slices.BinarySearchFunc(g.authors, author, format.DeviceID.Compare)
		g.authors = slices.Insert(g.authors, i, author)
	}
	return c
}

var none = new(chain)

func (g *Graph) peek(author format.DeviceID) *chain { return cmp.Or(g.chains[author], none) }

// Get returns a stored revision, or nil.
func (g *Graph) Get(h format.Hash) *Node { return g.nodes[h] }

// Log returns every stored revision, in order of arrival. Parents come first, unless they were
// held as links by then. The caller must not change it.
func (g *Graph) Log() []*Node { return g.log }

// Chain returns one author's stored revisions, in order of number.
func (g *Graph) Chain(author format.DeviceID) []*Node { return g.peek(author).nodes }

// Authors returns everyone who has written, ascending.
func (g *Graph) Authors() []format.DeviceID { return g.authors }

// Floor returns the highest sequence number of an author's that a spine has.
func (g *Graph) Floor(author format.DeviceID) uint64 { return g.peek(author).floor }

// Top returns an author's highest sequence number.
func (g *Graph) Top(author format.DeviceID) uint64 { return g.peek(author).top() }

// Tips returns the ends of an author's chain, ascending.
func (g *Graph) Tips(author format.DeviceID) []format.Ref { return g.peek(author).tips }

// Frontier returns every tip, ascending.
func (g *Graph) Frontier() []format.Ref {
	refs := make([]format.Ref, 0, len(g.authors))
	for _, a := range g.authors {
		refs = append(refs, g.chains[a].tips...)
	}
	return refs
}

// Head returns the hash of the frontier.
func (g *Graph) Head() format.Hash { return HeadOf(g.Frontier()) }

// HeadOf returns the hash of a frontier.
func HeadOf(frontier []format.Ref) format.Hash { return format.Sum("head", format.Encode(frontier)) }

// HeadAt returns the head without the nodes past a place in the log. It is what Head gave then, unless later ones are erased.
func (g *Graph) HeadAt(pos uint64) format.Hash {
	refs := g.Frontier()
	for _, n := range g.log {
		if n.Pos > pos {
			refs = append(refs, n.Previous...)
		}
	}
	refs = slices.DeleteFunc(refs, func(r format.Ref) bool { n := g.nodes[r.Hash]; return n != nil && n.Pos > pos })
	slices.SortFunc(refs, format.Ref.Compare)
	return HeadOf(g.Ends(slices.Compact(refs)))
}

// Holds reports whether a revision is in the graph, as a node or as a link.
func (g *Graph) Holds(r format.Ref) bool { return g.peek(r.Author).locate(r) != nil }

// HoldsAll reports whether the graph contains a frontier.
func (g *Graph) HoldsAll(refs []format.Ref) bool {
	return !slices.ContainsFunc(refs, func(r format.Ref) bool { return !g.Holds(r) })
}

// Link returns the link of a revision that the graph holds.
func (g *Graph) Link(r format.Ref) (format.Link, bool) {
	c := g.peek(r.Author)
	if s := c.locate(r); s != nil {
		for l := range c.links(s, r.Seq, r.Seq) {
			return l, true
		}
	}
	return format.Link{}, false
}

// ErrTooManyBranches refuses a revision that would open one branch too many.
var ErrTooManyBranches = errors.New("its author has too many open branches")

var errUnattached = errors.New("a revision whose author's previous one is missing")

// Add stores a revision that is no node yet. It is either held as a link, or its author's previous ones are held.
func (g *Graph) Add(n *Node) error {
	c := g.chain(n.Author)
	if n.strand = c.locate(n.Ref); n.strand == nil {
		closes := func(t format.Ref) bool { return slices.Contains(n.Previous, t) }
		if len(c.tips) >= format.MaxTips && !slices.ContainsFunc(c.tips, closes) {
			return ErrTooManyBranches
		}
		if n.strand = c.extend(&n.Link); n.strand == nil {
			return errUnattached
		}
	}
	i := len(c.nodes)
	if i > 0 && c.nodes[i-1].Seq >= n.Seq {
		i, _ = slices.BinarySearchFunc(c.nodes, n, func(a, b *Node) int { return a.Compare(b.Ref) })
	}
	c.nodes = slices.Insert(c.nodes, i, n)
	g.log, g.nodes[n.Hash] = append(g.log, n), n
	return nil
}

// Find searches an author's links, newest first, for a revision of which only the hash is known.
func (g *Graph) Find(author format.DeviceID, h format.Hash) (format.Link, bool) {
	c := g.peek(author)
	for _, s := range slices.Backward(c.strands) {
		last := s.last
		for _, p := range slices.Backward(s.pieces) {
			for l := range c.links(s, p.first, last) {
				if l.Hash == h {
					return l, true
				}
			}
			last = p.first - 1
			g.Release()
		}
	}
	return format.Link{}, false
}
