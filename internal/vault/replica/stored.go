package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// worthShortening is the size up to which a statement is stored as it is. That keeps a peer's state under 1 KiB.
const worthShortening = 640

// storedState returns the state as it goes to disk.
func (r *Replica) storedState() *state {
	stored := r.state
	stored.Peers = make(map[format.DeviceID]*peers.Kept, len(r.state.Peers))
	for id, kept := range r.state.Peers {
		stored.Peers[id] = kept
		if p := r.peers.Get(id); p != nil && len(p.Stated.Raw) > worthShortening && r.peers.Shorten(p) != nil {
			short := *kept
			short.Statement, short.Short = nil, p.Shortened.Short
			stored.Peers[id] = &short
		}
	}
	return &stored
}
