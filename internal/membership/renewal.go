package membership

import (
	"slices"

	"keystead.example/keystead/internal/format"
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

// Renews reports whether one device is the folder of an earlier one, or a copy of it, under new keys.
func (r *Roster) Renews(later, earlier format.DeviceID) bool {
	return slices.Contains(r.lineage(r.byID[later])[1:], r.byID[earlier])
}

// RenewsRemoved reports whether a device that is not admitted is the renewal of one that
// another has removed. Whoever renewed it had the keys which that removal was meant to shut out.
func (r *Roster) RenewsRemoved(m *Member) bool {
	line := r.lineage(m)
	for i, earlier := range line[1:] {
		if line[i].Voucher != nil {
			break
		}
		byAnother := func(a *format.Revision) bool { return !slices.Contains(line, r.byID[a.Author]) }
		if slices.ContainsFunc(earlier.Removals, byAnother) {
			return true
		}
	}
	return false
}
