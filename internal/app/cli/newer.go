package cli

import (
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/names"
)

// warnOfNewer says that this device may store a newer value of a record than the one that it shows.
func (a *app) warnOfNewer(r keystead.Record) {
	if len(r.Held) > 0 {
		console.Warn("%q may have a newer value: an edit to its %s is held (see `keystead held`)", r.Path, prose.Phrases(r.Held...))
	}
	for _, rival := range r.Rivals {
		console.Warn("%q may have a newer value: another record was given its path, and is shown as %q (see `keystead conflicts`)", r.Path, rival)
	}
	if unread := unreadEdits(r.Unreadable, r.AwaitHistory, r.NewerFormat); unread != "" {
		console.Warn("%q may have a newer value: %s", r.Path, unread)
	}
	if r.Unopened {
		console.Warn("%q may have a newer value: this device cannot open what another has left until that has synced again", r.Path)
	}
}

// warnOfConflicts says which of some fields have another value than the one that is about to be used.
func (a *app) warnOfConflicts(r keystead.Record, fields ...string) {
	for _, conflict := range r.Conflicts {
		if slices.ContainsFunc(fields, func(field string) bool { return names.Same(field, conflict) }) {
			console.Warn("%q has another %s from another device (see `keystead conflicts`)", r.Path, conflict)
		}
	}
}

const untilHistory = "until this device has synced with one that holds the history it lacks"

// unreadEdits puts into words the edits that a device stores and cannot read, or returns "".
func unreadEdits(unreadable, awaitHistory, newerFormat int) string {
	keyless := unreadable - awaitHistory
	return prose.Phrases(
		prose.When(awaitHistory > 0, prose.Count(awaitHistory, "edit")+" cannot be read "+untilHistory),
		prose.When(keyless > 0, prose.Count(keyless, "edit")+" cannot be read until another device is unlocked and passes on the key"),
		prose.When(newerFormat > 0, prose.Count(newerFormat, "edit")+" cannot be read until Keystead is upgraded on this device"))
}

// unshown fails if the device stores edits that its records do not show, or is still joining.
func unshown(s keystead.Status) error {
	text := prose.Phrases(prose.When(s.Held > 0, prose.Count(s.Held, "edit")+" held (see `keystead held`)"), unreadEdits(s.Unreadable, s.AwaitHistory, s.NewerFormat),
		prose.When(s.Joining, "this device does not hold the whole vault yet"))
	if text == "" {
		return nil
	}
	return exit.Reword(exit.ErrUnshown, "some records may have newer values than they show: %s", text)
}
