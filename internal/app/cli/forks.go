package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
)

// isAnnouncement tells a plain change of membership from a finding that something is amiss.
func isAnnouncement(f keystead.Finding) bool { return f.Kind == "membership" }

// readsValues has the commands whose stderr a script may take for a warning about the value.
var readsValues = []string{"get", "show", "totp", "run", "git-credential"}

// announce shows each alarm and each change of membership until the owner has answered it. To print one is no answer,
// since a timer may be running the command. That has done its work, so a failure here is not its failure.
func (a *app) announce() {
	a.warnIfMoved()
	findings, err := ask(a, ops.Findings)
	if err != nil {
		return
	}
	var notices []string
	withNotices := system.IsTerminal(os.Stderr) || !slices.Contains(readsValues, a.name)
	for _, f := range slices.Backward(findings) {
		switch {
		case describe.IsOpenAlarm(f):
			if !a.alarmsShown {
				describe.WriteFinding(os.Stderr, f)
			}
		case f.Remedy == keystead.RemedyNoteSigner:
			if !f.Acknowledged && withNotices {
				console.Say("notice: %s Then run `keystead forks ack %s`", f.What, f.ID)
			}
		case isAnnouncement(f) && !f.Acknowledged && withNotices:
			console.Say("notice: %s", f.What)
			notices = append(notices, f.ID)
		}
	}
	if notices != nil {
		console.Say("notice: if that was you, run `keystead forks ack %s`; if not, `keystead forks --all` says what to do", strings.Join(notices, " "))
	}
}

func (a *app) forksCmd() *cobra.Command {
	var all bool
	cmd := a.command("forks", "List diverged histories and caught lies; exit 5 on an alarm", 0, 0, func([]string) error {
		findings, err := ask(a, ops.Findings)
		if err != nil {
			return err
		}
		a.alarmsShown = true
		if !all {
			findings = slices.DeleteFunc(findings, isAnnouncement)
		}
		if a.json || len(findings) == 0 {
			err = list(a, findings, "no forks have been seen", nil)
		} else {
			for _, f := range findings {
				describe.WriteFinding(&a.out, f)
			}
		}
		if err == nil && slices.ContainsFunc(findings, describe.IsOpenAlarm) {
			err = exit.Status(exit.Alarm)
		}
		return err
	})
	cmd.Flags().BoolVar(&all, "all", false, "include changes of membership")
	cmd.AddCommand(a.exportProofCmd(), a.verifyProofCmd(), a.ackCmd())
	return cmd
}

func (a *app) exportProofCmd() *cobra.Command {
	var out outfile.File
	cmd := a.command("export [ID]", "Write a finding's proof (default: the newest), which holds no secret", 0, 1, func(args []string) error {
		if err := out.Choose(nil); err != nil {
			return err
		}
		if len(args) == 0 {
			findings, err := ask(a, ops.Findings)
			if err != nil {
				return err
			}
			i := slices.IndexFunc(findings, func(f keystead.Finding) bool { return f.HasProof })
			if i < 0 {
				return exit.Reword(keystead.ErrNotFound, "no finding has a proof")
			}
			args = []string{findings[i].ID}
		}
		proof, err := call(a, ops.Proof, args[0])
		if err != nil {
			return exit.WithHint(fmt.Errorf("export a proof: %w", err), "`keystead forks` marks the findings that have one")
		}
		a.alarmsShown = true
		return out.Write("writing", func(w io.Writer) error {
			_, err := w.Write(proof)
			return err
		})
	})
	out.Register(cmd)
	return cmd
}

func (a *app) verifyProofCmd() *cobra.Command {
	return a.command("verify FILE", "Check a proof, with no vault and no secret", 1, 1, func(args []string) error {
		proof, err := a.console.ReadFile(args[0], console.MaxInput)
		if err != nil {
			return err
		}
		verdict, err := keystead.VerifyProof(proof)
		if err != nil {
			return fmt.Errorf("%s proves nothing: %w", args[0], err)
		}
		if a.json {
			return a.printJSON(map[string]string{"proves": verdict})
		}
		a.line("%s", verdict)
		return nil
	})
}

func (a *app) ackCmd() *cobra.Command {
	var all bool
	cmd := a.command("ack [ID...]", "Stop showing findings that you have dealt with", 0, many, func(ids []string) error {
		if all == (len(ids) > 0) {
			return exit.Usagef("give either IDs or --all")
		}
		if all {
			findings, err := ask(a, ops.Findings)
			if err != nil {
				return err
			}
			for _, f := range findings {
				if describe.IsOpen(f) && !isAnnouncement(f) {
					ids = append(ids, f.ID)
				}
			}
		}
		for _, id := range ids {
			if _, err := call(a, ops.Acknowledge, id); err != nil {
				return fmt.Errorf("acknowledge %s: %w", id, err)
			}
		}
		console.Say("acknowledged %s", prose.Count(len(ids), "finding"))
		return nil
	})
	cmd.Flags().BoolVar(&all, "all", false, "every open finding, but for notices, which need their IDs")
	return cmd
}
