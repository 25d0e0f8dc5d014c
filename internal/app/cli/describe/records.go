package describe

import (
	"cmp"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
)

func RecordMarks(r keystead.Record) string {
	return prose.Phrases(prose.When(r.Trashed, "in the trash"), prose.When(r.Archived, "archived"), prose.When(len(r.Conflicts) > 0, "conflict"),
		prose.When(len(r.Held) > 0, "held edit"), prose.When(r.Sync == keystead.RecordLocalOnly, cmp.Or(prose.When(r.Unchecked, "unchecked"), "local-only")),
		prose.When(r.InBrowsersOnly, "copied only to browsers"))
}

func LogRow(e keystead.LogEntry) []string {
	return []string{prose.ShortID(e.Edit), prose.Stamp(e.Time), e.Device, e.Action, e.Path, prose.Phrases(e.Fields...)}
}

// Unshown fails if the device has any doubt.
func Unshown(s keystead.Status) error {
	if len(s.Doubts) == 0 {
		return nil
	}
	return exit.WithHint(exit.Reword(keystead.ErrDoubt, "some records may have newer values than they show: %v", s.Doubts), "%s", s.Doubts[0].Next)
}
