package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// cutOf returns what this device has seen of another.
func (r *Replica) cutOf(id format.DeviceID) format.Cut {
	acts := slices.Concat(r.trust.RecoveriesOf(id), r.trust.JudgedActs(id))
	acts = acts[:min(len(acts), format.MaxCutActs-trust.MaxCutKeeps)]
	keeps := r.trust.ActsBy(id, func(a *trust.Act) bool { return a.Kind == format.Keep })
	return format.Cut{Device: id, Tips: r.lineage.TipsToCut(id), Acts: trust.HashesOfAll(append(acts, keeps[:min(len(keeps), trust.MaxCutKeeps)]...))}
}

// remove signs the removal of some devices, in as many acts like op as it takes.
func (r *Replica) remove(w writer, op format.Op, ids ...format.DeviceID) error {
	return r.removeWithCuts(w, op, r.cutOf, ids)
}

func (r *Replica) removeWithCuts(w writer, op format.Op, cutOf func(format.DeviceID) format.Cut, ids []format.DeviceID) error {
	for len(ids) > 0 {
		next, listed := op, 0
		for ; len(ids) > 0 && len(next.Cuts) < format.MaxCuts && listed < format.MaxMembers; ids = ids[1:] {
			cut := cutOf(ids[0])
			next.Cuts, listed = append(next.Cuts, cut), listed+len(cut.Acts)
		}
		if err := r.signRemoval(w, &next); err != nil {
			return err
		}
	}
	return nil
}
