package removal

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// CutOf returns what this device has seen of another.
func (dr *Drafter) CutOf(id format.DeviceID) format.Cut {
	acts := slices.Concat(dr.trust.RecoveriesOf(id), dr.trust.JudgedActs(id), dr.trust.Roster().Get(id).PairedAgain)
	acts = acts[:min(len(acts), format.MaxCutActs-trust.MaxCutKeeps)]
	keeps := dr.trust.ActsBy(id, func(a *trust.Act) bool { return a.Kind == format.Keep })
	return format.Cut{Device: id, Tips: dr.lineage.TipsToCut(id), Acts: trust.HashesOfAll(append(acts, keeps[:min(len(keeps), trust.MaxCutKeeps)]...))}
}

// MaySuspendHeirs reports whether a removal with some cuts may reach a folder that was paired again unknown to it.
// A peer on 0.6.0 would go on syncing with that folder, while this device showed it as out.
func (dr *Drafter) MaySuspendHeirs(cuts []format.Cut) bool {
	return len(cuts) > 0 && !dr.peers.Any(func(p *peers.Peer) bool {
		return strings.Contains(p.Release, "0.6.0") && !slices.ContainsFunc(cuts, func(c format.Cut) bool { return c.Device == p.ID })
	})
}
