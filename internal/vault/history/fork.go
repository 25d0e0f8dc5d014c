package history

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// This file finds the evidence that an author has used one sequence number twice.

// Repeats counts an author's revisions beyond one for each number. It is zero for a device
// that was never restored or copied.
func (g *Graph) Repeats(author format.DeviceID) uint64 {
	c, total := g.peek(author), uint64(0)
	for _, s := range c.strands {
		total += s.last - s.first + 1
	}
	return total - c.top()
}

// Twins returns two revisions of an author's with one number, if there are any.
func (g *Graph) Twins(author format.DeviceID) (twins []format.Ref) {
	c := g.peek(author)
	for _, s := range slices.Backward(c.strands) {
		for _, other := range c.strands {
			// The highest number that they share is nearest to a signature.
			seq := min(s.last, other.last)
			if other == s || seq < max(s.first, other.first) {
				continue
			}
			for _, l := range slices.AppendSeq(slices.Collect(c.links(s, seq, seq)), c.links(other, seq, seq)) {
				twins = append(twins, l.Ref)
			}
			return twins
		}
	}
	return nil
}

// PathUp returns links from a revision up to the first that passes, each a previous one of the next.
// It returns nil if it comes to a tip first.
func (g *Graph) PathUp(from format.Ref, pass func(format.Ref) bool) (path []format.Link) {
	c := g.peek(from.Author)
	for s, seq := c.locate(from), from.Seq; s != nil; {
		for l := range c.links(s, seq, s.last) {
			if path = append(path, l); pass(l.Ref) {
				return path
			}
		}
		end := place{s, s.last}
		i := slices.IndexFunc(c.strands, func(next *strand) bool { return slices.Contains(next.from, end) })
		if i < 0 {
			break
		}
		s, seq = c.strands[i], c.strands[i].first
	}
	return nil
}
