package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

// A folder that is paired again takes over from its earlier store which slots are old news. A sponsor that was itself paired
// while a peer slept cannot say. But whoever has had that store could have written anything to it, so each part needs a proof.

// SucceedKeys notes the link keys, the leases and the peers' statements of the store whose folder this one has taken over.
// Only its private half shows that a key was the folder's.
func (dp *Unread) SucceedKeys(held []crypt.OpeningKey, leases map[format.DeviceID]uint64, statements map[format.DeviceID][]byte) {
	dp.state.FormerKeys, dp.state.FormerLeases, dp.state.FormerStatements = nil, leases, statements
	for _, key := range held {
		dp.state.FormerKeys = append(dp.state.FormerKeys, key.Public())
	}
}

// FormerLeases returns the counters up to which the folder holds all that its earlier identities had. It leaves out any
// whose link key is not among those held: to have that key is to have the slot anyway.
func (dp *Unread) FormerLeases(held []crypt.OpeningKey) map[format.DeviceID]uint64 {
	leases := map[format.DeviceID]uint64{}
	for id, counter := range dp.state.FormerLeases {
		if m := dp.trust.Roster().Get(id); m != nil && slices.ContainsFunc(held, func(key crypt.OpeningKey) bool { return key.Public() == m.LinkDH }) {
			leases[id] = counter
		}
	}
	return leases
}

// FormerStatements returns each peer's last statement, if the peer has signed it and lacked nothing that it names.
func (dp *Unread) FormerStatements() map[format.DeviceID][]byte {
	proved := map[format.DeviceID][]byte{}
	for _, p := range dp.peers.All() {
		raw := p.Stated.Raw
		if p.Stated.Counter == 0 {
			raw = dp.state.FormerStatements[p.ID]
		}
		s, err := format.ParseStatement(dp.local.Vault, raw)
		if err == nil && len(p.Copies) == 0 && s.SignedBy(p.Identity) && peers.Asker(s, nil).HasAllItNames() {
			proved[p.ID] = raw
		}
	}
	return proved
}

// formerCounter returns the counter up to which the folder's earlier stores account for a peer. A statement counts only once
// this store has what it names.
func (dp *Unread) formerCounter(id format.DeviceID) uint64 {
	if s, err := format.ParseStatement(dp.local.Vault, dp.state.FormerStatements[id]); err == nil && dp.local.Graph.HoldsAll(s.Frontier()) {
		return max(s.Counter, dp.state.FormerLeases[id])
	}
	return dp.state.FormerLeases[id]
}
