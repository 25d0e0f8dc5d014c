package cli

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
)

// logFilter picks changes by who made them and when.
type logFilter struct{ device, since string }

func (f *logFilter) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.device, "device", "", "only changes made by this `device`, by name or ID")
	cmd.Flags().StringVar(&f.since, "since", "", "only changes since this `time`: 90m, 7d, 2030-01-31 or \"2030-01-31 18:00:00\"")
}

func (f logFilter) empty() bool { return f == logFilter{} }

func parseSince(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if d, err := time.ParseDuration(text); err == nil {
		return time.Now().Add(-d), nil
	}
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return time.Now().AddDate(0, 0, -int(days)), nil
	}
	for _, layout := range []string{time.DateOnly, time.DateTime, time.RFC3339} {
		if t, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return t, nil
		}
	}
	return time.Time{}, exit.Usagef("--since %q is neither a duration nor a date", text)
}

// devicesOf returns the IDs of the devices that --device names, or none if it is not given.
func (a *app) devicesOf(f logFilter) (named, error) {
	ids, err := a.devicesNamed(f.device)
	if err == nil && ids == nil && f.device != "" {
		return nil, exit.WithHint(fmt.Errorf("device %q: %w", f.device, keystead.ErrNotFound), "`keystead devices` lists them")
	}
	return ids, err
}

// needOneDevice refuses a --device that fits several. A removed device's name is free, so its replacement may have it.
// The keys that one device has had in turn count as one.
func (a *app) needOneDevice(f logFilter) error {
	ids, err := a.devicesOf(f)
	if ids == nil {
		return err
	}
	status, err := ask(a, ops.Status)
	var all []string
	devices := 0
	for _, d := range status.Devices {
		if ids.has(d.ID) {
			if all = append(all, fmt.Sprintf("%s (%s)", prose.ShortID(d.ID), cmp.Or(prose.When(d.Renewed, "earlier keys"), string(d.State)))); !d.Renewed {
				devices++
			}
		}
	}
	if devices > 1 {
		return exit.Usagef("several devices have had the name %q; use an ID: %s", f.device, strings.Join(all, ", "))
	}
	return err
}

// warnOfClocks names the devices whose edits may fall on the wrong side of --since. Their times are corrected by
// how far their clocks are off now, which need not be how far they were then.
func (a *app) warnOfClocks(f logFilter) error {
	if f.since == "" {
		return nil
	}
	ids, err := a.devicesOf(f)
	if err != nil {
		return err
	}
	status, err := ask(a, ops.Status)
	for _, d := range status.Devices {
		if d.ClockSkew != 0 && (ids == nil || ids.has(d.ID)) {
			console.Warn("the clock of %q is off by %s, so the times of its edits are estimates", d.Name, prose.Span(d.ClockSkew.Abs()))
		}
	}
	return err
}

// changes returns the newest entries of the log that pass the filter; all of them if limit is 0.
func (a *app) changes(f logFilter, limit int) ([]keystead.LogEntry, error) {
	if f.empty() {
		return call(a, ops.Log, limit)
	}
	since, err := parseSince(f.since)
	if err != nil {
		return nil, err
	}
	ids, err := a.devicesOf(f)
	if err != nil {
		return nil, err
	}
	entries, err := call(a, ops.Log, 0)
	return newest(a.passing(ids, entries, since), limit), err
}

// passing returns the entries since a time by some devices, or with none by any. It warns of those that would pass by their own times.
func (a *app) passing(by named, entries []keystead.LogEntry, since time.Time) (passed []keystead.LogEntry) {
	var inDoubt []keystead.LogEntry
	passed = entries[:0]
	for _, e := range entries {
		switch {
		case by != nil && !by.has(e.DeviceID):
		case !e.Time.Before(since):
			passed = append(passed, e)
		case !e.Stamped.Before(since):
			inDoubt = append(inDoubt, e)
		}
	}
	a.warnOfDoubt(inDoubt)
	return passed
}

