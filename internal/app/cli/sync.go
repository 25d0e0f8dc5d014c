package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/proto/words"
)

func (a *app) syncCmd() *cobra.Command {
	var timeout time.Duration
	cmd := a.command("sync", "Exchange edits now, by every path; exit 0 if nothing is local-only or left for this device", 0, 0, func([]string) error {
		if timeout <= 0 {
			return exit.Usagef("--timeout must be more than zero")
		}
		return a.sync(timeout)
	})
	cmd.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "give up after this long")
	a.settings.Register(cmd, networkSettings...)
	return cmd
}

// Another process that has the vault gets reportTime after a sync's timeout to say how that went, and leastHostTime in all.
const reportTime, leastHostTime = 750 * time.Millisecond, 3 * time.Second

func (a *app) sync(timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	var giveUp context.CancelCauseFunc
	a.ctx, giveUp = context.WithCancelCause(a.ctx)
	silent := exit.WithHint(exit.Reword(keystead.ErrUnreached, "sync: the daemon or command that has the vault open did not answer within %v", timeout),
		"edits made elsewhere may be missing here; resume or restart it, and sync again")
	limit := time.AfterFunc(max(timeout+reportTime, leastHostTime), func() { giveUp(silent) })
	var verdict error
	err := a.goOnline(daemon.Syncing)
	if err == nil {
		if a.client.Hosting() {
			limit.Stop()
		}
		go words.List() // for the head's fingerprint
		var status keystead.Status
		if status, err = a.syncRounds(deadline, timeout, &verdict); err == nil {
			err = a.reportSync(verdict, status)
		}
	}
	switch {
	case !errors.Is(err, context.Canceled) || !errors.Is(context.Cause(a.ctx), keystead.ErrUnreached):
		return err
	case fellShort(verdict):
		return verdict
	}
	return silent
}

// syncRounds does a round, and returns the status after it. The last round's verdict is set even if that status fails.
//
// The round runs locked, so counting its conflicts may be the first unlock since its news came. The device then signs what
// has fallen due, such as a checkpoint or a new address. Without a daemon, only a second round is sure to pass those on.
func (a *app) syncRounds(deadline time.Time, timeout time.Duration, verdict *error) (keystead.Status, error) {
	for first := true; ; first = false {
		began, p := time.Now(), progress.Start("syncing")
		_, *verdict = call(a, ops.Sync, deadline)
		took := time.Since(began)
		if p.Stop(); time.Now().After(deadline) {
			console.Warn("the round was not over after %v", timeout)
		}
		if *verdict != nil && !fellShort(*verdict) {
			return keystead.Status{}, fmt.Errorf("sync: %w", *verdict)
		}
		status, unlocked, err := a.countedStatus()
		// A round that the deadline cuts short would turn a success into a failure.
		mayRepeat := first && !errors.Is(*verdict, keystead.ErrUnreached) && time.Until(deadline) > 2*took
		if err != nil || !unlocked || !mayRepeat || a.client.ViaDaemon() {
			return status, err
		}
	}
}

// reportSync prints how a round has left the device, and returns the command's error.
func (a *app) reportSync(verdict error, status keystead.Status) error {
	report, err := ask(a, ops.LastSync)
	if err != nil {
		return err
	}
	for i, d := range status.Devices {
		status.Devices[i].Current = d.Current && (d.Self || !slices.Contains(report.Unheard, d.Name))
	}
	left := report.Left
	if offline := offline(verdict, status, report); offline != nil {
		verdict = offline
	} else {
		warnIfUnreached(status.Paths)
		if len(report.Unheard) > 0 && !errors.Is(verdict, keystead.ErrUnreached) {
			console.Warn("no word from %s: edits made there may be missing here", describe.QuotedNames(report.Unheard))
		}
		warnIfNotLeft(left)
	}
	if a.json {
		err = a.printJSON(struct {
			statusJSON
			keystead.SyncReport
		}{a.statusJSON(status), report})
	} else {
		a.printDevices(status)
		if left != nil && left.Mailboxes >= left.Needed {
			a.line("edits left for the others in %d mailbox%s, until %s%s", left.Mailboxes, prose.When(left.Mailboxes > 1, "es"), prose.Stamp(left.Until),
				prose.When(left.WithoutAttachments, ", but not all of their attachments"))
		}
		a.printWaiting(status)
	}
	return errors.Join(err, shortfall(verdict, status))
}

