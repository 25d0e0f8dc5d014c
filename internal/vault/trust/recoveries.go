package trust

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// An earlier release's recovery from a backup signed no roll, so a device that was paired after the backup counts, although
// it may have been removed since. Until such a vault has a roll, a stranger's own word for that admission is set aside.

// RecoveredAt returns the position of this device's admission by the paper key, or 0.
func (ac *Acts) RecoveredAt() uint64 {
	if a := ac.stored[ac.Self().Admission.Hash]; a != nil && a.Author == ac.roster.Paper.ID {
		return a.Pos
	}
	return 0
}

// BackupRecovery returns the device from which this one descends, if a recovery made that from a backup and kept the others.
func (ac *Acts) BackupRecovery() (recovered *membership.Member) {
	ac.roster.Descends(ac.Self(), func(m *membership.Member) bool {
		a := m.Admission
		if a.Author != ac.roster.Paper.ID || a.Op.Target != nil {
			return false
		}
		if !slices.ContainsFunc(ac.roster.Of(format.Remove), func(o *format.Revision) bool {
			return o.Author == a.Author && slices.Contains(o.Op.Takeover, a.Hash)
		}) {
			recovered = m
		}
		return recovered != nil
	})
	return recovered
}

// CameAfter reports whether admissions alone lead from the recovered device to m. One that it has only approved has a past of its own.
func (ac *Acts) CameAfter(m, recovered *membership.Member) bool {
	for range ac.roster.Members { // Admissions could form a ring.
		if m == nil || m == recovered {
			break
		}
		m = cmp.Or(ac.roster.Predecessor(m.Admission), ac.roster.Get(m.Admission.Author))
	}
	return m == recovered
}
