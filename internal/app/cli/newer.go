package cli

import (
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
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
	if unread := describe.UnreadEdits(r.Unreadable, r.AwaitHistory, r.NewerFormat); unread != "" {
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
