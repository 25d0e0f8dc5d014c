// Package history is the graph of a vault's revisions: which a device holds,
// where each author's chain ends, and what another frontier lacks. It knows
// nothing of signatures, members or records.
package history

import (
	"cmp"
	"errors"
	"slices"

	"keystead.example/keystead/internal/format"
)

// Node is a stored revision, without its bytes.
type Node struct {
	format.Ref
	Kind    format.Kind
	Parents []format.Ref
	Chunks  []format.Hash
	Carries *format.Ref // the orphan that an edit writes again
	Time    int64       // its author's clock
	Stored  int64       // this device's clock when it arrived
	Pos     uint64      // its place in this device's log; parents come first
	Size    int
	Local   bool // written on this device

	Original    *format.Ref // of an edit that is a copy
	BodyVersion uint8
}

type chain struct {
	nodes    []*Node // in log order
	tips     []format.Ref
	erased   []format.Ref // the tips of what the bases have
	floor    uint64       // and their highest sequence number
	branched bool         // otherwise nodes[i] has sequence number floor+1+i
}

func (c *chain) top() uint64 {
	if len(c.tips) == 0 {
		return 0
	}
	return c.tips[len(c.tips)-1].Seq
}

// Graph is a set of revisions closed under ancestry. Those in its bases have been
// erased in favour of checkpoints.
type Graph struct {
	bases   []Base
	nodes   map[format.Hash]*Node
	log     []*Node
	chains  map[format.DeviceID]*chain
	authors []format.DeviceID // ascending
}

// New returns a graph that holds its bases and nothing else.
func New(bases ...Base) *Graph {
	g := &Graph{bases: bases, nodes: map[format.Hash]*Node{}, chains: map[format.DeviceID]*chain{}}
	for _, b := range bases {
		for _, t := range b.Tips {
			c := g.chain(t.Author)
			c.floor = max(c.floor, t.Seq)
			if !slices.ContainsFunc(bases, func(o Base) bool { return o.buries(b, t) }) {
				c.erased = append(c.erased, t)
			}
		}
	}
	for _, c := range g.chains {
		slices.SortFunc(c.erased, format.Ref.Compare)
		c.erased = slices.Compact(c.erased)
		c.tips, c.branched = c.erased, len(c.erased) > 1
	}
	return g
}

func (g *Graph) chain(author format.DeviceID) *chain {
	c := g.chains[author]
	if c == nil {
		c = new(chain)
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

// Log returns every stored revision, parents first. The caller must not change it.
func (g *Graph) Log() []*Node { return g.log }

// Chain returns one author's stored revisions, parents first.
func (g *Graph) Chain(author format.DeviceID) []*Node { return g.peek(author).nodes }

// Authors returns everyone who has written, ascending.
func (g *Graph) Authors() []format.DeviceID { return g.authors }

// ErasedTips returns the ends of the part of an author's chain that is erased.
func (g *Graph) ErasedTips(author format.DeviceID) []format.Ref { return g.peek(author).erased }

// Floor returns the highest sequence number of an author's that is erased.
func (g *Graph) Floor(author format.DeviceID) uint64 { return g.peek(author).floor }

// Top returns an author's highest sequence number.
func (g *Graph) Top(author format.DeviceID) uint64 { return g.peek(author).top() }

// Branched reports whether an author's chain has had two tips since its floor.
func (g *Graph) Branched(author format.DeviceID) bool { return g.peek(author).branched }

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
func (g *Graph) Head() format.Hash { return format.Sum("head", format.Encode(g.Frontier())) }

// InBase reports whether a revision is erased.
func (g *Graph) InBase(r format.Ref) bool {
	return r.Seq <= g.Floor(r.Author) && slices.ContainsFunc(g.bases, func(b Base) bool { return b.Has(r) })
}

// Holds reports whether a revision is stored or erased.
func (g *Graph) Holds(r format.Ref) bool {
	if g.InBase(r) {
		return true
	}
	n := g.nodes[r.Hash]
	return n != nil && n.Ref == r
}

// HoldsAll reports whether the graph contains a frontier.
func (g *Graph) HoldsAll(refs []format.Ref) bool {
	return !slices.ContainsFunc(refs, func(r format.Ref) bool { return !g.Holds(r) })
}

// ErrTooManyBranches refuses a revision that would open one branch too many.
var ErrTooManyBranches = errors.New("its author has too many open branches")

// Add stores a revision that is not held and whose parents are. If its author has
// signed another revision with the same sequence number, Add returns that twin.
func (g *Graph) Add(n *Node) (twin *Node, err error) {
	c := g.chain(n.Author)
	tips := slices.DeleteFunc(slices.Clone(c.tips), func(t format.Ref) bool { return slices.Contains(n.Parents, t) })
	if len(tips) >= format.MaxTips {
		return nil, ErrTooManyBranches
	}
	if n.Seq <= c.top() {
		if i := slices.IndexFunc(c.nodes, func(o *Node) bool { return o.Seq == n.Seq }); i >= 0 {
			twin = c.nodes[i]
		}
	}
	c.tips = tips
	c.tips = append(c.tips, n.Ref)
	slices.SortFunc(c.tips, format.Ref.Compare)
	c.branched = c.branched || len(c.tips) > 1
	c.nodes = append(c.nodes, n)
	g.log = append(g.log, n)
	g.nodes[n.Hash] = n
	return twin, nil
}
