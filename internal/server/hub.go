package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"keystead.example/keystead/internal/proto/wire"
)

// hub holds the channels that have a connection.
type hub struct {
	mu       sync.Mutex
	channels map[wire.Name]*channel
}

type channel struct {
	name    wire.Name
	lastID  uint32                  // guarded by hub.mu
	members atomic.Pointer[[]*conn] // replaced, never changed, so forwarding takes no lock
}

func (ch *channel) list() []*conn { return *ch.members.Load() }

// join adds c to the channel. If that is full, the member that has been silent
// the longest makes way and is returned: a phone that changes networks leaves
// dead connections behind, and they must not lock it out.
func (h *hub) join(c *conn, name wire.Name) (evicted *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ch := h.channels[name]
	var members []*conn
	if ch == nil {
		ch = &channel{name: name}
		h.channels[name] = ch
	} else {
		members = ch.list()
	}
	if len(members) == wire.MaxSlots {
		evicted = slices.MaxFunc(members, func(a, b *conn) int { return cmp.Compare(a.silence(), b.silence()) })
	}
	ch.lastID = max(ch.lastID+1, 1)
	c.channel, c.id = ch, ch.lastID
	ch.members.Store(new(append(without(members, evicted), c)))
	return evicted
}

func (h *hub) leave(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ch := c.channel
	members := without(ch.list(), c)
	ch.members.Store(&members)
	if len(members) == 0 && h.channels[ch.name] == ch {
		delete(h.channels, ch.name)
	}
}

// list returns a channel's connections.
func (h *hub) list(name wire.Name) []*conn {
	h.mu.Lock()
	defer h.mu.Unlock()
	if ch := h.channels[name]; ch != nil {
		return ch.list()
	}
	return nil
}

func (h *hub) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.channels)
}

func without(members []*conn, c *conn) []*conn {
	return slices.DeleteFunc(slices.Clone(members), func(m *conn) bool { return m == c })
}
