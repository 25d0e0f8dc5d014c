package server

import "keystead.example/keystead/internal/proto/wire"

// mustWait reports whether an earlier request is still under way. If so, the
// link is resumed when that ends.
func (c *conn) mustWait() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = c.request != noRequest
	return c.waiting
}

// startRequest has the handler answer m, of size bytes, once it gets a turn.
func (c *conn) startRequest(m wire.Message, size int, t *turns) {
	gone := make(chan struct{})
	c.setRequest(serving, gone)
	c.charge(size)
	c.server.workers.Go(func() {
		t.with(c.channel.name, gone, func() { c.reply(c.outbound(c.server.handler.Serve(c, m))) })
		c.charge(-size)
		c.setRequest(replying, nil)
		c.link.flush()
	})
}

func (c *conn) reply(m wire.Message) {
	if r, ok := m.(*wire.Refusal); ok && r.Code != wire.RefusedFull {
		c.finish(r)
		return
	}
	c.spend(c.enqueue(m))
}

func (c *conn) setRequest(state requestState, gone chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.request, c.gone = state, gone
}
