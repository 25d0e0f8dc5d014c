package describe

import (
	"cmp"
	"slices"
	"strconv"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
)

func RecordMarks(r keystead.Record) string {
	return prose.Phrases(prose.When(r.Trashed, "in the trash"), prose.When(r.Archived, "archived"), prose.When(len(r.Conflicts) > 0, "conflict"),
		prose.When(len(r.Held) > 0, "held edit"), prose.When(r.Sync == keystead.RecordLocalOnly, cmp.Or(prose.When(r.Unchecked, "unchecked"), "local-only")))
}

func QuotedPaths(values []keystead.Value) string {
	var paths []string
	for _, v := range values {
		paths = append(paths, strconv.Quote(v.Path))
	}
	return prose.Phrases(slices.Compact(paths)...)
}

func LogRow(e keystead.LogEntry) []string {
	return []string{prose.ShortID(e.Edit), prose.Stamp(e.Time), e.Device, e.Action, e.Path, prose.Phrases(e.Fields...)}
}

const UntilHistory = "until this device has synced with one that holds the history it lacks"

// UnreadEdits puts into words the edits that a device stores and cannot read, or returns "".
func UnreadEdits(unreadable, awaitHistory, newerFormat int) string {
	keyless := unreadable - awaitHistory
	return prose.Phrases(
		prose.When(awaitHistory > 0, prose.Count(awaitHistory, "edit")+" cannot be read "+UntilHistory),
		prose.When(keyless > 0, prose.Count(keyless, "edit")+" cannot be read until another device is unlocked and passes on the key"),
		prose.When(newerFormat > 0, prose.Count(newerFormat, "edit")+" cannot be read until Keystead is upgraded on this device"))
}

// Unshown fails if the device has any doubt.
func Unshown(s keystead.Status) error {
	if len(s.Doubts) == 0 {
		return nil
	}
	return exit.WithHint(exit.Reword(keystead.ErrDoubt, "some records may have newer values than they show: %v", s.Doubts), "%s", s.Doubts[0].Next)
}
