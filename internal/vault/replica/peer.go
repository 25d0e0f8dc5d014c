package replica

import (
	"maps"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

// Peer is another paired device.
type Peer = peers.Peer

// listPeers brings the peers in line with the roster.
func (r *Replica) listPeers() {
	var all, admitted []*peers.Peer
	for _, m := range r.trust.Roster().Members {
		if !m.Paired() || m.Paper || m.ID == r.local.ID || !r.joining.Heeds(m) {
			continue
		}
		p := r.peers.Get(m.ID)
		if p == nil {
			known := r.state.Peers[m.ID] != nil
			if p = r.newPeer(m.ID); !known {
				admitted = append(admitted, p)
			}
		}
		if p.SetMember(m); p.Incomplete && r.trust.Complete(p.Stated) {
			p.SetStated(p.Stated, r.checkpoints.LegibleTips(p.Stated), false)
		}
		all = append(all, p)
	}
	if len(all) == 0 && len(r.peers.All()) > 0 {
		r.rollback.LoseLastPeer()
	}
	r.places.NoteDepartures(all)
	r.peers.Replace(all)
	maps.DeleteFunc(r.state.Peers, func(id format.DeviceID, _ *peers.Kept) bool { return r.peers.Get(id) == nil })
	r.cfg.Observer.RosterChanged(admitted)
	for _, p := range r.peers.All() {
		r.listener.FinishComparisons(p)
	}
}

func (r *Replica) newPeer(id format.DeviceID) *peers.Peer {
	p, isNew := r.state.Peer(id, r.local.Wall)
	if isNew {
		r.boxes.ForgetUnownedSlots()
	}
	r.peers.ExpandStored(p.Kept)
	if s, err := format.ParseStatement(r.self.Vault, p.Statement); err == nil {
		p.SetStated(s, r.checkpoints.LegibleTips(s), len(s.Retired) > 0)
	}
	return p
}
