package describe

import (
	"fmt"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/prose"
)

// Besides is what `status` reports that a Status lacks.
type Besides struct {
	CheckFailed bool // it has read the whole store, and not found it sound
	Notices     bool // one waits for the owner's answer
}

// Verdict is the first line of `status`: the gravest thing that the device knows, and one next step.
// It says "ok" only if the lines below it ask nothing of the owner. It cannot vouch for edits that it has not heard of.
func Verdict(s keystead.Status, b Besides) string {
	isPeer := func(d keystead.Device) bool { return !d.Self && d.State == keystead.Paired }
	isUntold := func(d keystead.Device) bool { return d.State == keystead.Removed && len(d.Pending) > 0 }
	isInQuestion := func(d keystead.Device) bool {
		return d.State == keystead.Suspended || d.NamesInDoubt != nil || d.Retirement == keystead.RetirementAsked || d.Retirement == keystead.RetirementUnconfirmed
	}
	switch {
	case len(s.Alarms) > 0:
		return fmt.Sprintf("ALARM: %s open; see below what is safe and what to do", prose.Count(len(s.Alarms), "alarm"))
	case s.Fault != "":
		return "FAILING: this device cannot save; run `keystead doctor`"
	case b.CheckFailed:
		return "FAILING: the check of the store failed; see the error"
	case s.Standing != keystead.Paired:
		return fmt.Sprintf("attention: this device is %s, and does not sync; see `keystead devices`", s.Standing)
	case len(s.Doubts) > 0:
		return "attention: what this device shows may be out of date; see below how to end that"
	case !slices.ContainsFunc(s.Devices, isPeer):
		return "attention: no other device has this vault; pair one with `keystead invite`"
	case s.LocalOnly > 0:
		return fmt.Sprintf("waiting: %s saved here, and not yet confirmed by another device; sync here and there", prose.Count(s.LocalOnly, "edit"))
	case slices.ContainsFunc(s.Devices, isUntold):
		return "waiting: not every device has heard of a removal or of new keys; sync here and there"
	case len(s.Unconfirmed) > 0 || s.NeedsRoll || slices.ContainsFunc(s.Devices, isInQuestion):
		return "attention: a change of devices needs your word; see `keystead devices`"
	case b.Notices:
		return "attention: a notice waits for your answer; see `keystead forks --all`"
	case s.Conflicts > 0:
		return fmt.Sprintf("attention: %s in conflict, with no value lost; see `keystead conflicts`", prose.Count(s.Conflicts, "record"))
	case s.BackupTrouble != "":
		return "attention: backups are failing; see below why"
	case s.MissingChunks > 0 || s.NoRoom:
		return "waiting: some attachments have yet to arrive; see below"
	case len(s.Warnings) > 0 || s.InBrowsersOnly > 0 || s.AwaitsUnlock || s.Erasing != nil && s.Erasing.Overdue:
		return "attention: something needs a look; see below"
	case s.Uncounted:
		return "ok: all that is here is on another device too, but has not been checked for conflicts"
	}
	return "ok: all that is here is on another device too"
}
