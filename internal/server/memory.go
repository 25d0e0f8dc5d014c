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
		c.account.memory.Add(int64(n))
	}
}

// hasRoom reports whether c may hold n more bytes. Bulk stops short of the
// limits, so that attachments never crowd out a password.
func (c *conn) hasRoom(n int, bulk bool) bool {
	limit := c.server.limits.Memory
	if bulk {
		limit -= limit / 8
	}
	return c.server.memory.Load()+int64(n) <= limit &&
		(c.account == nil || c.account.memory.Load()+int64(n) <= limit/8)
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
// memory is taken, until half of it is free.
func (s *Server) shed(conns []*conn) {
	used := s.memory.Load()
	if used <= s.limits.Memory/4*3 {
		return
	}
	type holder struct {
		conn  *conn
		bytes int64
	}
	holders := make([]holder, len(conns))
	for i, c := range conns {
		holders[i] = holder{c, c.memory.Load()}
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.bytes, a.bytes) })
	for _, h := range holders {
		if used <= s.limits.Memory/2 || h.bytes == 0 {
			return
		}
		used -= h.bytes
		h.conn.abort(s.metrics.closed.memory)
	}
}
