package cli

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) statusCmd() *cobra.Command {
	var check bool
	cmd := a.command("status", "Show how this device and the others stand; exit 5 on an alarm", 0, 0, func([]string) error {
		status, err := a.status()
		if err != nil {
			return err
		}
		a.alarmsShown = true
		if a.json {
			err = a.printStatusJSON(status)
		} else {
			a.printStatus(status)
			err = a.printMembership()
		}
		switch {
		case err != nil:
			return err
		case len(status.Alarms) > 0:
			return exit.Status(exit.Alarm)
		case check:
			_, err := ask(a, ops.Verify)
			return cmp.Or(err, localOnly(status), unshown(status), unsentRemovals(status))
		}
		return nil
	})
	cmd.Flags().BoolVar(&check, "check", false, "also read the whole store; exit 1 if it is damaged, 4 if an edit or a removal is local-only, or 7 if one is held or cannot be read, or while joining")
	return cmd
}

// unsentRemovals fails if no other device is known to have some removal. They all still trust its target meanwhile.
func unsentRemovals(s keystead.Status) error {
	peers := 0
	for _, d := range s.Devices {
		if !d.Self && d.State == keystead.Paired {
			peers++
		}
	}
	var names []string
	for _, d := range s.Devices {
		if d.State == keystead.Removed && !d.Renewed && len(d.Pending) >= max(peers, 1) {
			names = append(names, d.Name)
		}
	}
	if names == nil || s.Standing != keystead.Paired {
		return nil
	}
	return exit.Reword(keystead.ErrLocalOnly, "the removal of %s is still local-only: no other device has confirmed storing it", quotedNames(names))
}

// status has the conflicts counted first, if that needs no prompt.
func (a *app) status() (keystead.Status, error) {
	status, err := ask(a, ops.Status)
	if err != nil || !status.Uncounted || os.Getenv(console.EnvPassphraseFile) == "" {
		return status, err
	}
	_, _ = ask(a, ops.Conflicts) // If it fails, the status still says that they are uncounted.
	return ask(a, ops.Status)
}

func (a *app) printStatusJSON(s keystead.Status) error {
	return a.printJSON(struct {
		keystead.Status
		Daemon     bool `json:"daemon"`
		ErasedDays int  `json:"erased_days"`
	}{s, a.client.ViaDaemon(), a.erasedDays()})
}

// erasedDays returns for how many more days the paper key can bring back something erased.
func (a *app) erasedDays() int {
	left, _ := ask(a, ops.ErasedFor) // The status has just been read the same way.
	return int(math.Ceil(left.Hours() / 24))
}

func (a *app) printStatus(s keystead.Status) {
	running := "not running"
	if a.client.ViaDaemon() {
		running = "running, " + prose.When(!s.Locked, "un") + "locked"
	}
	a.line("device:     %s (%s)", s.Device, s.Standing)
	a.line("daemon:     %s", running)
	a.line("head:       %s (%s)", s.Fingerprint, prose.ShortID(s.Head))
	a.line("local-only: %s", prose.Count(s.LocalOnly, "edit"))
	a.printWaiting(s)
	a.printErasing(s)
	if days := a.erasedDays(); days > 0 {
		a.line("erased:     old and purged values stay here for %s more (days switched off count once every device has synced), sealed to the paper key (`keystead undo --paper`, `keystead purge --now`)", prose.Count(days, "day"))
	}
	a.line("")
	a.printDevices(s)
	if len(s.Paths) > 0 {
		a.line("")
		prose.WriteTable(&a.out, byAddress(s.Paths), func(p keystead.PathInfo) []string {
			return []string{p.Role, p.Addr, prose.Phrases(cmp.Or(prose.When(p.Up && p.Standby, "standby"), prose.When(p.Up, "up"), "down"), p.Error)}
		})
	}
	for _, f := range slices.Concat(s.Alarms, s.Warnings) {
		a.line("")
		writeFinding(&a.out, f)
	}
}

// byAddress sums up the connections to each server, which are listed together.
func byAddress(paths []keystead.PathInfo) (all []keystead.PathInfo) {
	for _, p := range paths {
		if n := len(all); n > 0 && all[n-1].Role == p.Role && all[n-1].Addr == p.Addr {
			other := all[n-1]
			p.Up, p.Standby, p.Error = p.Up || other.Up, p.Standby && other.Standby, cmp.Or(other.Error, p.Error)
			all = all[:n-1]
		}
		all = append(all, p)
	}
	return all
}