// warnOfDoubt names, once each, the edits that one clock puts before --since and another after.
func (a *app) warnOfDoubt(entries []keystead.LogEntry) {
	named := map[keystead.Edit]bool{}
	for _, e := range entries {
		if !named[e.Edit] {
			named[e.Edit] = true
			console.Warn("edit %s by %q%s counts as from before --since, but a clock may have been wrong: it was made at %s, or as late as %s",
				prose.ShortID(e.Edit), e.Device, prose.When(e.Path != "", fmt.Sprintf(", to %q,", e.Path)), prose.Stamp(e.Time), prose.Stamp(e.Stamped))
		}
	}
}

// tellOfLastSpared names each device's newest edit that --since has not picked. An edit under a slow clock can look just
// like an older one, and only the owner can tell. If that edit is older, so are the device's earlier ones.
func (a *app) tellOfLastSpared(f logFilter, picked []keystead.LogEntry) error {
	if f.since == "" {
		return nil
	}
	entries, err := a.changes(logFilter{device: f.device}, 0)
	isPicked, told := map[keystead.Edit]bool{}, map[string]bool{}
	for _, e := range picked {
		isPicked[e.Edit] = true
	}
	for _, e := range entries {
		if !isPicked[e.Edit] && !told[e.DeviceID] && e.Action != keystead.ActionCopy {
			told[e.DeviceID] = true
			console.Say("the last edit by %q that stays is %s, to %q, dated %s", e.Device, prose.ShortID(e.Edit), e.Path, prose.Stamp(e.Time))
		}
	}
	if len(told) > 0 {
		console.Say("if such an edit was made later than it is dated, give an earlier --since")
	}
	return err
}

func newest(entries []keystead.LogEntry, limit int) []keystead.LogEntry {
	if limit > 0 && limit < len(entries) {
		return entries[:limit]
	}
	return entries
}

// withPurges adds to the log, by their times, the purges that pass the filter. It warns of them too, since a thief
// could push one past the limit.
func (a *app) withPurges(entries []keystead.LogEntry, f logFilter, limit int) ([]keystead.LogEntry, error) {
	since, err := parseSince(f.since)
	if err != nil {
		return nil, err
	}
	ids, err := a.devicesOf(f)
	if err != nil {
		return nil, err
	}
	purges, err := ask(a, ops.Purges)
	purges = a.passing(ids, purges, since)
	if f.device != "" {
		a.tellOfPurges(purges)
	}
	at := 0
	for _, p := range purges {
		for at < len(entries) && entries[at].Time.After(p.Time) {
			at++
		}
		entries, at = slices.Insert(entries, at, p), at+1
	}
	return newest(entries, limit), err
}

// tellOfPurges says what to do about one device's purges, if there are any.
func (a *app) tellOfPurges(purges []keystead.LogEntry) {
	if len(purges) == 0 {
		return
	}
	sure := slices.ContainsFunc(purges, func(e keystead.LogEntry) bool { return e.Action == keystead.ActionPurge })
	console.Say("%q %s purged records; `keystead undo --paper` lists them, and brings them back within 30 days.", purges[0].Device, cmp.Or(prose.When(sure, "has"), "may have"))
}

func (a *app) logCmd() *cobra.Command {
	var filter logFilter
	var limit uint
	cmd := a.command("log", "List changes to the whole vault, newest first", 0, 0, func([]string) error {
		entries, err := a.changes(filter, int(limit))
		if err != nil {
			return err
		}
		if entries, err = a.withPurges(entries, filter, int(limit)); err != nil {
			return err
		}
		return list(a, entries, "no changes", describe.LogRow)
	})
	filter.register(cmd)
	cmd.Flags().UintVarP(&limit, "limit", "n", 50, "at most this many; 0 lists all")
	return cmd
}

// undoable leaves out the changes that cannot be undone, so that one of them does not stop the rest, and names them.
func undoable(entries []keystead.LogEntry) []keystead.LogEntry {
	left := map[keystead.Edit]bool{}
	for _, e := range entries {
		switch {
		case left[e.Edit]:
		case e.Action == keystead.ActionCopy:
			left[e.Edit] = true
			console.Say("edit %s is left alone: it only copied values", prose.ShortID(e.Edit))
		case e.Purged:
			warnOfPurged(e)
		}
	}
	return slices.DeleteFunc(entries, func(e keystead.LogEntry) bool { return left[e.Edit] || e.Purged })
}

