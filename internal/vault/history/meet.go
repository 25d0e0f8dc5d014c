package history

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Meet returns the tips of an author's revisions that a and b are both proved to contain.
func (g *Graph) Meet(author format.DeviceID, a, b []format.Ref) (tips []format.Ref) {
	c, x, y := g.peek(author), g.Cover(author, a, Proved), g.Cover(author, b, Proved)
	for _, s := range c.strands {
		if end := min(x.end(s), y.end(s)); end >= s.first {
			for l := range c.links(s, end, end) {
				tips = append(tips, l.Ref)
			}
		}
	}
	slices.SortFunc(tips, format.Ref.Compare)
	return g.Ends(tips)
}
