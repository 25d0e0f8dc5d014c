package core

import (
	"slices"

	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// route names the best open path on which a peer has been heard, or else the last.
func (c *Core) route(p *peer) string {
	for _, role := range []wire.Role{wire.Direct, wire.Relay} {
		if slices.ContainsFunc(p.sources, func(s *source) bool { return s.link.Role == role }) {
			return role.String()
		}
	}
	if p.Route == "" || c.online && p.Route == wire.Direct.String() {
		return "none"
	}
	return p.Route
}

// Status describes the device. While unlocked it reads the records, to count conflicts.
func (c *Core) Status() replica.Status {
	s := c.Replica.Status()
	for i, d := range s.Devices {
		if p := c.peer(d.ID); p != nil {
			s.Devices[i].Route = c.route(p)
		}
	}
	return s
}
