package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A folder that is paired again gets a new identity, its heir, from a sponsor that may not have heard of its removal.
// So a cut lists the heirs that its signer knew of, and any other is suspended until the owner approves it.
// A sponsor that has heard names no removed identity in the admission, and has told the owner.

// missedHeir returns the removals of a folder that knew nothing of the admission which paired it again.
// removed gives each device with the removals that bind it.
func (r *Roster) missedHeir(admission *format.Revision, removed listings) (removals []*format.Revision) {
	if admission.Kind != format.Admit {
		return nil
	}
	add := func(id format.DeviceID, next *format.Revision) {
		m := removed[id]
		if m == nil {
			return
		}
		for i, a := range m.binding() {
			// One that only reaches a recovery's keys may be known to a sponsor that has never heard of those.
			names := slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == id })
			if a.Op.ListsHeirs && names && !r.Replaces(a, m.cuts[i]) && !slices.Contains(m.cuts[i].Acts, next.Hash) {
				removals = append(removals, a)
			}
		}
	}
	for range r.Members { // Admissions could form a ring.
		for _, id := range admission.Op.Was {
			add(id, admission)
		}
		if !admission.Op.WasPaired || len(admission.Op.Was) == 0 || r.byID[admission.Op.Was[0]] == nil {
			break
		}
		// The removal may have missed renewals and earlier pairings too, unless the owner has approved those.
		line := r.lineage(r.byID[admission.Op.Was[0]])
		for i, earlier := range line[1:] {
			add(earlier.ID, line[i].Admission)
		}
		approves := func(a *format.Revision) bool { return slices.Contains(line, r.target(a)) && removed.allow(a) }
		if admission = line[len(line)-1].Admission; r.Settles(admission) || slices.ContainsFunc(r.byKind[format.Approve], approves) {
			break
		}
	}
	return removals
}

// WithForebears lists a device, and the identities that its folder had before each time that it was paired again.
func (r *Roster) WithForebears(id format.DeviceID) []format.DeviceID {
	all := []format.DeviceID{id}
	for i := 0; i < len(all); i++ {
		if m := r.byID[all[i]]; m != nil {
			all = append(all, slices.DeleteFunc(slices.Clone(m.Admission.Op.Was), func(was format.DeviceID) bool { return slices.Contains(all, was) })...)
		}
	}
	return all
}
