package cli

import (
	"cmp"
	"math"
	"math/bits"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/wording"
)

func (a *app) statusCmd() *cobra.Command {
	var check bool
	cmd := a.command("status", "Show how this device and the others stand; exit 5 on an alarm", 0, 0, func([]string) error {
		status, err := a.status()
		if err != nil {
			return err
		}
		a.alarmsShown = true
		var unsound error
		if check && len(status.Alarms) == 0 { // before the verdict, which depends on it
			p := progress.Start("checking the store")
			_, unsound = ask(a, ops.Verify)
			p.Stop()
		}
		if a.json {
			err = a.printStatusJSON(status)
		} else {
			err = a.printStatus(status, unsound != nil)
		}
		switch {
		case err != nil || unsound != nil:
			return cmp.Or(unsound, err)
		case len(status.Alarms) > 0:
			return exit.Status(exit.Alarm)
		case check:
			// While edits are missing, a peer's word cannot be checked, so that even its own edits count as local-only.
			missing := slices.ContainsFunc(status.Doubts, func(d keystead.Doubt) bool {
				return d.Reason != keystead.DoubtUnvouched && d.Reason != keystead.DoubtUnswept && d.Reason != keystead.DoubtOwnSlots // None keeps a peer's word from being checked.
			})
			if missing && status.LocalOnly == status.Unchecked {
				return describe.Unshown(status)
			}
			return cmp.Or(localOnly(status), describe.UnsentRemovals(status), describe.Unshown(status), failingBackups(status), describe.Silence(status))
		}
		return nil
	})
	cmd.Flags().BoolVar(&check, "check", false, "also read the whole store; exit 1 if it is damaged or backups are failing, 4 if an edit or a removal is local-only, or 7 if this device knows that it may be out of date, or another has long been silent")
	return cmd
}

// status has the conflicts counted first, and a request to retire answered, if that needs no prompt.
func (a *app) status() (keystead.Status, error) {
	status, _, err := a.countedStatus()
	return status, err
}

// countedStatus is status, and also reports whether the vault was unlocked for it.
func (a *app) countedStatus() (status keystead.Status, unlocked bool, err error) {
	status, err = ask(a, ops.Status)
	if err != nil || !status.Uncounted && !slices.ContainsFunc(status.Devices, asksToRetire) || os.Getenv(console.EnvPassphraseFile) == "" {
		return status, false, err
	}
	_, uncounted := ask(a, ops.Conflicts) // If it fails, the status still says that they are uncounted.
	status, err = ask(a, ops.Status)
	return status, uncounted == nil, err
}

// statusJSON is a status with what only the command knows.
type statusJSON struct {
	keystead.Status
	Daemon     bool `json:"daemon"`
	ErasedDays int  `json:"erased_days"`
}

func (a *app) statusJSON(s keystead.Status) statusJSON {
	return statusJSON{s, a.client.ViaDaemon(), a.erasedDays()}
}

func (a *app) printStatusJSON(s keystead.Status) error { return a.printJSON(a.statusJSON(s)) }

// erasedDays returns for how many more days the paper key can bring back something erased.
func (a *app) erasedDays() int {
	left, _ := ask(a, ops.ErasedFor) // The status has just been read the same way.
	return int(math.Ceil(left.Hours() / 24))
}

