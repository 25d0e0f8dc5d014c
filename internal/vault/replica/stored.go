package replica

import (
	"bytes"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Peers' statements are stored short, without the IDs and hashes that the history beside them has. Otherwise
// the state would hold every tip once for each peer.

// worthShortening is the size up to which a statement is stored as it is. That keeps a peer's state under 1 KiB.
const worthShortening = 640

// storedStatement is a peer's statement as last shortened.
type storedStatement struct {
	of      *format.SignedStatement
	members int
	leftOut []format.Ref
	short   []byte // nil if it cannot be shortened
}

// MemberIDs lists every device that the vault has had, ascending.
func (r *Replica) MemberIDs() []format.DeviceID {
	ids := make([]format.DeviceID, len(r.trust.Roster().Members))
	for i, m := range r.trust.Roster().Members {
		ids[i] = m.ID
	}
	return ids
}

// storedState returns the state as it goes to disk.
func (r *Replica) storedState() *state {
	stored := r.state
	stored.Peers = make(map[format.DeviceID]*peerState, len(r.state.Peers))
	for id, kept := range r.state.Peers {
		stored.Peers[id] = kept
		if p := r.peer(id); p != nil && len(p.Stated.Raw) > worthShortening && r.shorten(p) != nil {
			short := *kept
			short.Statement, short.Short = nil, p.stored.short
			stored.Peers[id] = &short
		}
	}
	return &stored
}

func (r *Replica) shorten(p *Peer) []byte {
	s := &p.stored
	gone := func(ref format.Ref) bool { return !r.local.Graph.Findable(ref) }
	arrived := func(ref format.Ref) bool { return !slices.Contains(s.leftOut, ref) && r.local.Graph.Findable(ref) }
	if s.of == p.Stated && s.members == len(r.trust.Roster().Members) && !slices.ContainsFunc(s.leftOut, gone) && !slices.ContainsFunc(p.Frontier, arrived) {
		return s.short
	}
	*s = storedStatement{of: p.Stated, members: len(r.trust.Roster().Members), leftOut: slices.DeleteFunc(slices.Clone(p.Frontier), gone)}
	short := p.Stated.Shorten(r.MemberIDs(), r.local.Graph.Findable)
	// A peer may have encoded its statement in a way that this device would not.
	if full, err := short.Expand(r.self.Vault, r.MemberIDs(), r.local.Graph.HashAt); err == nil && bytes.Equal(full.Raw, p.Stated.Raw) {
		s.short = format.Encode(short)
	}
	return s.short
}

// expandStored turns a statement that was read from disk back into its full form. The history must have been read.
func (r *Replica) expandStored(p *peerState) {
	if p.Short == nil {
		return
	}
	var short format.ShortStatement
	var full *format.SignedStatement
	err := format.DecodeStored(p.Short, &short)
	if p.Short = nil; err == nil {
		full, err = short.Expand(r.self.Vault, r.MemberIDs(), r.local.Graph.HashAt)
	}
	if err != nil {
		r.tx.Reject(fmt.Errorf("a stored statement: %w", err)) // The peer counts as not heard from.
		return
	}
	p.Statement = full.Raw
}
