package backupfile

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/status"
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

// LacksOf says what the backup that a core was opened from lacks: by its writer's note, and by what its contents show.
// That core has no keys, so it cannot tell which are lacking.
func LacksOf(backup *core.Core) ([]status.Lack, error) {
	lacks, err := backup.Replica.Auditor.WriterLacked()
	shown := slices.DeleteFunc(status.OfBackup(backup.Lacks()), func(l status.Lack) bool {
		return l.Reason == status.NoKey || slices.ContainsFunc(lacks, func(noted status.Lack) bool { return noted.Reason == l.Reason })
	})
	return append(lacks, shown...), err
}