func (a *app) printStatus(s keystead.Status, checkFailed bool) error {
	findings, err := ask(a, ops.Findings)
	isUnanswered := func(f keystead.Finding) bool { return isAnnouncement(f) && !f.Acknowledged }
	running := "not running"
	if a.client.ViaDaemon() {
		running = "running, " + prose.When(!s.Locked, "un") + "locked"
	}
	a.line("%s", describe.Verdict(s, describe.Besides{CheckFailed: checkFailed, Notices: slices.ContainsFunc(findings, isUnanswered)}))
	a.line("")
	a.line("device:     %s (%s)", s.Device, s.Standing)
	a.line("daemon:     %s", running)
	a.line("head:       %s (%s)", s.Fingerprint, prose.ShortID(s.Head))
	a.line("local-only: %s", prose.Count(s.LocalOnly, "edit"))
	a.printBackups(s)
	a.printWaiting(s)
	a.printErasing(s)
	if days := a.erasedDays(); days > 0 {
		a.line("erased:     old and purged values stay here for %s more (days switched off count once every device has synced), sealed to the paper key (`keystead undo --paper`, `keystead purge --now`)", prose.Count(days, "day"))
	}
	a.line("")
	a.printDevices(s)
	if len(s.Paths) > 0 {
		a.line("")
		prose.WriteTable(&a.out, describe.ByAddress(s.Paths), func(p keystead.PathInfo) []string {
			return []string{p.Role, p.Addr, prose.Phrases(cmp.Or(prose.When(p.Up && p.Standby, "standby"), prose.When(p.Up, "up"), "down"), p.Error)}
		})
	}
	for _, f := range slices.Concat(s.Alarms, s.Warnings) {
		a.line("")
		describe.WriteFinding(&a.out, f)
	}
	a.printMembership(findings)
	return err
}

func (a *app) printMembership(findings []keystead.Finding) {
	findings = slices.DeleteFunc(findings, func(f keystead.Finding) bool {
		return !isAnnouncement(f) || f.Remedy == keystead.RemedyNoteSigner || time.Since(f.Last) > describe.RecentMembership
	})
	if len(findings) > 0 {
		a.line("")
	}
	prose.WriteTable(&a.out, findings, describe.MembershipRow)
}

// printWaiting lists what is waiting for the owner or for a peer.
func (a *app) printWaiting(s keystead.Status) {
	if s.Fault != "" {
		a.line("fault:      %s", s.Fault)
	}
	for _, d := range s.Doubts {
		a.line("%-11s %s", d.Reason+":", d.What)
		a.line("            (%s)", d.Next)
	}
	if s.InBrowsersOnly > 0 {
		a.line("browsers:   the only other copies of %s are in browsers, which can lose them; pair another computer, or run `keystead backup`", prose.Count(s.InBrowsersOnly, "edit"))
	}
	if s.AwaitsUnlock {
		a.line("unlock:     this device may have edits that no other has, and can pass them on only while it is unlocked")
	}
	if s.OldStoreStays {
		a.line("old vault:  kept in %s until `keystead purge --now`, with edits that this device could not read", s.OldStore)
	} else if s.OldStore != "" {
		a.line("old vault:  kept in %s until another device has all that is here", s.OldStore)
	}
	if s.NeedsRoll {
		a.line("members:    a suspended device can still get in through another; to end that, approve it if it is yours, or run `keystead devices remove NAME --paper`")
	}
	if s.Uncounted {
		a.line("uncounted:  edits arrived while locked; `keystead conflicts` shows whether any conflict")
	}
	if s.Conflicts > 0 {
		a.line("conflicts:  %s (see `keystead conflicts`)", prose.Count(s.Conflicts, "record"))
	}
	if s.MissingChunks > 0 {
		a.line("to come:    %s of attachments", prose.Count(s.MissingChunks, "piece"))
		a.line("            (%s)", wording.NextIfAttachments)
	}
	if s.NoRoom {
		a.line("no room:    attachments wait until there is more free disk space%s; passwords go on syncing",
			prose.When(bits.UintSize == 32, " (a 32-bit program holds at most 896 MiB)"))
	}
}

// printDevices lists the other devices, less those whose removal is complete.
func (a *app) printDevices(s keystead.Status) {
	peers := slices.DeleteFunc(slices.Clone(s.Devices), func(d keystead.Device) bool {
		return d.Self || d.State == keystead.Removed && len(d.Pending) == 0
	})
	if len(peers) == 0 {
		a.line("no other device is paired (see `keystead invite`)")
	}
	prose.WriteTable(&a.out, peers, func(d keystead.Device) []string { return []string{d.Name, describe.Device(d)} })
}