// warnIfNotLeft says what the mailboxes lack of this device's edits, and how that will get to the others.
func warnIfNotLeft(left *keystead.Deposit) {
	if left == nil {
		return
	}
	if left.MayBeOut {
		console.Warn("this device's edits do not count as left, since it, or the device that paired it, may have been removed; sync on another device, and then here")
		return
	}
	next := "sync here again"
	if left.OverQuota {
		next = "what they lack is too large for a mailbox, so sync there and here in turn, or while both are online"
	}
	if len(left.Stranded) > 0 {
		next = "if " + describe.QuotedNames(left.Stranded) + " cannot reach this device, run `keystead servers set` there with the present list"
	}
	if left.Mailboxes < left.Needed {
		console.Warn("this device's edits reached too few mailboxes (%d of the %d needed), so another device may sync without them; %s",
			left.Mailboxes, left.Needed, next)
	} else if left.WithoutAttachments {
		console.Warn("some attachments are not left for the other devices; %s", next)
	}
}

// fellShort reports whether a round's error is only that it left the device out of step.
func fellShort(verdict error) bool {
	return errors.Is(verdict, keystead.ErrLocalOnly) || errors.Is(verdict, keystead.ErrUnreached) || errors.Is(verdict, keystead.ErrBehind)
}

// shortfall returns a round's verdict as of a status taken just after it.
func shortfall(verdict error, status keystead.Status) error {
	if errors.Is(verdict, keystead.ErrUnreached) || errors.Is(verdict, keystead.ErrBehind) {
		return verdict
	}
	unreadable := slices.DeleteFunc(slices.Clone(status.Doubts), func(d keystead.Doubt) bool {
		return d.Reason != keystead.DoubtNoKey && d.Reason != keystead.DoubtNoHistory
	})
	if status.LocalOnly == 0 && len(unreadable) > 0 { // which the round could not tell if it ran locked
		return fmt.Errorf("%w: %s", keystead.ErrBehind, unreadable)
	}
	return localOnly(status)
}

// serversDown counts the servers if none of them is reached, and says whether a device is linked directly.
func serversDown(paths []keystead.PathInfo) (servers int, direct bool) {
	for _, p := range describe.ByAddress(paths) {
		switch {
		case p.Role == "direct":
			direct = direct || p.Up
		case p.Up:
			return 0, direct
		default:
			servers++
		}
	}
	return servers, direct
}

// offline puts the commonest failure, a round that reached nobody, in one sentence. For any other it returns nil.
func offline(verdict error, status keystead.Status, report keystead.SyncReport) error {
	servers, direct := serversDown(status.Paths)
	if servers == 0 || direct || !errors.Is(verdict, keystead.ErrUnreached) || errors.Is(verdict, keystead.ErrBehind) {
		return nil
	}
	text := "cannot reach your server" + prose.When(servers > 1, "s") + prose.When(len(report.Unheard) > 0, ", and no word from "+describe.QuotedNames(report.Unheard)) +
		", so edits made elsewhere may be missing here"
	if n := status.LocalOnly; n > 0 {
		text += "; " + prose.Count(n, "edit") + prose.When(n == 1, " is") + prose.When(n > 1, " are") + " still local-only"
	}
	if left := report.Left; left != nil && left.Mailboxes < left.Needed {
		text += "; the newest edits reached too few mailboxes"
	}
	return exit.WithHint(exit.Reword(verdict, "%s", text), "your edits are safe on this device; `keystead doctor` says what is in the way")
}

