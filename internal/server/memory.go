package server

import (
	"cmp"
	"slices"
)

// charge counts n more bytes, or fewer, as held for c.
func (c *conn) charge(n int) {
	c.memory.Add(int64(n))
	c.server.memory.Add(int64(n))
	if c.account != nil {
		c.account.site().memory.Add(int64(n))
	}
}

// hasRoom reports whether c may hold n more bytes. Bulk stops short of the
// limits, so that attachments never crowd out a password.
//
// A connection may hold an eighth of what the others leave, so the largest stop first and leave room for the rest.
// A site that has more than an eighth of all must leave half of all to other sites.
func (c *conn) hasRoom(n int, bulk bool) bool {
	limit := c.server.limits.Memory
	spare := limit - c.server.memory.Load() - int64(n)
	if bulk {
		spare -= limit / 8
	}
	if c.account == nil {
		return spare >= 0
	} else if c.siteMemory() > limit/8 {
		spare -= limit / 2
	}
	own := c.memory.Load() + int64(n)
	return own <= (spare+own)/8
}

func (c *conn) siteMemory() int64 {
	if c.account == nil {
		return 0
	}
	return c.account.site().memory.Load()
}

// chargeTLS follows the input buffer of crypto/tls, which grows to the largest
// record that it has seen and never shrinks, by the size of the reads it makes.
// An address is not charged, since its devices cannot give the memory back.
// The read itself counts against the rates, since a record may hold just one byte.
func (c *conn) chargeTLS(read int) {
	const usual = 2 << 10
	c.reads++
	if more := read - usual - c.tlsBuffer; more > 0 {
		c.tlsBuffer += more
		c.memory.Add(int64(more))
		c.server.memory.Add(int64(more))
	}
}

// shed closes the connections that hold the most once three quarters of the
// memory is taken, until half of it is free. The busy ones of sites with more than an eighth go first.
func (s *Server) shed(conns []*conn) {
	used := s.memory.Load()
	if used <= s.limits.Memory/4*3 {
		return
	}
	type holder struct {
		conn        *conn
		bytes, rank int64
	}
	var holders []holder
	for _, c := range conns {
		if bytes := c.memory.Load(); bytes > 0 {
			holders = append(holders, holder{c, bytes, bytes})
			if bytes > 2*chunkSize && c.siteMemory() > s.limits.Memory/8 {
				holders[len(holders)-1].rank += s.limits.Memory
			}
		}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.rank, a.rank) })
	for _, h := range holders {
		if used <= s.limits.Memory/2 {
			return
		}
		used -= h.bytes
		h.conn.abort(s.metrics.closed.memory)
	}
}
