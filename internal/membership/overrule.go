package membership

import (
	"keystead.example/keystead/internal/format"
)

// Among equals every removal applies, even one signed by a removed device: no rule can tell which of two
// devices is the thief's. The paper key can. Its removal may void those that the target signed too late,
// and those of the devices that the target paired too late.

// Overruling reports whether an act is such a removal.
func (r *Roster) Overruling(a *format.Revision) bool {
	return a.Kind == format.Remove && a.Op.Overrules && a.Author == r.Paper.ID
}

// Void reports whether the paper key has overruled a removal, which then removes nobody.
func (r *Roster) Void(removal *format.Revision) bool { return r.void[removal] }

func (r *Roster) voidOverruled(founders []*Member) {
	overruled := map[format.DeviceID]*Member{}
	for _, a := range r.byKind[format.Remove] {
		if !r.Overruling(a) {
			continue
		}
		for _, c := range a.Op.Cuts {
			if overruled[c.Device] == nil {
				overruled[c.Device] = new(Member)
			}
			overruled[c.Device].addRemoval(a, c)
		}
	}
	if len(overruled) == 0 {
		return
	}
	stands := func(a *format.Revision) bool {
		return overruled[a.Author] == nil || overruled[a.Author].signedInTime(a.Hash)
	}
	credited := r.vouchers(founders, stands)
	r.void = map[*format.Revision]bool{}
	for _, a := range r.byKind[format.Remove] {
		r.void[a] = !stands(a) || credited[r.byID[a.Author]] == nil
	}
}
