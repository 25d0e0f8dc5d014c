package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// unpairedFinding says that this device is out. If that is for a removal which missed its recovery, the owner may have made both.
func (r *Replica) unpairedFinding() findings.Finding {
	f := findings.Finding{Kind: findings.Unpaired, Devices: []format.DeviceID{r.local.ID}}
	names := func(a *format.Revision) bool {
		return a.Op.Repeats == nil && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == r.local.ID })
	}
	if removals := r.Self().Removals; removals != nil && !slices.ContainsFunc(removals, names) {
		f.Detail = findings.Recovered
	}
	return f
}