func warnOfPurged(e keystead.LogEntry) {
	console.Warn("a change of edit %s is not undone: the earlier values of %q have been purged; `keystead undo --paper` brings them back within 30 days", prose.ShortID(e.Edit), e.Path)
}

// warnOfPurgedIn names the records that undoing the edits with these IDs, or prefixes, has to leave alone.
func (a *app) warnOfPurgedIn(ids []string) error {
	entries, err := call(a, ops.Log, 0)
	for _, e := range entries {
		if e.Purged && slices.ContainsFunc(ids, func(id string) bool { return strings.HasPrefix(string(e.Edit), strings.ToLower(id)) }) {
			warnOfPurged(e)
		}
	}
	return err
}

func (a *app) undoCmd() *cobra.Command {
	var filter logFilter
	var yes, paper bool
	cmd := a.command("undo [EDIT...]", "Revert changes from the log, by ID or by device and time", 0, many, func(args []string) error {
		if err := a.needOneDevice(filter); err != nil {
			return err
		}
		if err := a.warnOfClocks(filter); err != nil {
			return err
		}
		if paper {
			return a.unpurge(args, filter, yes)
		}
		if filter.empty() == (len(args) == 0) {
			return exit.Usagef("give either IDs from `keystead log`, or --device or --since")
		}
		var edits []keystead.Edit
		for _, arg := range args {
			edits = append(edits, keystead.Edit(arg))
		}
		if !filter.empty() {
			entries, err := a.changes(filter, 0)
			if err != nil {
				return err
			}
			if err := a.tellOfLastSpared(filter, entries); err != nil {
				return err
			}
			if entries = undoable(entries); len(entries) == 0 {
				return exit.Reword(keystead.ErrNotFound, "no change matches")
			}
			prose.WriteTable(os.Stderr, entries, describe.LogRow)
			if err := a.console.Confirm(yes, "Undo %s?", prose.Count(len(entries), "change")); err != nil {
				return err
			}
			for _, e := range entries {
				edits = append(edits, e.Edit)
			}
			slices.Sort(edits)
			edits = slices.Compact(edits)
		} else if err := a.warnOfPurgedIn(args); err != nil {
			return err
		}
		return save(a, ops.Undo, edits, "undo", "undid "+prose.Count(len(edits), "edit"))
	})
	cmd.Long = `Revert changes from the log, by ID or by device and time.

With --paper, bring back records that were purged in the last 30 days, or those of
them whose paths are given. The paper key is read from a prompt or stdin. With
--since, they come back as they were before that time.`
	cmd.Flags().BoolVar(&paper, "paper", false, "bring back purged records with the paper key")
	filter.register(cmd)
	yesFlag(cmd, &yes)
	return cmd
}

func (a *app) trashCmd() *cobra.Command {
	cmd := a.command("trash", "List or empty the trash", 0, 0, func([]string) error {
		records, err := ask(a, ops.Trash)
		if err != nil {
			return err
		}
		return a.listRecords(records, false, "the trash is empty")
	})
	var yes bool
	empty := a.command("empty", "Purge every record in the trash", 0, 0, func([]string) error {
		records, err := ask(a, ops.Trash)
		if err != nil {
			return err
		}
		var versions []string
		for _, r := range records {
			versions = append(versions, r.Version)
		}
		if err := a.confirmPurge(yes || len(records) == 0, prose.Count(len(records), "record")); err != nil {
			return err
		}
		if err := save(a, ops.EmptyTrash, versions, "empty the trash", "emptied the trash"); err != nil {
			return err
		}
		a.tellOfErasing()
		if left, err := ask(a, ops.Trash); err == nil && len(left) > 0 {
			console.Warn("the trash still has %s, deleted or changed meanwhile", prose.Count(len(left), "record"))
		}
		return nil
	})
	yesFlag(empty, &yes)
	cmd.AddCommand(empty)
	return cmd
}
