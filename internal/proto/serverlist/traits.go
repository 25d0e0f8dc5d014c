package serverlist

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// What a server can do besides its role. Other words are ignored.
const (
	// Gateway is a relay that passes datagrams and connections on to other servers.
	Gateway = "gateway"
	// Editions is a server that hands on the latest edition of the list.
	Editions = "editions"
)

// MaxWeight is the largest weight of a server.
const MaxWeight = 1<<16 - 1

// Traits is what a list says of a server besides how to reach it. None of it is in wire.Server, so a change makes no new path.
type Traits struct {
	// Weight is its share of the vaults. Zero counts as 1.
	Weight uint16
	// Can names its capabilities.
	Can []string
	// Network groups strangers, whose names prove nothing.
	Network string
	// Vouch is its operator's signature on its key, or zero.
	Vouch [64]byte
	// Until is when a retiring server stops, in Unix seconds, or 0. It is for people: no clock affects rank.
	Until   int64
	Anchor  Anchor
	Unknown Unknown
}

func (t *Traits) isZero() bool {
	return t.Weight <= 1 && t.Can == nil && t.Network == "" && t.Vouch == [64]byte{} && t.Until == 0 && t.Anchor == Anchor{} && t.Unknown == nil
}

// post is a server in one role.
type post struct {
	role wire.Role
	key  wire.Key
}

// Servers returns the list's servers in a role.
func (l *List) Servers(role wire.Role) []wire.Server {
	if role == wire.Relay {
		return l.Relays
	}
	return l.Mailboxes
}

// Find returns a server's entry in a role.
func (l *List) Find(role wire.Role, key wire.Key) (wire.Server, bool) {
	i := slices.IndexFunc(l.Servers(role), func(s wire.Server) bool { return s.Key == key })
	if i < 0 {
		return wire.Server{}, false
	}
	return l.Servers(role)[i], true
}

// Traits returns those of a server in a role.
func (l *List) Traits(role wire.Role, key wire.Key) Traits { return l.traits[post{role, key}] }

// SetTraits changes them. Copies of the list that were not made by Clone change too.
func (l *List) SetTraits(role wire.Role, key wire.Key, t Traits) {
	if t.isZero() {
		delete(l.traits, post{role, key})
		return
	}
	if l.traits == nil {
		l.traits = map[post]Traits{}
	}
	l.traits[post{role, key}] = t
}

// Can reports whether the list says that a server has a capability.
func (l *List) Can(role wire.Role, key wire.Key, capability string) bool {
	return slices.Contains(l.Traits(role, key).Can, capability)
}

// AnyCan reports whether any server has a capability.
func (l *List) AnyCan(capability string) bool {
	return slices.ContainsFunc(roles[:], func(role wire.Role) bool {
		return slices.ContainsFunc(l.Servers(role), func(s wire.Server) bool { return l.Can(role, s.Key, capability) })
	})
}

// Vouched reports whether more than the keeper's word stands behind a server. Any other is a stranger.
func (l *List) Vouched(role wire.Role, key wire.Key) bool {
	t := l.Traits(role, key)
	if l.HasKeeper() {
		return t.Vouch != [64]byte{} // See verifyVouches.
	}
	return t.Network == ""
}
