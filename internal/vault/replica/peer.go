package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
)

// Peer is another paired device.
type Peer = peers.Peer

// Peers returns the other paired devices, in order of ID. The caller must not change the slice.
func (r *Replica) Peers() []*Peer { return r.peers.All() }

// listPeers brings the peers in line with the roster.
func (r *Replica) listPeers() {
	var all, admitted []*Peer
	for _, m := range r.trust.Roster().Members {
		if !m.Paired() || m.Paper || m.ID == r.local.ID || !r.heeds(m) {
			continue
		}
		p := r.peers.Get(m.ID)
		if p == nil {
			known := r.state.Peers[m.ID] != nil
			if p = r.newPeer(m.ID); !known {
				admitted = append(admitted, p)
			}
		}
		if p.Member = m; p.Incomplete && r.trust.Complete(p.Stated) {
			p.Frontier, p.Compared, p.Incomplete = r.checkpoints.LegibleTips(p.Stated), peers.Compared{}, false
		}
		all = append(all, p)
	}
	r.peers.Replace(all)
	maps.DeleteFunc(r.state.Peers, func(id format.DeviceID, _ *peers.Kept) bool { return r.peers.Get(id) == nil })
	r.cfg.Observer.RosterChanged(admitted)
	for _, p := range r.peers.All() {
		r.finishComparisons(p)
	}
}

func (r *Replica) newPeer(id format.DeviceID) *Peer {
	p := &Peer{Kept: r.state.Peers[id], Stated: new(format.SignedStatement)}
	if p.Kept == nil {
		p.Kept = &peers.Kept{Known: r.local.Wall, Arrived: r.local.Wall}
		r.state.Peers[id] = p.Kept
		for _, b := range r.state.Boxes {
			maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool { return owner == format.DeviceID{} })
		}
	}
	r.peers.ExpandStored(p.Kept)
	if s, err := format.ParseStatement(r.self.Vault, p.Statement); err == nil {
		p.Stated, p.Frontier, p.Incomplete = s, r.checkpoints.LegibleTips(s), len(s.Retired) > 0
	}
	return p
}

// compare is asked for many times in each Flush, so it remembers its answer.
func (r *Replica) compare(p *Peer) *peers.Compared {
	s := &p.Compared
	if s.Stated != p.Stated || s.Changes != r.changes {
		*s = peers.Compared{Stated: p.Stated, Changes: r.changes, Lacks: !r.local.Graph.HoldsAll(p.Frontier), Excess: r.local.Graph.Lead(p.Frontier) > 0}
	}
	return s
}

// MustFetchFrom reports whether the peer holds revisions that this device lacks.
func (r *Replica) MustFetchFrom(p *Peer) bool {
	return r.compare(p).Lacks || r.peers.LacksActsOf(p)
}

// HasRevisionsFor reports whether this device holds revisions that the peer lacks.
func (r *Replica) HasRevisionsFor(p *Peer) bool {
	return r.compare(p).Excess || r.peers.HasActsFor(p) || p.Hints != nil && r.RevisionsFor(p) != nil
}

// HasAnythingFor reports whether the peer lacks revisions or chunks that this device may have.
func (r *Replica) HasAnythingFor(p *Peer) bool {
	return r.HasRevisionsFor(p) || slices.ContainsFunc(p.Wants, r.HoldsChunk) ||
		slices.ContainsFunc(p.Stated.Rows, func(row format.Row) bool { return row.Gap != 0 && row.Gap != r.gap(row.Device) })
}
