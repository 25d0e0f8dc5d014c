package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// unpairedFinding says that this device is out. If that is for a removal which missed its recovery, the owner may have made both.
func (r *Replica) unpairedFinding() Finding {
	f := Finding{Kind: Unpaired, Devices: []format.DeviceID{r.id}}
	names := func(a *format.Revision) bool {
		return a.Op.Repeats == nil && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == r.id })
	}
	if removals := r.Self().Removals; removals != nil && !slices.ContainsFunc(removals, names) {
		f.Detail = Recovered
	}
	return f
}

// recoveriesAfter returns the admissions by which the paper key has given new keys to a device, or to a later identity of its.
func (r *Replica) recoveriesAfter(id format.DeviceID) []*format.Revision {
	return r.actsBy(r.roster.Paper.ID, func(a *act) bool { return r.roster.Folder(r.roster.Predecessor(a.Revision))[id] })
}
