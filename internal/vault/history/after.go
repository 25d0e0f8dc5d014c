package history

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// After returns the stored revisions whose authors had seen one of some revisions when they wrote them.
// It is not exact if history has been erased since: the revisions that led back to those may be gone.
func (g *Graph) After(some []*format.Revision) (after map[format.Hash]bool, exact bool) {
	after, exact = map[format.Hash]bool{}, true
	for _, r := range some {
		after[r.Hash] = true
		exact = exact && r.Seq > g.Floor(r.Author)
	}
	for _, n := range g.Log() {
		if slices.ContainsFunc(n.Parents, func(p format.Ref) bool { return after[p.Hash] }) {
			after[n.Hash] = true
		}
	}
	return after, exact
}
