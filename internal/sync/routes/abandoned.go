package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// addAbandoned keeps in use the mailboxes where this folder's earlier keys may have slots, until those are read.
func (m *Map) addAbandoned(current *serverlist.List, earlier []servers.EarlierList) {
	for _, a := range m.replica.Places.Abandoned() {
		m.addAbandonedOn(current, a)
		for _, list := range earlier {
			if list.MayHold(a) {
				m.addAbandonedOn(list.List, a)
			}
		}
	}
}

func (m *Map) addAbandonedOn(list *serverlist.List, a *servers.Abandoned) {
	for _, secret := range m.replica.Places.PlacesOfAbandoned(a) {
		p := m.addPlace(secret, list)
		p.relays, p.extra, p.abandoned = nil, true, a
		p.mayBeHere = func(*replica.Peer) bool { return m.readsAbandoned(p) }
	}
}

// readsAbandoned reports whether a place is open for slots that are still to be read. It is, even if no peer is left.
func (m *Map) readsAbandoned(p *place) bool {
	return p.abandoned != nil && slices.Contains(m.replica.Places.Abandoned(), p.abandoned)
}

// OnlyForEarlierKeys reports whether a mailbox is in use for nothing but those slots, so that no sync needs it.
func (m *Map) OnlyForEarlierKeys(server wire.Server) (only bool) {
	for _, p := range m.places {
		switch {
		case !slices.ContainsFunc(p.mailboxes, func(route int) bool { return m.Routes[route].Server == server }):
		case p.abandoned != nil:
			only = true
		case p.mayBeHere == nil || p.lasting || m.anyPeer(p.mayBeHere):
			return false
		}
	}
	return only
}

// HasRead reports whether enough of those mailboxes have been read in each place. needed says how many of n that is.
func (m *Map) HasRead(a *servers.Abandoned, needed func(n int) int) (mapped bool) {
	for _, p := range m.places {
		if p.abandoned != a {
			continue
		}
		read := slices.DeleteFunc(slices.Clone(p.inner()), func(route int) bool { return !a.IsRead(m.Routes[route].Channel) })
		if mapped = true; len(read) < needed(len(p.inner())) {
			return false
		}
	}
	return mapped
}
