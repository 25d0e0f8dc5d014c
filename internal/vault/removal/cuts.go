package removal

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// CutOf returns what this device has seen of another.
func (dr *Drafter) CutOf(id format.DeviceID) format.Cut {
	acts := slices.Concat(dr.trust.RecoveriesOf(id), dr.trust.JudgedActs(id), dr.trust.Roster().Get(id).PairedAgain)
	acts = acts[:min(len(acts), format.MaxCutActs-trust.MaxCutKeeps)]
	keeps := dr.trust.ActsBy(id, func(a *trust.Act) bool { return a.Kind == format.Keep })
	return format.Cut{Device: id, Tips: dr.lineage.TipsToCut(id), Acts: trust.HashesOfAll(append(acts, keeps[:min(len(keeps), trust.MaxCutKeeps)]...))}
}
