package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

// Status is what a device knows about itself.
type Status struct {
	Head                       format.Hash
	Uncounted                  bool
	Locked, Restored, Joining  bool
	LocalOnly, Conflicts, Held int
	MissingChunks, Unreadable  int
	Devices                    []DeviceStatus
}

// DeviceStatus is what a device knows about one member.
type DeviceStatus struct {
	*membership.Member
	// Pending lists the peers that have not confirmed its removal.
	Pending       []format.DeviceID
	Heard         time.Time // zero if never
	Behind, Ahead int
	Current       bool
	Route         string
	Skew          time.Duration
}

// Status describes the device. While unlocked it reads the records, to count conflicts.
func (c *Core) Status() Status {
	c.tick()
	unreadable := 0
	if _, err := c.Records(); err == nil {
		c.countRecords()
		unreadable = c.unreadable
	}
	s := Status{
		Unreadable: unreadable,
		Head:       c.graph.Head(), Locked: c.author == nil, Restored: c.state.Restored != 0, Joining: c.state.Joining != nil,
		LocalOnly: c.LocalOnly(), Conflicts: c.state.Conflicts, Held: c.state.Held, MissingChunks: c.chunksToCome(), Uncounted: c.state.Uncounted,
	}
	for _, m := range c.roster.Members {
		if !m.Paper {
			s.Devices = append(s.Devices, c.deviceStatus(m))
		}
	}
	return s
}

func (c *Core) deviceStatus(m *membership.Member) DeviceStatus {
	d := DeviceStatus{Member: m, Route: "none"}
	for _, p := range c.peers {
		if m.Removals != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return c.confirmed(p, a) }) {
			d.Pending = append(d.Pending, p.ID)
		}
	}
	p := c.peer(m.ID)
	if p == nil {
		return d
	}
	d.Behind, d.Ahead, d.Route = c.graph.Lead(p.frontier), c.graph.Lag(p.frontier), c.route(p)
	if p.Echoed != 0 {
		d.Heard = time.UnixMilli(p.Heard)
		d.Current = p.Heard <= c.wall && c.since(p.Heard) < currentFor && !c.behind(p) && c.state.Restored == 0 && c.me().Paired()
	}
	if skew := time.Duration(min(max(p.Skew, -1<<42), 1<<42)) * time.Millisecond; skew.Abs() > skewLimit {
		d.Skew = skew
	}
	return d
}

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

// Missing counts what a newcomer still has to receive. It is zero once it holds the whole vault.
func (c *Core) Missing() int {
	if c.state.Joining != nil {
		return max(c.graph.Lag(c.state.Joining), 1) + c.chunksToCome()
	}
	return c.chunksToCome()
}

// Joining reports whether the device has yet to reach its sponsor's frontier.
func (c *Core) Joining() bool { return c.state.Joining != nil }

// Reached reports whether a peer has said that it holds a frontier, and wants no
// chunk that this device could give it.
func (c *Core) Reached(id format.DeviceID, frontier []format.Ref) bool {
	p := c.peer(id)
	return p != nil && reaches(p.frontier, frontier) && !slices.ContainsFunc(p.want, c.holdsChunk)
}
