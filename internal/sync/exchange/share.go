package exchange

import (
	"cmp"
	"slices"
)

// claim is what one peer lacks, in the order in which it can use it.
type claim struct {
	queue []*Part
	// least is how many parts it takes to get the peer any further.
	least        int
	bytes, count int // that it has had
}

// slot is a deposit that is being filled.
type slot struct {
	taken                []*Part
	bytes, count, packed int // that are left
}

// take adds all of some parts on behalf of a claim, or none if they do not fit.
func (s *slot) take(c *claim, n int) bool {
	fresh := slices.DeleteFunc(slices.Clone(c.queue[:n]), func(p *Part) bool { return slices.Contains(s.taken, p) })
	var bytes, packed int
	for _, p := range fresh {
		bytes, packed = bytes+sealedSize(int(p.Size)), packed+len(p.chunks)
	}
	if bytes > s.bytes || len(fresh) > s.count || packed > s.packed {
		return false
	}
	s.taken, s.bytes, s.count, s.packed = append(s.taken, fresh...), s.bytes-bytes, s.count-len(fresh), s.packed-packed
	c.queue, c.bytes, c.count = c.queue[n:], c.bytes+bytes, c.count+len(fresh)
	return true
}

// takeFront adds as many of a claim's parts as fit.
func (s *slot) takeFront(c *claim) {
	for len(c.queue) > 0 && s.take(c, 1) {
	}
}

// crowdsOut reports whether a part fits in a number of bytes by itself, and not behind some others.
func crowdsOut(ahead []*Part, part *Part, bytes int) bool {
	left := bytes - sealedSize(int(part.Size))
	fits := left >= 0
	for _, p := range ahead {
		left -= sealedSize(int(p.Size))
	}
	return fits && left < 0
}

// share takes parts from the fronts of some queues, within a number of bytes and of parts. First each in turn gets the
// least that helps, since a plan has no memory and a share that is too small would stay so. Then the one that has
// had the least bytes or parts goes next. Nothing is taken from behind a part that did not fit.
// Promised parts give way only to the first claim's least, for which their spare has room unless the quota is tiny.
func share(claims []*claim, promised []*Part, bytes, count int) []*Part {
	s := slot{bytes: bytes, count: count, packed: maxPacked}
	fits := s.take(claims[0], claims[0].least)
	if !fits { // Acts may fill several deposits. The first claim then has all the room, and no later one goes ahead of another.
		s.takeFront(claims[0])
	}
	s.takeFront(&claim{queue: promised})
	for _, c := range claims[1:] {
		fits = fits && s.take(c, c.least)
	}
	had := func(c *claim) int64 { return max(int64(c.bytes)*int64(count), int64(c.count)*int64(bytes)) }
	for {
		if claims = slices.DeleteFunc(claims, func(c *claim) bool { return len(c.queue) == 0 }); len(claims) == 0 {
			return s.taken
		}
		if c := slices.MinFunc(claims, func(a, b *claim) int { return cmp.Compare(had(a), had(b)) }); !s.take(c, 1) {
			c.queue = nil
		}
	}
}
