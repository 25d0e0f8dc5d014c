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
	promiseAvailable  = "available"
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
	promiseSlow       = "slow"
	promiseRejoin     = "rejoin"
	promiseRenew      = "renew"
	promiseOld        = "old"
	promisePurge      = "purge"
	promisePush       = "push"
	promiseLists      = "lists"
	promiseChurn      = "churn"
	promiseApart      = "apart"
)

var checks = []struct {
	name, promise string
	check         func(*history, *verdict)
}{
	{"saved", "every acknowledged save or delete is on every device at the end, or held if its device's remover had missed it", checkSaved},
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
	{promiseAvailable, "commands work unless their own device is failing, and nothing crashes", checkAvailable},
	{"secret", "no secret is in a log or on a disk, and a locked device gives none", checkSecret},
	{"checkpoints", "history stays bounded: the busy vault erased some", checkCheckpoints},
	{promiseCopies, "a folder and its copy, both running, agree with their peer within 30 s, and all raise their alarms", checkCopies},
	{promiseDeeper, "with no relay, and only liars among the mailboxes in use, others bring agreement within 30 s", checkDeeper},
	{promiseLies, "a mailbox really tells each of its lies, and one honest mailbox brings agreement within 30 s", checkTrials},
	{promiseRefused, "no peer applies what a device saves after its removal, by any path", nil},
	{promiseContested, "crossed removals raise an alarm, and the paper key ends them", nil},
	{promiseBundles, "bundles alone sync and flag a fork; old ones do nothing, and altered ones are refused", nil},
	{promiseFailedSave, "a save that fills the disk leaves nothing, and the next sync works", nil},
	{promiseSlow, "on a slow link that breaks, a password crosses within 30 s beside an attachment, which follows", checkTrials},
	{promiseRejoin, "a folder that is paired again hands over every edit; a removed device's are held until accepted", checkTrials},
	{promiseRenew, "renewing loses nothing and ends the alarms; moving to a new machine raises none", checkTrials},
	{promiseOld, "a disk or backup from several checkpoints ago loses no edit, and brings back no purged one", checkTrials},
	{promisePurge, "a purge reaches every device, and the paper key undoes it until it is made final", checkTrials},
	{promisePush, "a push wakes a phone; a lost, altered or repeated one changes nothing; a service learns nothing", nil},
	{promiseLists, "vaults follow their publisher or owner to new servers, leave nobody behind, and take no false list", checkTrials},
	{promiseChurn, "no acknowledged edit is lost as devices renew, recover, purge and are paired again under faults", checkTrials},
	{promiseApart, "sleepers, lone copies and restored disks catch up; suspended and removed devices hear by mailbox", checkTrials},
}

func judge(h *history) (verdicts []verdict) {
	for _, c := range checks {
		v := verdict{Name: c.name, Promise: c.promise}
		if c.check != nil {
			c.check(h, &v)
		}
		for _, step := range h.find(func(s *call) bool { return s.Want != nil && s.Want.Promise == c.name }) {
			h.judgeStep(&v, step)
		}
		for _, o := range h.Seen {
			if o.Promise == c.name {
				v.require(o.Got == o.Want, "%s: got %s, want %s", o.What, o.Got, o.Want)
			}
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

// judgeStep holds a scripted call to its expectation.
func (h *history) judgeStep(v *verdict, c *call) {
	want := c.Want
	v.require(want.met(c), "%v: want exit %v showing %q, without %q, warning %q; got %.120q",
		c, want.Exits, want.Shows, want.Omits, want.Warns, c.Stdout)
	if limit := want.Within.End - want.Within.Start; limit > 0 && want.met(c) {
		h.inTime(v, c.Vault, span{want.Within.Start, c.End}, limit, true, c)
	}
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
