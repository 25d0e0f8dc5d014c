package delivery

import (
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// A ticket is renewed at a random time between these ages, so that a server's handshakes stay spread out.
	renewFrom, renewBy = 20 * 24 * time.Hour, datagram.TicketLife - 2*24*time.Hour
	// MaxPasses is enough for every rank of several places.
	MaxPasses = 96
)

// Network tells the networks that a device visits apart. A wrong guess costs a round trip or some padding.
type Network uint32

// Doubt is why datagrams are not relied on for a server whose connections work.
type Doubt uint8

// The doubts.
const (
	// NonePass says that no server answered.
	NonePass Doubt = iota + 1
	// SomePass says that something did, so it may be only full ones that are lost.
	SomePass
	// NotForwarded says that none came through a gateway either.
	NotForwarded
)

// Pass is a ticket for one path, and what the device has learnt in using it. Times are Unix seconds.
type Pass struct {
	_      struct{} `cbor:",toarray"`
	Name   [16]byte
	Ticket datagram.Ticket
	// Addr is where the last connection found the server, so that a wake needs no name server.
	Addr    netip.AddrPort
	Trip    time.Duration
	RenewAt int64
	// The server last saw this device on Network, at UsedAt.
	Network Network
	UsedAt  int64
	// With a Doubt the path is dialled at once, unless a gateway can help. It was last put to the test at TestedAt.
	Doubt    Doubt
	TestedAt int64
}

// Passes is a device's tickets. They are a cache: losing them costs a handshake with each server.
type Passes struct {
	All []*Pass
	// Changed is set whenever they are worth saving.
	Changed bool
}

// passName changes with the server's address, key or token, and with the channel.
func passName(path wire.Path) [16]byte {
	s := path.Server
	sum := sha256.Sum256(slices.Concat(s.Key[:], path.Channel[:], []byte(s.Addr), []byte{0}, []byte(s.Token)))
	return [16]byte(sum[:])
}

// Find returns a path's pass, or nil.
func (ps *Passes) Find(path wire.Path) *Pass {
	name := passName(path)
	if i := slices.IndexFunc(ps.All, func(p *Pass) bool { return p.Name == name }); i >= 0 {
		return ps.All[i]
	}
	return nil
}

// Put makes pass the one for a path. The one that has gone unused longest makes room.
func (ps *Passes) Put(path wire.Path, pass *Pass) {
	pass.Name = passName(path)
	ps.All = slices.DeleteFunc(ps.All, func(p *Pass) bool { return p.Name == pass.Name })
	if len(ps.All) >= MaxPasses {
		slices.SortStableFunc(ps.All, func(a, b *Pass) int { return cmp.Compare(b.UsedAt, a.UsedAt) })
		ps.All = ps.All[:MaxPasses-1]
	}
	ps.All, ps.Changed = append(ps.All, pass), true
}

// Forget drops every ticket, since a thief or a copy of the folder may hold them too. Each path then dials for a new one.
func (c *Client) Forget() {
	c.tick()
	if c.passes == nil {
		return
	}
	c.passes.All, c.passes.Changed = nil, true
	for _, l := range c.lines {
		c.endLease(l)
		l.pass, l.flight, l.byConn = nil, nil, true
	}
}

// WantsTicket reports whether a dial should ask for one.
func (c *Client) WantsTicket(path wire.Path) bool {
	l := c.line(path)
	return l != nil && c.passes != nil && l.Use < Plain && (!c.valid(l.pass) || l.since != 0 || l.refused)
}

// valid reports whether there is a pass that need not be renewed yet. A clock that was set back cannot make one last.
func (c *Client) valid(p *Pass) bool {
	return p != nil && c.within(p.RenewAt-int64(renewBy/time.Second), renewBy)
}

// within reports whether less than d has passed since a time of day.
func (c *Client) within(at int64, d time.Duration) bool {
	age := c.world.Wall().Unix() - at
	return age >= 0 && age < int64(d/time.Second)
}

// proved guesses whether a server will take this device's address as proved.
func (c *Client) proved(l *line) bool {
	return c.atHome(l) && c.within(l.pass.UsedAt, provedFor)
}

func (c *Client) noteUse(p *Pass, from Network) {
	p.Network, p.UsedAt, c.passes.Changed = from, c.world.Wall().Unix(), true
}

// takeTicket follows a handshake that has brought one.
func (c *Client) takeTicket(l *line, ticket *datagram.Ticket) {
	pass := &Pass{Ticket: *ticket, RenewAt: c.world.Wall().Add(renewFrom + c.upTo(renewBy-renewFrom)).Unix()}
	if old := l.pass; old != nil {
		pass.Doubt, pass.TestedAt = old.Doubt, old.TestedAt
	}
	c.noteUse(pass, c.network)
	c.passes.Put(l.Path, pass)
	l.pass = pass
}
