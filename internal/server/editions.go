package server

import "keystead.example/keystead/internal/proto/wire"

// handOn answers a request for the server list. A connection gets one answer, so that none can have many queued.
func (c *conn) handOn(m *wire.AskEdition, b *batch) {
	answer := new(wire.Edition)
	if c.askedEdition = true; c.server.edition != nil {
		answer.Data = c.server.edition(m.Outline)
	}
	b.cost += requestCost + c.enqueue(c.outbound(answer))
	b.touch(c)
}
