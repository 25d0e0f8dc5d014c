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
// A site may always have an eighth. Past that, each of its connections may hold an eighth of what is still spare,
// so the largest stop first and leave room for their neighbours. Only three eighths count as spare, since the
// collector can double what is held.
func (c *conn) hasRoom(n int, bulk bool) bool {
	limit, used := c.server.limits.Memory, c.server.memory.Load()+int64(n)
	spare := limit/8*3 - used
	if bulk {
		limit -= limit / 8
	} else {
		spare += limit / 16
	}
	return used <= limit && (c.siteMemory()+int64(n) <= limit/8 || c.account == nil || c.memory.Load()+int64(n) <= spare/8)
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
