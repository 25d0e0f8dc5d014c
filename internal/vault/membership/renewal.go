package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// lineage returns a member, and then each that it was renewed from. Only a pairing has a code, and so a token.
func (r *Roster) lineage(m *Member) []*Member {
	line := []*Member{m}
	// Admissions could form a ring.
	for a := m.Admission; a.Kind == format.Admit && a.Op.Consent.Token == (format.Hash{}) && len(line) <= len(r.Members); a = m.Admission {
		if m = r.byID[a.Author]; m == nil || m.Paper {
			break
		}
		line = append(line, m)
	}
	return line
}

// Unadmitted returns a device, and then those that are not admitted and whose keys its renewals have ended.
// One that a renewal has left in use is another machine.
func (r *Roster) Unadmitted(m *Member) []*Member {
	line := []*Member{m}
	for _, earlier := range r.lineage(m)[1:] {
		if earlier.Voucher != nil || !earlier.RemovedBy(m.ID) {
			break
		}
		m, line = earlier, append(line, earlier)
	}
	return line
}

// RenewsRemoved reports whether a device that is not admitted is the renewal of one that
// another has removed. Whoever renewed it had the keys which that removal was meant to shut out.
func (r *Roster) RenewsRemoved(m *Member) bool {
	return len(r.Reaching(m)) > len(m.Removals)
}

// Reaching returns the removals that shut m out: its own, and those that have missed its renewal.
func (r *Roster) Reaching(m *Member) []*format.Revision {
	missed := slices.DeleteFunc(r.removalsOfLineage(m), func(a *format.Revision) bool { return slices.Contains(m.Removals, a) })
	return slices.Concat(m.Removals, missed)
}

// SignedByFolderOf reports whether one of some acts was signed by a device, or by a later identity of its folder.
func (r *Roster) SignedByFolderOf(id format.DeviceID, acts []*format.Revision) bool {
	return slices.ContainsFunc(acts, func(a *format.Revision) bool { return r.Ancestry(r.byID[a.Author])[id] })
}

// removalsOfLineage returns the removals by other devices of m, and of those that it was
// renewed from, back to the last that is admitted.
func (r *Roster) removalsOfLineage(m *Member) (removals []*format.Revision) {
	line := r.lineage(m)
	for _, earlier := range line {
		for _, a := range earlier.Removals {
			if !slices.Contains(line, r.byID[a.Author]) {
				removals = append(removals, a)
			}
		}
		if earlier.Voucher != nil {
			break
		}
	}
	return removals
}

// continuesRemoved reports whether a device is not admitted only because a removal has missed its renewal.
func (r *Roster) continuesRemoved(m *Member) bool {
	line := r.lineage(m)
	return r.RenewsRemoved(m) && slices.ContainsFunc(line, func(earlier *Member) bool { return earlier.Voucher != nil })
}
