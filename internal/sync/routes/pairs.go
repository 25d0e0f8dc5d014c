package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// A removed device can fill the boxes at home, and a remover with no slot there could then leave no word for a device that
// sleeps. So while one is full, each two peers also have a place that nobody else can derive.

// homeIsFull reports whether one of the usual mailboxes at home had no free slot when it was last read.
func (m *Map) homeIsFull(home *place) bool {
	return slices.ContainsFunc(home.usual(), func(route int) bool {
		receipt, _ := m.replica.Boxes.LastReceipt(m.Routes[route].Channel)
		return len(receipt.Marks) >= wire.MaxSlots
	})
}

// addPairs adds those places. Each stays open while its peer has yet to move, and is otherwise only visited.
func (m *Map) addPairs(list *serverlist.List, unmoved func(*replica.Peer) bool) {
	for _, peer := range m.replica.Peers.All() {
		secret, err := m.replica.Envelopes.KnownPairSecret(peer)
		if err != nil {
			continue // Its link key is unusable, so it can read nothing.
		}
		p := m.addPlace(secret.Derive("pair place"), list)
		p.relays, p.mailboxes, p.convicted = nil, p.usual(), nil
		p.mayBeHere = func(o *replica.Peer) bool { return o == peer && unmoved(o) }
		p.visited, p.extra = true, true
	}
}
