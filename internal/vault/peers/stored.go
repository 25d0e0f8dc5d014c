package peers

import (
	"bytes"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Peers' statements are stored short, without the IDs and hashes that the history beside them has. Otherwise
// the state would hold every tip once for each peer.

// storedStatement is a peer's statement as last shortened.
type storedStatement struct {
	of      *format.SignedStatement
	members int
	leftOut []format.Ref
	Short   []byte // nil if it cannot be shortened
}

// MemberIDs lists every device that the vault has had, ascending.
func (pl *List) MemberIDs() []format.DeviceID {
	ids := make([]format.DeviceID, len(pl.trust.Roster().Members))
	for i, m := range pl.trust.Roster().Members {
		ids[i] = m.ID
	}
	return ids
}

func (pl *List) shorten(p *Peer) []byte {
	s := &p.Shortened
	gone := func(ref format.Ref) bool { return !pl.local.Graph.Findable(ref) }
	arrived := func(ref format.Ref) bool { return !slices.Contains(s.leftOut, ref) && pl.local.Graph.Findable(ref) }
	if s.of == p.Stated && s.members == len(pl.trust.Roster().Members) && !slices.ContainsFunc(s.leftOut, gone) && !slices.ContainsFunc(p.Frontier, arrived) {
		return s.Short
	}
	*s = storedStatement{of: p.Stated, members: len(pl.trust.Roster().Members), leftOut: slices.DeleteFunc(slices.Clone(p.Frontier), gone)}
	short := p.Stated.Shorten(pl.MemberIDs(), pl.local.Graph.Findable)
	// A peer may have encoded its statement in a way that this device would not.
	if full, err := short.Expand(pl.local.Vault, pl.MemberIDs(), pl.local.Graph.HashAt); err == nil && bytes.Equal(full.Raw, p.Stated.Raw) {
		s.Short = format.Encode(short)
	}
	return s.Short
}

// ExpandStored turns a statement that was read from disk back into its full form. The history must have been read.
func (pl *List) ExpandStored(p *Kept) {
	if p.Short == nil {
		return
	}
	var short format.ShortStatement
	var full *format.SignedStatement
	err := format.DecodeStored(p.Short, &short)
	if p.Short = nil; err == nil {
		full, err = short.Expand(pl.local.Vault, pl.MemberIDs(), pl.local.Graph.HashAt)
	}
	if err != nil {
		pl.local.Tx.Reject(fmt.Errorf("a stored statement: %w", err)) // The peer counts as not heard from.
		return
	}
	p.Statement = full.Raw
}
