package history

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// After returns the stored revisions whose authors had seen one of some revisions when they wrote them.
// It may lack some if history has been erased since: the revisions that led back to those may be gone.
func (g *Graph) After(some []*format.Revision) map[format.Hash]bool {
	after := map[format.Hash]bool{}
	for _, r := range some {
		after[r.Hash] = true
	}
	for _, n := range g.Log() {
		if slices.ContainsFunc(n.Parents, func(p format.Ref) bool { return after[p.Hash] }) {
			after[n.Hash] = true
		}
	}
	return after
}
