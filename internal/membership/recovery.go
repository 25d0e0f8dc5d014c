package membership

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// A recovery that keeps the other devices gives one folder new keys, as a renewal does. The paper key signs it, so no
// cut of the old identity can make it late. A removal that has missed it therefore removes the new identity too.

// Predecessor returns the device whose folder an admission gave new keys, by a renewal or by such a recovery, or nil.
func (r *Roster) Predecessor(admission *format.Revision) *Member {
	switch {
	case admission.Kind != format.Admit:
	case admission.Author != r.Paper.ID:
		if admission.Op.Consent.Token == (format.Hash{}) {
			return r.byID[admission.Author]
		}
	case admission.Op.Target != nil:
		return r.byID[*admission.Op.Target]
	}
	return nil
}

// missedRecoveries notes, for each device that such a recovery made, the removals of its folder that knew nothing of it.
func (r *Roster) missedRecoveries() {
	type named struct {
		removal *format.Revision
		acts    []format.Hash
	}
	cuts := map[format.DeviceID][]named{}
	for _, a := range r.byKind[format.Remove] {
		// Another recovery removes a folder's old identity only to take its place.
		if a.Author != r.Paper.ID || r.Overruling(a) {
			for _, c := range a.Op.Cuts {
				cuts[c.Device] = append(cuts[c.Device], named{a, c.Acts})
			}
		}
	}
	r.carried = map[*format.Revision][]format.Cut{}
	for _, m := range r.Members {
		if m.Admission.Author != r.Paper.ID {
			continue
		}
		seen := map[*Member]bool{nil: true, m: true}
		for step := m.Admission; !seen[r.Predecessor(step)]; {
			earlier := r.Predecessor(step)
			for _, c := range cuts[earlier.ID] {
				switch {
				case slices.Contains(c.acts, step.Hash) || c.removal.Author == m.ID:
				case c.removal.Time > m.Admission.Time:
					r.carried[c.removal] = append(r.carried[c.removal], format.Cut{Device: m.ID})
				default:
					m.Outlived = append(m.Outlived, c.removal)
				}
			}
			seen[earlier], step = true, earlier.Admission
		}
	}
}

// cutsOf returns the cuts of a removal, and an empty one for each recovery that it has missed.
func (r *Roster) cutsOf(removal *format.Revision) []format.Cut {
	return append(slices.Clip(removal.Op.Cuts), r.carried[removal]...)
}

// takenOver reports whether an act is the paper key's, and a recovery that may be later has left it out.
func (r *Roster) takenOver(act *format.Revision) bool {
	voids := func(t *format.Revision) bool {
		later := t.Time > act.Time
		if t.Op.Undated != nil && act.Kind == format.Admit {
			later = !slices.Contains(act.Op.After, *t.Op.Undated)
		}
		return later && !slices.Contains(t.Op.Takeover, act.Hash)
	}
	return act.Author == r.Paper.ID && slices.ContainsFunc(r.takeovers, voids)
}

// Undated returns the admissions of the recoveries whose clocks were known to be wrong.
func (r *Roster) Undated() (admissions []format.Hash) {
	for _, t := range r.takeovers {
		if t.Op.Undated != nil && !slices.Contains(admissions, *t.Op.Undated) {
			admissions = append(admissions, *t.Op.Undated)
		}
	}
	return admissions
}

// PairedThrough returns the paired devices that one has paired or approved, itself or through others, under any of its identities.
func (r *Roster) PairedThrough(sponsor *Member) (members []*Member) {
	folder := map[format.DeviceID]bool{}
	for m := sponsor; m != nil && !folder[m.ID]; m = r.Predecessor(m.Admission) {
		folder[m.ID] = true
	}
	for _, m := range r.Members {
		if m.Paired() && m != sponsor && r.Descends(m, func(o *Member) bool { return folder[o.ID] }) {
			members = append(members, m)
		}
	}
	return members
}

// Descends reports whether a device, or one through which it or an earlier identity of its was admitted, passes a test.
func (r *Roster) Descends(m *Member, pass func(*Member) bool) bool {
	seen := map[*Member]bool{nil: true, r.Paper: true}
	for todo := []*Member{m}; len(todo) > 0; todo = todo[1:] {
		if m = todo[0]; seen[m] {
			continue
		}
		if seen[m] = true; pass(m) {
			return true
		}
		for _, a := range []*format.Revision{m.Admission, m.Voucher} {
			if a != nil && a.Kind != format.Genesis {
				todo = append(todo, r.byID[a.Author], r.Predecessor(a))
			}
		}
	}
	return false
}

// Replaces reports whether one cut of a removal only ends a folder's earlier keys, after a renewal or a recovery there.
func (r *Roster) Replaces(removal *format.Revision, c format.Cut) bool {
	if removal.Author == r.Paper.ID {
		return removal.Op.Takeover == nil && !removal.Op.Overrules && removal.Op.Repeats == nil
	}
	return removal.Seq == 1 && r.Predecessor(r.byID[removal.Author].Admission) == r.byID[c.Device]
}
