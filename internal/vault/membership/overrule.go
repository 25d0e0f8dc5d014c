package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Among equals every removal applies, even one signed by a removed device: no rule can tell which of two
// devices is the thief's. The paper key can. Its removal may void those that the target signed too late,
// and those of the devices that the target paired too late.

// Overruling reports whether an act is such a removal. One that comes with a roll is so only to earlier releases.
func (r *Roster) Overruling(a *format.Revision) bool {
	return a.Kind == format.Remove && a.Op.Overrules && !a.Op.Ousts && a.Author == r.Paper.ID
}

// Void reports whether the paper key has overruled a removal, or all that it repeats. It then removes nobody.
func (r *Roster) Void(removal *format.Revision) bool { return r.void[removal] }

func (r *Roster) voidOverruled(founders []*Member) {
	r.void = map[*format.Revision]bool{}
	overruled := listings{}
	for _, a := range r.byKind[format.Remove] {
		if !r.Overruling(a) {
			continue
		}
		for _, c := range r.cutsOf(a) {
			overruled.add(a, c)
		}
	}
	if len(overruled) == 0 {
		return
	}
	credited := r.vouchers(founders, overruled.allow)
	for _, a := range r.byKind[format.Remove] {
		r.void[a] = !overruled.allow(a) || credited[r.byID[a.Author]] == nil
	}
}

// voidRepeats lets a removal fall with those that it repeats, so that it keeps out no victim of a thief's.
func (r *Roster) voidRepeats() {
	stands := map[format.Hash]bool{}
	for _, a := range r.byKind[format.Remove] {
		stands[a.Hash] = !r.void[a] && a.Op.Repeats == nil
	}
	for _, a := range r.byKind[format.Remove] {
		if a.Op.Repeats != nil && !slices.ContainsFunc(a.Op.Repeats, func(h format.Hash) bool { return stands[h] }) {
			r.void[a] = true
		}
	}
}

// listings is the cuts of some of the removals, by their targets.
type listings map[format.DeviceID]*Member

func (l listings) add(removal *format.Revision, c format.Cut) {
	if l[c.Device] == nil {
		l[c.Device] = new(Member)
	}
	l[c.Device].addRemoval(removal, c)
}

// allow reports whether each of those cuts of an act's signer lists it.
func (l listings) allow(act *format.Revision) bool {
	return l[act.Author] == nil || l[act.Author].signedInTime(act.Hash)
}
