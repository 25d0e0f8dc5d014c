package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/peers"
)

// Contact compares one device with its peers' latest statements.
type Contact struct{ *shared }

// Informed reports whether this device is in touch, or has no peer, and lacks no act that it can still expect.
func (ct *Contact) Informed() bool {
	return (len(ct.peers.All()) == 0 || ct.InTouch()) && !ct.peers.Any(ct.peers.ExpectsActsOf)
}

// InTouch reports whether this device has just read its mailboxes or heard from a peer.
func (ct *Contact) InTouch() bool {
	if ct.local.Recent(ct.local.Looked) {
		return true
	}
	return ct.peers.Any(func(p *peers.Peer) bool { return p.Statement != nil && ct.local.Recent(p.Arrived) })
}

// Compare says how a peer's history compares with this device's.
func (ct *Contact) Compare(p *peers.Peer) *peers.Compared { return ct.peers.Compare(p) }

// MustFetchFrom reports whether the peer holds revisions that this device lacks.
func (ct *Contact) MustFetchFrom(p *peers.Peer) bool {
	return ct.Compare(p).Lacks || ct.peers.LacksActsOf(p)
}

// Awaits reports whether a device is a peer that has said that it holds revisions which this one lacks.
func (ct *Contact) Awaits(id format.DeviceID) bool {
	p := ct.peers.Get(id)
	return p != nil && ct.MustFetchFrom(p)
}

// MayLackActsOf reports whether whoever made a statement may have acts or checkpoints that are not stored here.
func (ct *Contact) MayLackActsOf(s *format.SignedStatement) bool {
	return s.Roster != ct.trust.Roster().Digest || !ct.local.Graph.HoldsAll(s.Frontier()) && slices.ContainsFunc(s.Bases, func(h format.Digest) bool {
		return !slices.ContainsFunc(ct.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Hash.Short() == h })
	})
}
