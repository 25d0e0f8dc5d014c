package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
)

// warnOf prints each doubt after a lead, with the command that ends it. A command says each once.
func (a *app) warnOf(lead string, doubts keystead.Doubts) {
	for _, d := range doubts {
		if d.Reason == keystead.DoubtMoved && a.warnIfMoved() {
			continue
		}
		if text := lead + ": " + d.What; !slices.Contains(a.doubted, text) {
			a.doubted = append(a.doubted, text)
			console.Warn("%s", text)
			console.Say("  next: %s", d.Next)
		}
	}
}

// warnOfNewer says why a record may have a newer value than the one that it shows.
func (a *app) warnOfNewer(r keystead.Record) {
	a.warnOf(fmt.Sprintf("%q may have a newer value", r.Path), r.Doubts)
}

// failIfAny ends a command that has given its answer, and has warned of these doubts.
func failIfAny(doubts keystead.Doubts) error {
	if len(doubts) > 0 {
		return exit.Status(exit.NotCurrent)
	}
	return nil
}

// listing has a command that lists records, or their past, say why that may be out of date.
func (a *app) listing(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := run(cmd, args); err != nil {
			return err
		}
		return a.warnOfDoubts()
	}
	return cmd
}

func (a *app) warnOfDoubts() error {
	doubts, err := ask(a, ops.Doubts)
	a.warnOf("some records may have newer values than they show", doubts)
	return err
}

// warnOfShortBackup says what a backup lacks. The commands that would end that were for the device that wrote it.
func warnOfShortBackup(lacks []string) {
	for _, what := range lacks {
		console.Warn("on the device that wrote it: %s", what)
	}
}

// warnOfConflicts says which of some fields have another value than the one that is about to be used.
func (a *app) warnOfConflicts(r keystead.Record, fields ...string) {
	for _, conflict := range r.Conflicts {
		if slices.ContainsFunc(fields, func(field string) bool { return names.Same(field, conflict) }) {
			console.Warn("%q has another %s from another device (see `keystead conflicts`)", r.Path, conflict)
		}
	}
	if slices.Contains(r.Conflicts, keystead.FieldState) {
		console.Warn("%q was deleted on one device while another changed or imported it (see `keystead conflicts`)", r.Path)
	}
}

// warnIfCrossed says why a site is not given a login unasked.
func warnIfCrossed(r keystead.Record) {
	if r.Crossed {
		console.Warn("%q got this address on one device and a new secret on another, so it is not filled in unasked; "+
			"if they belong together, `keystead set` the address again", r.Path)
	}
}
