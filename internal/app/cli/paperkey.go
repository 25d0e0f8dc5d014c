package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/wording"
)

func (a *app) paperKeyCmd() *cobra.Command {
	check := a.command("check", "Say whether the words from a prompt or stdin are this vault's paper key", 0, 0, func([]string) error {
		words, err := a.readPaperKey()
		if err != nil {
			return err
		}
		if _, err = call(a, ops.CheckPaperKey, words); errors.Is(err, keystead.ErrPassphrase) {
			return exit.WithHint(err, "if you have no other copy, `keystead paper-key replace` makes a new key")
		} else if err == nil {
			console.Say("that is this vault's paper key")
		}
		return err
	})
	return a.parent("paper-key", "Check the paper key, or replace one that is lost or has been seen", check, a.replaceCmd(), a.stayCmd())
}

// askWordsBack has the owner read some words from his paper, if he has been shown them at a terminal.
func (a *app) askWordsBack(key string) {
	if !system.IsTerminal(os.Stdin) || !system.IsTerminal(os.Stdout) {
		return
	}
	words := strings.Split(key, "-")
	console.Say("Once you have written it down, type three of its %d words from the paper, not from the screen. Enter alone skips this.", len(words))
	for _, i := range slices.Sorted(slices.Values(rand.Perm(len(words))[:3])) {
		for {
			answer, err := a.console.ReadAnswer(fmt.Sprintf("Word %d:", i+1))
			if err != nil || answer == "" {
				console.Warn("your copy of the paper key is unchecked; `keystead paper-key check` checks it at any time")
				return
			}
			if strings.EqualFold(answer, words[i]) {
				break
			}
			console.Say("That is not word %d. Compare your paper with the key above.", i+1)
		}
	}
	console.Say("Those are right. Clear this terminal; `keystead paper-key check` checks all the words at any time.")
}

func (a *app) replaceCmd() *cobra.Command {
	var yes bool
	var round roundFlags
	cmd := a.command("replace", "Move everything to a new vault, and print its paper key", 0, 0, func([]string) error {
		plan, err := a.planMove(round)
		if err != nil {
			return err
		}
		if err := a.console.Confirm(yes, "Move to a new vault?"); err != nil {
			return err
		}
		key, err := a.replacePaperKey(round.skip)
		if err != nil {
			return err
		}
		console.Say("This device has moved. Write the new key down and keep it away from your devices.")
		if !yes {
			a.askWordsBack(key)
		}
		if len(plan.Others) == 0 {
			console.Say("Next, pair a second device with `keystead invite`; until then every edit is local-only.")
		}
		for _, d := range plan.Others {
			there := "`keystead join --follow` there"
			if d.Browser != nil {
				there = "there choose Tools and then Follow a new paper key"
			}
			console.Say("Next, for %q: run `keystead invite` here, and %s.", d.Name, there)
		}
		console.Say("Then make a new backup: the old key alone opens the earlier ones. If someone may have that key, change the passwords that matter, on a device that has moved.")
		return nil
	})
	cmd.Long = `Move everything to a new vault, and print its paper key. The old key is not needed.

History, attachments, conflicts, the trash and held values all move. In the old
vault, reads then warn and saves are refused. Each other device follows with one
pairing, and values that only it had come as held.`
	a.registerRound(cmd, &round, "do not sync or wait first, as after a theft; edits that are waiting then come as held")
	yesFlag(cmd, &yes)
	return cmd
}

// planMove syncs, says what a move would leave behind, and lets go of the vault.
func (a *app) planMove(round roundFlags) (plan keystead.MovePlan, err error) {
	if err := a.prepareRound(round); err != nil {
		return plan, err
	}
	plan, err = ask(a, ops.PlanMove) // first, so that no prompt for the passphrase uses up the time
	began := time.Now().Truncate(time.Millisecond)
	if err == nil && !round.skip && len(plan.Others)+len(plan.Warnings) > 0 {
		p := progress.Start("syncing")
		_, _ = call(a, ops.Sync, began.Add(round.timeout)) // The plan says how far it got.
		p.Stop()
		plan, err = ask(a, ops.PlanMove)
	}
	if err != nil {
		return plan, fmt.Errorf("replace the paper key: %w", err)
	}
	if plan.Waits != "" && !round.skip {
		return plan, exit.WithHint(exit.Reword(keystead.ErrUnconfirmed, "replace the paper key: %s", plan.Waits),
			"then run this again; --no-sync moves at once, and what you purged or discarded may then come back as held")
	} else if plan.Waits != "" {
		console.Warn("not every device has confirmed what you purged, accepted or discarded, so that may come back as held")
	}
	for _, d := range plan.Others {
		if d.Current && !d.LastHeard.Before(began) {
			console.Say("%q has just answered, and has no edit that this device lacks.", d.Name)
		} else {
			console.Warn("%q may have edits that this device lacks (%s); they come as held when it follows", d.Name, describe.Device(d))
		}
	}
	for _, warning := range plan.Warnings {
		console.Warn("%s", warning)
	}
	console.Say("Afterwards `undo` cannot revert single edits from before the move, or bring back what was purged. If a thief has been at work, do that first.")
	return plan, a.finish()
}

