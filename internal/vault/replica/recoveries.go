package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// unpairedFinding says that this device is out. If that is for a removal which missed its recovery, the owner may have made both.
func (r *Replica) unpairedFinding() Finding {
	f := Finding{Kind: Unpaired, Devices: []format.DeviceID{r.local.ID}}
	names := func(a *format.Revision) bool {
		return a.Op.Repeats == nil && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == r.local.ID })
	}
	if removals := r.Self().Removals; removals != nil && !slices.ContainsFunc(removals, names) {
		f.Detail = Recovered
	}
	return f
}

// endUnpaired ends that alarm.
func (r *Replica) endUnpaired() {
	for _, f := range r.findings {
		if f.Kind == Unpaired && !f.Resolved {
			f.Resolved = true
			r.saveFinding(f)
		}
	}
	// One letter may bring a suspension and then the approval that ends it.
	r.raised = slices.DeleteFunc(r.raised, func(f Finding) bool { return f.Kind == Unpaired })
}
