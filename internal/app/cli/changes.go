package cli

import (
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/lists"
)

// A thief's edits apply if they came before his removal, as they mostly have beside a daemon. Only the owner can tell them from his own.

// reviewedEdits is how many edits a command names, before it leaves the rest to `log`.
const reviewedEdits = 20

// offerUndo shows what some removed devices have changed lately. If asks, it offers to undo that.
// They are taken together, since one may have overwritten what another had saved.
func (a *app) offerUndo(removed []keystead.DeviceName, asks bool) error {
	ids := lists.Map(removed, func(d keystead.DeviceName) string { return d.ID })
	recent, err := call(a, ops.RecentChanges, ops.Reviewing{Devices: ids})
	if err != nil || len(recent.Edits)+len(recent.Purges) == 0 {
		return err
	}
	console.Say("These changes of the last 30 days by %s stay in force:", describe.QuotedNames(lists.Map(removed, func(d keystead.DeviceName) string { return d.Name })))
	sayChanges(recent)
	a.tellOfPurges(recent.Purges)
	if asks {
		return a.askToUndo(ids, recent)
	}
	recent.Undo = warnOfOlder(recent)
	switch {
	case len(recent.Undo) > reviewedEdits && len(ids) == 1:
		console.Say("If any is not yours, run `keystead undo EDIT...`, or `keystead undo --device %s --since TIME`.", prose.ShortID(ids[0]))
	case len(recent.Undo) > reviewedEdits:
		console.Say("If any is not yours, run `keystead undo EDIT...`, with all of those in one command.")
	case len(recent.Undo) > 0:
		console.Say("To undo those edits, run `keystead undo %s`, less any that is yours.", shortIDs(recent.Undo))
	}
	if beneath := sayBeneath(recent); beneath != nil {
		console.Say("If those are not yours either, then run `keystead undo %s`.", shortIDs(beneath))
	}
	warnOfLasting(recent)
	return nil
}

func shortIDs(edits []keystead.Edit) string {
	return strings.Join(lists.Map(edits, prose.ShortID), " ")
}

// warnOfOlder says how many of the edits count only by their arrival, and returns the others.
func warnOfOlder(recent keystead.RecentChanges) (later []keystead.Edit) {
	if len(recent.Older) > 0 {
		console.Warn("that list has %s dated before %s, which only reached this device since: most likely yours, unless a thief has set his clock back",
			prose.Count(len(recent.Older), "edit"), prose.Stamp(recent.Since))
	}
	older := map[keystead.Edit]bool{}
	for _, edit := range recent.Older {
		older[edit] = true
	}
	return slices.DeleteFunc(slices.Clone(recent.Undo), func(edit keystead.Edit) bool { return older[edit] })
}

// sayBeneath shows the edits whose values an undo brings back, though their devices are removed too, and returns them.
func sayBeneath(recent keystead.RecentChanges) []keystead.Edit {
	if len(recent.Beneath) == 0 {
		return nil
	}
	console.Warn("that undo brings back values from these edits, by a device that was removed before:")
	sayChanges(keystead.RecentChanges{Edits: recent.Beneath})
	edits := lists.Map(recent.Beneath, func(e keystead.LogEntry) keystead.Edit { return e.Edit })
	slices.Sort(edits)
	return slices.Compact(edits)
}

// warnOfLasting names the changes that were shown, and that no undo reverts.
func warnOfLasting(recent keystead.RecentChanges) {
	for _, e := range recent.Edits {
		if e.Purged {
			console.Warn("what %q saved in %q is not undone, since the earlier values were purged; `keystead undo --paper` brings those back as a record of their own, with a number after its name",
				e.Device, e.Path)
		}
	}
}

func sayChanges(recent keystead.RecentChanges) {
	prose.WriteTable(os.Stderr, slices.Concat(newest(recent.Purges, reviewedEdits), newest(recent.Edits, reviewedEdits)), describe.LogRow)
	if more := max(len(recent.Edits)-reviewedEdits, 0) + max(len(recent.Purges)-reviewedEdits, 0); more > 0 {
		console.Say("and %d more, which `keystead log` lists", more)
	}
	sayReach(recent.Edits)
}

// sayReach says how much an undo takes, since one edit may be a whole import.
func sayReach(entries []keystead.LogEntry) {
	changed, made := map[string]bool{}, 0
	for _, e := range entries {
		if changed[e.Path] = true; e.Action == keystead.ActionCreate {
			made++
		}
	}
	if made = min(made, len(changed)); made > 0 {
		console.Warn("to undo all of that changes up to %s, and moves up to %d of them to the trash", prose.Count(len(changed), "record"), made)
	} else if len(entries) > reviewedEdits {
		console.Warn("to undo all of that changes up to %s", prose.Count(len(changed), "record"))
	}
}

func (a *app) askToUndo(ids []string, recent keystead.RecentChanges) error {
	since, undoes, err := a.askSince()
	if err != nil || !undoes {
		return err
	}
	if !since.IsZero() {
		if recent, err = call(a, ops.RecentChanges, ops.Reviewing{Devices: ids, Since: since}); err != nil {
			return err
		}
		if sayChanges(recent); a.console.Confirm(len(recent.Edits)+len(recent.Purges) == 0, "Undo those?") != nil {
			return a.ctx.Err()
		}
	}
	defer warnOfLasting(recent)
	if later := warnOfOlder(recent); a.console.Confirm(len(recent.Older) == 0, "Undo the older ones too?") != nil {
		recent.Undo = later
	}
	if beneath := sayBeneath(recent); beneath != nil && a.console.Confirm(false, "Undo those too?") == nil {
		recent.Undo = append(recent.Undo, beneath...)
	}
	if err := a.ctx.Err(); err != nil {
		return err
	}
	if len(recent.Undo) == 0 {
		console.Say("no edit is left to undo")
	} else if err := save(a, ops.Undo, recent.Undo, "undo", "undid "+prose.Count(len(recent.Undo), "edit")); err != nil {
		console.Warn("%v", err) // Its purges can be undone all the same.
	}
	if len(recent.Purges) == 0 || a.console.Confirm(false, "Purged records need the paper key. Have you got it here?") != nil {
		return a.ctx.Err()
	}
	return a.undoPurges(recent)
}

// undoPurges brings back the records that those devices purged, as they were before those changes. One that was first saved among them had no such state,
// and may be the owner's all the same, so it then offers what is still purged as that last stood.
func (a *app) undoPurges(recent keystead.RecentChanges) error {
	key, err := a.readPaperKey()
	if err != nil {
		return err
	}
	before := a.unpurgeWith(keystead.Unpurging{PaperKey: key, Since: recent.Since, Devices: recent.DeviceIDs, PurgedBy: recent.DeviceIDs}, false)
	if before != nil && !errors.Is(before, keystead.ErrNotFound) {
		return before
	}
	if err := a.unpurgeWith(keystead.Unpurging{PaperKey: key, PurgedBy: recent.DeviceIDs}, false); before != nil || !errors.Is(err, keystead.ErrNotFound) {
		return err
	}
	return nil
}

// askSince asks how far back to undo. A zero time means all that was shown.
func (a *app) askSince() (since time.Time, undoes bool, err error) {
	for {
		answer, err := a.console.ReadAnswer("Undo them? For only the later ones, type since when, such as 3d or 2030-01-31. [y/N]")
		if err != nil || answer == "" || refuses(answer) || console.Agrees(answer) {
			return since, console.Agrees(answer), err
		}
		if since, err = parseSince(answer); err == nil {
			return since, true, nil
		}
		console.Warn("%q is neither y, n, a duration nor a date", answer)
	}
}
