package server

import "keystead.example/keystead/internal/wire"

// mustWait reports whether an earlier request is still under way. If so, the
// link is resumed when that ends.
func (c *conn) mustWait() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = c.request != noRequest
	return c.waiting
}

// startRequest has the handler answer m, of size bytes, once turns has room.
func (c *conn) startRequest(m wire.Message, size int, turns chan struct{}) {
	c.setRequest(serving)
	c.charge(size)
	c.server.workers.Go(func() {
		turns <- struct{}{}
		if !c.gone() {
			c.reply(c.outbound(c.server.handler.Serve(c, m)))
		}
		<-turns
		c.charge(-size)
		c.setRequest(replying)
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

func (c *conn) setRequest(state requestState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.request = state
}

func (c *conn) gone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.done
}
