package promises

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// verdict is what the record says of one promise.
type verdict struct {
	Name, Promise string
	Checked       int      // cases that could have broken it
	Broken        []string // cases that did
	Stalled       []string // cases that were late by no more than the machine stood still
	Notes         []string
}

func (v *verdict) require(ok bool, format string, args ...any) {
	v.Checked++
	if !ok {
		v.Broken = append(v.Broken, fmt.Sprintf(format, args...))
	}
}

func (v *verdict) outcome() string {
	switch {
	case len(v.Broken) > 0:
		return "BROKEN"
	case v.Checked == 0 || len(v.Stalled) > 0:
		return "NOT CHECKED"
	}
	return "held"
}

// The promises that scripts test, through expectations.
const (
	promiseForward    = "forward"
	promiseConverge   = "converge"
	promiseRecovery   = "recovery"
	promiseForks      = "forks"
	promiseProofs     = "proofs"
	promiseCopies     = "copies"
	promiseDeeper     = "deeper"
	promiseLies       = "lies"
	promiseRefused    = "refused"
	promiseContested  = "contested"
	promiseBundles    = "bundles"
	promiseFailedSave = "failed-save"
)

var checks = []struct {
	name, promise string
	check         func(*history, *verdict)
}{
	{"saved", "every acknowledged save or delete is on every device at the end", checkSaved},
	{"synced", "a peer's disk holds every edit that is not counted local-only", checkSynced},
	{"genuine", "no read returns a value that was not written to that key", checkGenuine},
	{promiseForward, "no value or head goes back to one that was replaced", checkForward},
	{promiseConverge, "heads agree, with nothing local-only, within 30 s of healing", checkConverge},
	{"identical", "all paired devices end with the same records and files", checkIdentical},
	{"removed", "a removed device reads no later edit, and its own are not applied", checkRemoved},
	{"no-false-alarm", "every alarm and warning has a real cause", checkAlarms},
	{"detected", "forgeries are logged; split views and restores raise their alarms", checkDetected},
	{promiseForks, "diverged histories are flagged on the first exchange, and both sides kept", nil},
	{promiseProofs, "proofs verify with no vault, and altered ones do not", nil},
	{promiseRecovery, "a backup and the paper key bring the vault back, and remove no device if told not to", nil},
	{"available", "commands work unless their own device is failing, and nothing crashes", checkAvailable},
	{"secret", "no secret is in a log or on a disk, and a locked device gives none", checkSecret},
	{"checkpoints", "history stays bounded: the busy vault erased some", checkCheckpoints},
	{promiseCopies, "a folder and its copy, both running, agree with their peer within 30 s, and all raise their alarms", checkCopies},
	{promiseDeeper, "with no relay, and only liars among the mailboxes in use, others bring agreement within 30 s", checkDeeper},
	{promiseLies, "a mailbox really tells each of its lies, and one honest mailbox brings agreement within 30 s", checkLies},
	{promiseRefused, "no peer applies what a device saves after its removal, by any path", nil},
	{promiseContested, "crossed removals raise an alarm, and the paper key ends them", nil},
	{promiseBundles, "bundles alone sync and flag a fork; old ones do nothing, and altered ones are refused", nil},
	{promiseFailedSave, "a save that fills the disk leaves nothing, and the next sync works", nil},
}

func judge(h *history) (verdicts []verdict) {
	for _, c := range checks {
		v := verdict{Name: c.name, Promise: c.promise}
		if c.check != nil {
			c.check(h, &v)
		}
		for _, step := range h.find(func(s *call) bool { return s.Want != nil && s.Want.Promise == c.name }) {
			lacks := func(text string) bool { return !strings.Contains(step.Stdout, text) }
			v.require(slices.Contains(step.Want.Exits, step.Exit) && !slices.ContainsFunc(step.Want.Shows, lacks),
				"%v: want exit %v showing %q, got %.120q", step, step.Want.Exits, step.Want.Shows, step.Stdout)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (c *call) String() string {
	return fmt.Sprintf("%.3fs-%.3fs %s/%s `%s` exit %d %.200q",
		c.Start.Seconds(), c.End.Seconds(), c.Vault, c.Device, strings.Join(c.Args, " "), c.Exit, c.Stderr)
}

// report prints the verdicts, and fails unless every promise was checked and held.
func report(w io.Writer, h *history) error {
	const examples = 24
	harms := map[harm]int{}
	for _, f := range h.Faults {
		harms[f.Harm]++
	}
	fmt.Fprintf(w, "seed %d: %d commands, %d acknowledged saves\nfaults:", h.Seed, len(h.Calls),
		len(h.find(func(c *call) bool { return c.writes() && c.Exit == 0 })))
	for _, kind := range slices.Sorted(maps.Keys(harms)) {
		fmt.Fprintf(w, " %s %d;", kind, harms[kind])
	}
	fmt.Fprintf(w, "\nmachine: load average up to %.0f; stood still for %v\n\n",
		slices.Max(append(h.Loads, 0)), h.stalled(span{End: forever}).Round(time.Millisecond))
	var failed []string
	for _, v := range judge(h) {
		if v.Checked == 0 && len(h.Only) > 0 && !slices.Contains(h.Only, v.Name) {
			continue
		}
		fmt.Fprintf(w, "%-11s %-14s %s (%d cases, %d bad)\n", v.outcome(), v.Name, v.Promise, v.Checked, len(v.Broken))
		for _, line := range slices.Concat(v.Broken[:min(len(v.Broken), examples)], v.Stalled, v.Notes) {
			fmt.Fprintf(w, "            %s\n", line)
		}
		if v.outcome() != "held" {
			failed = append(failed, v.Name)
		}
	}
	if len(failed) > 0 {
		return fmt.Errorf("broken or not checked: %s", strings.Join(failed, ", "))
	}
	return nil
}

func (v *verdict) note(format string, args ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, args...))
}
