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

// offerUndo shows what a removed device has changed lately. If asks, it offers to undo that.
func (a *app) offerUndo(plan keystead.Removal, asks bool) error {
	recent, err := call(a, ops.RecentChanges, ops.Reviewing{Devices: []string{plan.ID}})
	if err != nil || len(recent.Edits)+len(recent.Purges) == 0 {
		return err
	}
	console.Say("These changes of the last 30 days by %q stay in force:", plan.Name)
	sayChanges(recent)
	a.tellOfPurges(recent.Purges)
	if asks {
		return a.askToUndo(plan, recent)
	}
	if len(recent.Undo) > reviewedEdits {
		console.Say("If any is not yours, run `keystead undo EDIT...`, or `keystead undo --device %s --since TIME`.", prose.ShortID(plan.ID))
	} else if len(recent.Undo) > 0 {
		console.Say("To undo those edits, run `keystead undo %s`, less any that is yours.", strings.Join(lists.Map(recent.Undo, prose.ShortID), " "))
	}
	return nil
}

func sayChanges(recent keystead.RecentChanges) {
	prose.WriteTable(os.Stderr, slices.Concat(newest(recent.Purges, reviewedEdits), newest(recent.Edits, reviewedEdits)), describe.LogRow)
	if more := max(len(recent.Edits)-reviewedEdits, 0) + max(len(recent.Purges)-reviewedEdits, 0); more > 0 {
		console.Say("and %d more, which `keystead log` lists", more)
	}
}

func (a *app) askToUndo(plan keystead.Removal, recent keystead.RecentChanges) error {
	since, undoes, err := a.askSince()
	if err != nil || !undoes {
		return err
	}
	if !since.IsZero() {
		if recent, err = call(a, ops.RecentChanges, ops.Reviewing{Devices: []string{plan.ID}, Since: since}); err != nil {
			return err
		}
		if sayChanges(recent); a.console.Confirm(len(recent.Edits)+len(recent.Purges) == 0, "Undo those?") != nil {
			return a.ctx.Err()
		}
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

// undoPurges brings back records as they were before those changes. One that was first saved among them had no such state,
// and may be the owner's all the same, so it then offers what is still purged as that last stood.
func (a *app) undoPurges(recent keystead.RecentChanges) error {
	key, err := a.readPaperKey()
	if err != nil {
		return err
	}
	before := a.unpurgeWith(keystead.Unpurging{PaperKey: key, Since: recent.Since, Devices: recent.DeviceIDs}, false)
	if before != nil && !errors.Is(before, keystead.ErrNotFound) {
		return before
	}
	if err := a.unpurgeWith(keystead.Unpurging{PaperKey: key}, false); before != nil || !errors.Is(err, keystead.ErrNotFound) {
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
