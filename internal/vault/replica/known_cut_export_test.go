package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// RemoveListingTheOldestActs signs a removal as release 0.4.0 does.
func (r *Replica) RemoveListingTheOldestActs(id format.DeviceID) error {
	acts := r.trust.ActsBy(id, func(a *trust.Act) bool { return a.Kind.IsMembership() || a.Kind == format.Servers })
	cut := r.removals.CutOf(id)
	cut.Acts = trust.HashesOfAll(acts[:min(len(acts), 448)])
	return r.signRemoval(r.asSelf(), &format.Op{Cuts: []format.Cut{cut}})
}