func (a *app) replacePaperKey(anyway bool) (key string, err error) {
	cfg, err := a.config()
	if err != nil {
		return "", err
	}
	passphrase, err := a.currentPassphrase()
	if err != nil {
		return "", err
	}
	p := progress.Start("moving")
	defer p.Stop()
	err = daemon.Alone(a.ctx, cfg, func(func()) error {
		vault, err := keystead.Open(a.ctx, cfg.Options)
		if err != nil {
			return err
		}
		defer vault.Close()
		replace := vault.ReplacePaperKey
		if anyway {
			replace = vault.ReplacePaperKeyAnyway
		}
		err = replace(a.ctx, passphrase, func(words string) error {
			p.Stop()
			console.Say("This is the new paper key, shown only this once. Keep the old one too until this command has ended:")
			key = words
			return console.PrintDurably(key)
		})
		if err == nil {
			warnIfUntold(vault.LastSync())
		}
		return err
	})
	switch {
	case err == nil:
		return key, nil
	case errors.Is(err, keystead.ErrUnreached) && key == "":
		err = exit.WithHint(err, "run this again once they answer (`keystead doctor` says what is in the way); --no-sync moves at once, and such edits may then be lost")
	case key == "":
	case errors.Is(err, keystead.ErrMaybeSaved):
		err = exit.WithHint(err, "nothing is lost; once the disk works, `keystead paper-key check` says whether that key is this folder's, and if not, run this again")
	default:
		err = fmt.Errorf("%w; this device has not moved, and that paper key is void", err)
	}
	return "", fmt.Errorf("replace the paper key: %w", err)
}

// warnIfUntold takes the report of the round that was to tell the old vault of a move. There is no later one.
func warnIfUntold(round keystead.SyncReport) {
	if round.Left != nil && round.Left.Mailboxes < round.Left.Needed || round.Left == nil && len(round.Unheard) > 0 {
		console.Warn("your other devices may not hear of the move: until each follows, it shows old passwords with no warning, and the old paper key opens what it saves")
	}
}

func (a *app) stayCmd() *cobra.Command {
	var yes bool
	cmd := a.command("stay", "Go on using this vault, although a device has said that you have moved", 0, 0, func([]string) error {
		move, err := ask(a, ops.Moved)
		if err != nil {
			return err
		} else if move == nil {
			console.Say("no device has said that you have moved")
			return nil
		}
		console.Say("%s. If that was not you, remove that device first, or it can say so again and read what you save.", move)
		if err := a.console.Confirm(yes, "Whoever has this vault's paper key can read what you save here. Stay?"); err != nil {
			return err
		}
		return save(a, ops.Stay, ops.None{}, "stay", "this vault takes saves again")
	})
	yesFlag(cmd, &yes)
	return cmd
}

// warnIfMoved follows every command that has had the records open. It reports whether the owner has been told of a move.
func (a *app) warnIfMoved() bool {
	if move, _ := ask(a, ops.KnownMove); move != nil && !a.moveShown {
		a.moveShown = true
		console.Warn("%s, so records here may be out of date, and saves are refused", move)
		console.Say("  next: %s", wording.NextIfMoved)
	}
	return a.moveShown
}

func (a *app) sayFollowed(f *keystead.Followed) {
	if f == nil {
		return
	}
	for _, warning := range f.Warnings {
		console.Warn("in the old vault, %s; let the other devices follow too", warning)
	}
	console.Say("this folder has followed to the new vault, and brought %s", cmp.Or(prose.When(f.Held == 0, "no value that it lacked"),
		prose.Count(f.Held, "value")+" as held: see `keystead held --reveal`, accept those that are yours, and run `keystead sync`"))
}

func (a *app) verifyBackupCmd() *cobra.Command {
	var signer string
	cmd := a.command("verify FILE", "Try a recovery from a backup, with the paper key from a prompt or stdin, and keep nothing", 1, 1, func(args []string) error {
		if args[0] == "-" {
			return exit.Usagef("the backup must be a file, since stdin carries the paper key")
		}
		words, err := a.readPaperKey()
		if err != nil {
			return err
		}
		var found keystead.BackupContents
		err = a.console.StreamFile(args[0], "reading "+args[0], func(file io.Reader) (err error) {
			found, err = keystead.VerifyBackup(a.ctx, words, file)
			return err
		})
		if err == nil && a.flags.Changed("signer") {
			err = found.Origin.CheckSigner(signer)
		}
		if err != nil {
			return fmt.Errorf("verify %s: %w", args[0], hintPaperKey(err))
		}
		if err := a.checkOrigin(found.Origin, false); err != nil {
			return err
		}
		warnOfShortBackup(found.Warnings)
		if a.json {
			err = a.printJSON(map[string]any{"vault": found.Vault, "records": found.Records, "signer": found.Origin.DeviceID, "time": found.Origin.Time, "warnings": found.Warnings, "doubts": found.Origin.Doubts})
		} else {
			a.line("that paper key recovers %s from this backup", prose.Count(found.Records, "record"))
		}
		if err == nil && len(found.Origin.Doubts) > 0 {
			err = exit.Status(exit.NotCurrent)
		}
		return err
	})
	cmd.Flags().StringVar(&signer, "signer", "", "fail unless the device with this `ID` signed it")
	return cmd
}