// recentMembership is how long status repeats a change of membership, whose one
// announcement may have gone into a script's log.
const recentMembership = 7 * 24 * time.Hour

func (a *app) printMembership() error {
	findings, err := ask(a, ops.Findings)
	findings = slices.DeleteFunc(findings, func(f keystead.Finding) bool {
		return !isAnnouncement(f) || time.Since(f.Last) > recentMembership
	})
	if len(findings) > 0 {
		a.line("")
	}
	prose.WriteTable(&a.out, findings, membershipRow)
	return err
}

// membershipRow begins with the time by this device's own clock, since a thief can give his act any date.
func membershipRow(f keystead.Finding) []string {
	late := !f.Dated.IsZero() && f.Last.Sub(f.Dated).Abs() >= 10*time.Second
	return []string{prose.Stamp(f.Last), "heard: " + f.What + prose.When(late, " Its signer dated it "+prose.Stamp(f.Dated)+".")}
}

// printWaiting lists what is waiting for the owner or for a peer.
func (a *app) printWaiting(s keystead.Status) {
	if s.Fault != "" {
		a.line("fault:      %s", s.Fault)
	}
	if s.Joining {
		a.line("joining:    this device does not hold the whole vault yet; sync while another device is online")
	}
	if s.AwaitsUnlock {
		a.line("unlock:     this device may have edits that no other has, and can pass them on only while it is unlocked")
	}
	if s.OldStore != "" {
		a.line("old vault:  kept in %s until another device has all that is here", s.OldStore)
	}
	if s.Restored {
		a.line("restored:   this folder is an older copy, and may lack edits until another device has refilled it")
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
	if s.Held > 0 {
		a.line("held:       %s (see `keystead held`)", prose.Count(s.Held, "edit"))
	}
	if s.AwaitHistory > 0 && !s.Joining {
		a.line("incomplete: %s cannot be read %s", prose.Count(s.AwaitHistory, "edit"), untilHistory)
	}
	if keyless := s.Unreadable - s.AwaitHistory; keyless > 0 && !s.Joining {
		a.line("unreadable: %s, until another device is unlocked and passes on the key", prose.Count(keyless, "edit"))
		a.line("            (if no device has that key any more, `keystead recover --keep-others` gets it from the paper key)")
	}
	if s.NewerFormat > 0 {
		a.line("too new:    %s, until Keystead is upgraded on this device", prose.Count(s.NewerFormat, "edit"))
	}
	if s.MissingChunks > 0 {
		a.line("to come:    %s of attachments", prose.Count(s.MissingChunks, "piece"))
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
	prose.WriteTable(&a.out, peers, func(d keystead.Device) []string { return []string{d.Name, describeDevice(d)} })
}

// describeDevice says how a device stands with this one. It claims agreement
// only as of the moment that the device provably spoke.
func describeDevice(d keystead.Device) string {
	self := prose.When(d.Self, "this device")
	switch {
	case d.State == keystead.Removed:
		return prose.Phrases(self, cmp.Or(prose.When(d.Renewed, "old keys, now replaced"), "removed by "+d.RemovedBy),
			prose.When(len(d.Pending) > 0, "pending: not yet known to "+strings.Join(d.Pending, ", ")))
	case d.State == keystead.Suspended:
		return prose.Phrases(self, "suspended until another device runs `keystead devices approve`")
	case d.Self:
		return self
	}
	heard := "never heard from"
	if d.LastHeard != nil {
		heard = "last heard"
		if d.Current && d.Behind == 0 && d.Ahead == 0 {
			heard = "in step as of"
		}
		heard += fmt.Sprintf(" %s (%s ago)", prose.Stamp(*d.LastHeard), prose.Span(time.Since(*d.LastHeard)))
	}
	return prose.Phrases(heard,
		prose.When(d.Behind > 0, "lacks "+prose.Count(d.Behind, "change")),
		prose.When(d.Ahead > 0, "has "+prose.Count(d.Ahead, "change")+" not yet here"),
		"route: "+d.Route,
		prose.When(d.PushError != "", "cannot be woken through "+d.PushService+": "+d.PushError),
		prose.When(d.ClockSkew > 0, "its clock is "+prose.Span(d.ClockSkew)+" ahead"),
		prose.When(d.ClockSkew < 0, "its clock is "+prose.Span(d.ClockSkew)+" behind"))
}
