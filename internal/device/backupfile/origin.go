package backupfile

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// Origin is converted to the library's BackupOrigin, which explains it.
type Origin struct {
	Signed                    bool
	Device, DeviceID, AddedBy string
	Line                      []string
	Removed                   []string
	Time                      time.Time
}

// OriginOf says where the backup that a core was opened from came from.
func OriginOf(backup *core.Core) (Origin, error) {
	signer, at, err := backup.Replica.Auditor.BackupSigner()
	if signer == nil {
		return Origin{}, err
	}
	roster := backup.Replica.Roster()
	o := Origin{
		Signed: true, Device: signer.Name, DeviceID: signer.ID.String(), AddedBy: roster.Get(signer.Admission.Author).Name, Time: time.UnixMilli(at).UTC(),
	}
	seen := map[format.DeviceID]bool{}
	for m := signer; m != nil && !seen[m.ID]; m = roster.Get(m.Admission.Author) {
		if earlier := roster.Predecessor(m.Admission); earlier == nil || earlier.Name != m.Name || m.Admission.Author != earlier.ID {
			o.Line = append(o.Line, m.Name)
		}
		if seen[m.ID] = true; m.Paper {
			break
		}
	}
	slices.Reverse(o.Line)
	for _, m := range roster.Members {
		for i, a := range m.Removals {
			if !roster.Replaces(a, m.CutOf(i)) {
				o.Removed = append(o.Removed, m.Name)
			}
		}
	}
	slices.Sort(o.Removed)
	o.Removed = slices.Compact(o.Removed)
	return o, nil
}