// warnIfUnreached keeps a round that reached no server from passing for one with no news.
func warnIfUnreached(paths []keystead.PathInfo) {
	if servers, direct := serversDown(paths); servers > 0 {
		console.Warn("no server was reached (%d tried), so edits made on %s may be missing here; `keystead doctor` says why",
			servers, cmp.Or(prose.When(direct, "devices with no direct link"), "other devices"))
	}
}

func localOnly(status keystead.Status) error {
	n := status.LocalOnly
	if n == 0 {
		return nil
	}
	err := exit.Reword(keystead.ErrLocalOnly, "%s still local-only: no other device has confirmed storing %s",
		prose.Count(n, "edit"), prose.When(n == 1, "it")+prose.When(n > 1, "them"))
	for _, f := range status.Warnings {
		if f.Kind == keystead.FindingOutdated {
			return exit.WithHint(err, "nothing is lost; %s", f.Next)
		}
	}
	for _, d := range status.Devices {
		if d.State == keystead.Paired && !d.Self && d.Browser != nil && !d.Persistent && d.Behind == 0 {
			return exit.WithHint(err, "nothing is lost; %q has all, but its browser may clear that at any time: install the app there, or pair another computer", d.Name)
		}
	}
	return err
}

// saved reports a change, which is on this disk and nowhere else yet.
func (a *app) saved(format string, args ...any) {
	next := "run `keystead sync`"
	if a.client.ViaDaemon() {
		next = "the daemon is sending it"
	}
	console.Say("%s; local-only until another device has it (%s)", fmt.Sprintf(format, args...), next)
}

func (a *app) doctorCmd() *cobra.Command {
	var timeout time.Duration
	cmd := a.command("doctor", "Say why this device is not syncing", 0, 0, func([]string) error {
		if err := a.goOnline(daemon.Syncing); err != nil {
			return err
		}
		p := progress.Start("checking")
		checks, err := call(a, ops.Doctor, time.Now().Add(timeout))
		p.Stop()
		if err != nil {
			return err
		}
		status, err := ask(a, ops.Status)
		if err != nil {
			return err
		}
		checks = append(checks, a.browserChecks()...)
		failed := 0
		for _, c := range checks {
			if !c.OK {
				failed++
			}
		}
		err = list(a, checks, "", func(c keystead.Check) []string {
			return []string{prose.When(c.OK, "ok") + prose.When(!c.OK, "FAILED"), c.Name, c.Detail + prose.When(c.Hint != "", "; hint: "+c.Hint)}
		})
		switch {
		case err != nil:
			return err
		case len(status.Alarms) > 0:
			return exit.Status(exit.Alarm)
		case failed > 0:
			return exit.Status(exit.Error)
		}
		return nil
	})
	cmd.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "give up after this long")
	a.settings.Register(cmd, networkSettings...)
	return cmd
}

func (a *app) bundleCmd() *cobra.Command {
	var out outfile.File
	var all bool
	write := a.command("write [FILE]", "Write what the other devices lack to an encrypted file", 0, 1, func(args []string) error {
		if err := out.Choose(args); err != nil {
			return err
		}
		if err := downloadSealed(a, out, ops.WriteBundle, all); err != nil {
			return fmt.Errorf("write a bundle: %w", err)
		}
		console.Say("written; run `keystead bundle read FILE` on another device, and bring a bundle back to confirm it")
		return nil
	})
	write.Flags().BoolVar(&all, "all", false, "include what the other devices are known to have")
	out.Register(write)

	read := a.command("read FILE", "Verify and take in another device's bundle", 1, 1, func(args []string) error {
		err := a.console.StreamFile(args[0], "reading "+args[0], func(r io.Reader) error {
			_, err := stream(a, ops.ReadBundle, ops.None{}, ops.Streams{In: r})
			return err
		})
		if err != nil {
			return fmt.Errorf("read a bundle: %w", err)
		}
		status, err := a.status()
		if err != nil {
			return err
		}
		a.line("head: %s", status.Fingerprint)
		a.printWaiting(status)
		return nil
	})
	return a.parent("bundle", "Sync by carrying a file, with no network", write, read)
}
