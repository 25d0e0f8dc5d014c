package server

import "keystead.example/keystead/internal/proto/wire"

// maxFollowers and maxFollowerBytes bound the requests that one connection may have waiting for a commit.
const maxFollowers, maxFollowerBytes = 16, 4 << 20

// followers are the requests that have come while an Upload waits for the disk. They share the next commit, so that a
// slow disk does not cost a transfer an fsync for each. All but the last are Uploads, whose answers are small.
type followers struct {
	requests []wire.Message
	bytes    int
}

func isUpload(m wire.Message) bool {
	_, ok := m.(*wire.Upload)
	return ok
}

func (f *followers) admits(h wire.Header) bool {
	if f == nil || h.Type == wire.TypeFetchRange {
		return false
	}
	n := len(f.requests)
	return n < maxFollowers && f.bytes+h.Body <= maxFollowerBytes && (n == 0 || isUpload(f.requests[n-1]))
}

// mustWait reports whether a request cannot be taken until an earlier one has ended. If so, the link is resumed then.
func (c *conn) mustWait(h wire.Header) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	follows := c.behind.admits(h) && c.queue.lane(fromServer) == nil && c.hasAmpleRoom()
	c.waiting = c.request != noRequest && !follows
	return c.waiting
}

// hasAmpleRoom reports whether c may hold what could as well wait in the network. When memory is short, connections are closed.
func (c *conn) hasAmpleRoom() bool {
	limit := c.server.limits.Memory / 4
	return c.server.memory.Load() <= limit && c.siteMemory() <= limit/8
}

// startRequest has the handler answer m, of size bytes, once it gets a turn.
func (c *conn) startRequest(m wire.Message, size int, t *turns) {
	c.charge(size)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.behind; f != nil {
		f.requests, f.bytes = append(f.requests, m), f.bytes+size
		return
	}
	gone, next := make(chan struct{}), &followers{[]wire.Message{m}, size}
	c.request, c.gone = serving, gone
	c.gatherBehind(m)
	c.server.workers.Go(func() {
		for next != nil {
			t.with(c, gone, func() { c.serve(next.requests) })
			c.charge(-next.bytes)
			next = c.nextRequests()
		}
	})
}

// gatherBehind lets requests follow m, if they may. It needs the lock.
func (c *conn) gatherBehind(m wire.Message) {
	if _, ok := c.server.handler.(GroupServer); ok && isUpload(m) {
		c.behind = new(followers)
	}
}

// nextRequests sends the answers so far, and returns the requests that have come meanwhile, or nil.
func (c *conn) nextRequests() (next *followers) {
	c.mu.Lock()
	resume := false
	if next, c.behind = c.behind, nil; next == nil || len(next.requests) == 0 {
		next, c.request, c.gone = nil, replying, nil
	} else {
		c.gatherBehind(next.requests[len(next.requests)-1])
		resume, c.waiting = c.waiting, false
	}
	c.mu.Unlock()
	if c.link.flush(); resume {
		c.link.resume()
	}
	return next
}

func (c *conn) serve(requests []wire.Message) {
	if c.failed {
		return
	}
	if len(requests) == 1 {
		c.reply(c.outbound(c.server.handler.Serve(c, requests[0])))
		return
	}
	for _, m := range c.server.handler.(GroupServer).ServeAll(c, requests) {
		if !c.failed {
			c.reply(c.outbound(m))
		}
	}
}

func (c *conn) reply(m wire.Message) {
	if r, ok := m.(*wire.Refusal); ok && r.Code != wire.RefusedFull {
		c.failed = true
		c.finish(r)
		return
	}
	c.spend(c.enqueue(m))
}
