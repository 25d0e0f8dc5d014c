package replica

import "keystead.example/keystead/internal/proto/format"

// RemoveListingTheOldestActs signs a removal as the second release does.
func (r *Replica) RemoveListingTheOldestActs(id format.DeviceID) error {
	acts := r.actsBy(id, func(a *act) bool { return a.Kind.IsMembership() || a.Kind == format.Servers })
	cut := r.cutOf(id)
	cut.Acts = hashesOfAll(acts[:min(len(acts), 448)])
	return r.signRemoval(r.asSelf(), &format.Op{Cuts: []format.Cut{cut}})
}
