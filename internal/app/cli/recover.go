package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/lists"
)

// signerDigits is how much of a device's ID the owner notes: too much for a thief to find keys that share it.
const signerDigits = 24

func (a *app) backupCmd() *cobra.Command {
	var out outfile.File
	cmd := a.command("backup [FILE]", "Write the whole vault to a file that only the paper key opens", 0, 1, func(args []string) error {
		if err := out.Choose(args); err != nil {
			return err
		}
		status, err := a.status() // Only the records show a move that an earlier release made.
		if err != nil {
			return err
		}
		short, err := a.writeBackup(out)
		if err != nil {
			return fmt.Errorf("back up: %w", err)
		}
		if short == "" {
			console.Say("backed up; with the paper key, `keystead recover --backup FILE` restores the vault from it")
			a.warnOfGivenUp(status)
		} else {
			console.Warn("%s", short)
			console.Say("  next: `keystead status` says how to end that; then back up again")
			err = exit.Status(exit.NotCurrent)
		}
		for _, d := range status.Devices {
			if d.Self && !status.Joining { // Until a new pairing is complete, the folder's earlier keys sign.
				console.Say("Write this beside the paper key, unless it is there already, so that `recover` can refuse a thief's backup: --signer %.*s", signerDigits, d.ID)
			}
		}
		return err
	})
	cmd.Long = "Write the whole vault to a file that only the paper key opens.\n\n" + ifShort
	out.Register(cmd)
	cmd.AddCommand(a.verifyBackupCmd())
	return cmd
}

// warnOfGivenUp follows a backup that is not short. That has waited for what was coming, so the earlier status may be out of date.
func (a *app) warnOfGivenUp(before keystead.Status) {
	if before.MissingChunks == 0 {
		return
	}
	if now, err := a.status(); err == nil && now.MissingChunks > 0 {
		console.Warn("this backup lacks earlier versions of attachments that you gave up; `keystead backup verify` names them")
	}
}

// confirmKept asks about each device that only a backup says is paired. It knows of no later removal.
func (a *app) confirmKept(devices []keystead.DeviceName, asks bool) error {
	const hint = "in place of --keep-others, give --keep NAME for each device that is still in your hands"
	if !asks {
		return exit.WithHint(exit.Usagef("a backup knows of no later removal, so the devices that stay must be named"), hint)
	}
	for _, d := range devices {
		if err := a.console.Confirm(false, "Is %q (%s) still in your hands?", d.Name, prose.ShortID(d.ID)); err != nil {
			return exit.WithHint(err, hint)
		}
	}
	return nil
}

func (a *app) recoverCmd() *cobra.Command {
	var (
		device          newDevice
		backup, signer  string
		keepOthers, yes bool
		anySigner       bool
		keep            []string
		round           roundFlags
	)
	cmd := a.command("recover", "Take the vault back with the paper key", 0, 0, func([]string) error {
		if backup == "-" {
			return exit.Usagef("--backup needs a file, since stdin carries the paper key")
		}
		if err := a.checkSignerFlags(backup, signer, anySigner); err != nil {
			return err
		}
		if err := round.check(); err != nil {
			return err
		}
		cfg, setup, err := device.prepare(a)
		if err != nil {
			return err
		}
		if _, err := os.Stat(cfg.Options.Dir); backup == "" && errors.Is(err, os.ErrNotExist) { // before 21 words are typed in vain
			return hintBackup(exit.Reword(keystead.ErrNoVault, "no vault in %s", cfg.Options.Dir))
		}
		keepOthers = keepOthers || len(keep) > 0
		yes = yes || !system.IsTerminal(os.Stdin)
		if err := a.console.Confirm(yes || keepOthers, "This removes every other device (--keep NAME would spare one). Go on?"); err != nil {
			return err
		}
		r := keystead.Recovery{Name: setup.Name, KeepOthers: keepOthers, Keep: keep, Signer: signer, AnySigner: anySigner}
		if !round.skip {
			r.SyncFor, r.Synced = round.timeout, a.sayRecoveryBrought
		} else {
			r.CheckRestored = func() error { a.warnOfOwnPast("it was restored, and has not synced"); return nil }
		}
		confirmRoll := func(roll keystead.Roll) error {
			a.sayRoll(roll)
			if backup != "" && keepOthers && len(keep) == 0 {
				if err := a.confirmKept(roll.Members, !yes); err != nil {
					return err
				}
			}
			return a.console.Confirm(yes || !keepOthers, "Sign that list with the paper key?")
		}
		r.CheckBackup = func(origin keystead.BackupOrigin) error {
			warnOfShortBackup(lists.Map(origin.Doubts, func(d keystead.Doubt) string { return d.What }))
			return a.checkOrigin(origin, signer == "" && !anySigner)
		}
		if r.PaperKey, err = a.readPaperKey(); err != nil {
			return err
		}
		typed := a.now()
		if r.Passphrase, err = a.console.FirstPassphrase(); err != nil {
			return err
		}
		if system.IsTerminal(os.Stdin) && a.lockedSince(typed) { // Somebody else may have chosen that.
			if r.PaperKey, err = a.readPaperKey(); err != nil {
				return err
			}
		}
		err = a.replaceDevice(cfg, func(_ func(), save func() error) (vault *keystead.Vault, err error) {
			r.CheckRoll = func(roll keystead.Roll) error {
				if err := confirmRoll(roll); err != nil {
					return err
				}
				return save()
			}
			if backup == "" {
				return keystead.Recover(a.ctx, cfg.Options, r, nil)
			}
			err = a.console.StreamFile(backup, "reading "+backup, func(file io.Reader) error {
				vault, err = keystead.Recover(a.ctx, cfg.Options, r, file)
				return err
			})
			return vault, err
		})
		if errors.Is(err, keystead.ErrNameTaken) {
			err = exit.WithHint(err, "give this device another with --name, or leave the other off the list with a --keep for each device that stays")
		}
		if err != nil {
			return fmt.Errorf("recover: %w", hintBackup(hintPaperKey(err)))
		}
		console.Say("recovered the vault as %q", r.Name)
		if keepOthers {
			console.Say("The devices on the list are paired; run `keystead sync` to tell them.")
			if backup != "" {
				console.Say("If `keystead sync` names a device that was paired after the backup, approve it only if it is still yours.")
			}
		} else {
			console.Say("Every other device is removed. Run `keystead sync`, then pair those you still have with `keystead invite`.")
		}
		a.saySettings()
		if backup != "" || !keepOthers || len(keep) > 0 {
			warnOfEndedBackups(cfg.Options.Dir)
		}
		return nil
	})
	cmd.Long = `Take the vault back with the paper key, read from a prompt or stdin.

It works on this folder's copy, even if its passphrase is lost or the device was
removed; or, with --backup, on an empty folder. The device gets a new identity
and a new passphrase.`
	device.register(a, cmd, false)
	cmd.Flags().StringVar(&backup, "backup", "", "start from this `file` written by keystead backup")
	cmd.Flags().StringVar(&signer, "signer", "", "refuse the backup unless the device with this `ID` signed it; keystead backup prints it")
	cmd.Flags().BoolVar(&anySigner, "any-signer", false, "take the backup whoever signed it, if no thief can have replaced the file")
	cmd.Flags().BoolVar(&keepOthers, "keep-others", false, "leave the other devices paired, as after a forgotten passphrase; with --backup, name each with --keep")
	keepFlag(cmd, &keep)
	round.register(cmd, "do not sync first, as --keep-others does with no --keep; what the old keys signed elsewhere is then held")
	// A script that had to pass it must still be able to recover.
	cmd.Flags().Bool("trust-clock", false, "does nothing")
	_ = cmd.Flags().MarkHidden("trust-clock")
	yesFlag(cmd, &yes)
	return cmd
}

// checkSignerFlags refuses a backup for whose signer nobody will vouch. Only a terminal can be asked later.
func (a *app) checkSignerFlags(backup, signer string, anySigner bool) error {
	named := a.flags.Changed("signer")
	switch {
	case (named || anySigner) && backup == "":
		return exit.Usagef("--signer and --any-signer need --backup")
	case named && anySigner:
		return exit.Usagef("give either --signer or --any-signer")
	case named:
		if err := (keystead.BackupOrigin{}).CheckSigner(signer); errors.Is(err, keystead.ErrInvalid) {
			return exit.Usagef("--signer: %w", err)
		}
	case backup != "" && !anySigner && !system.IsTerminal(os.Stdin):
		return exit.WithHint(exit.Usagef("--backup needs --signer ID, since a removed device can still write a backup"),
			"`keystead backup` printed that ID; if you have not kept it, and no thief can have replaced the file, give --any-signer")
	}
	return nil
}

func hintBackup(err error) error {
	if errors.Is(err, keystead.ErrNoVault) {
		return exit.WithHint(err, "the paper key holds no data: give --backup FILE, or a device's folder with --dir; if a device still works, `keystead join` is enough")
	}
	return err
}

func hintPaperKey(err error) error {
	if errors.Is(err, keystead.ErrPassphrase) {
		return exit.WithHint(err, "the paper key is the words that `keystead init` printed for this vault")
	}
	return err
}

// checkOrigin says where a backup came from and, if it asks, has the owner vouch for it.
// The signer's ID is then not shown, so that it comes from his note and not from the screen.
func (a *app) checkOrigin(o keystead.BackupOrigin, asks bool) error {
	const question = "Is that the backup that you expect?"
	if !o.Signed {
		console.Warn("this backup is not signed: it is from an earlier release, or a device that you removed has replaced it")
		return a.console.Confirm(!asks, question)
	}
	id := prose.When(!asks, o.DeviceID[:signerDigits])
	console.Say("This backup was signed by %q (%s) on %s.", o.Device, prose.Phrases(id, fmt.Sprintf("added by %q", o.AddedBy)), o.Time.Local().Format("2006-01-02 15:04"))
	console.Say("That device descends, by pairings and new keys, from these, the earliest first: %q. Stop if one was stolen before it paired the next.", o.Line)
	if len(o.Removed) == 0 {
		console.Say("This backup shows no device as removed. Stop if you had removed a stolen one before that date.")
	} else {
		console.Say("Devices that this backup shows as removed: %q. Stop if you did not remove one, or a stolen one is missing.", o.Removed)
	}
	if !asks {
		return nil
	}
	console.Say("A thief can imitate all of that, but not the signer's ID, which you may have written beside the paper key.")
	answer, err := a.console.ReadAnswer("Type that ID. If you have none: " + question + " [y/N]")
	switch {
	case err != nil || console.Agrees(answer):
		return err
	case len(answer) <= len("no"):
		return exit.WithHint(console.ErrDeclined, "type the signer's ID, or y to go on without it")
	}
	return o.CheckSigner(answer)
}

// readPaperKey takes the words from a prompt, or from stdin on any number of lines.
func (a *app) readPaperKey() (string, error) {
	var words []byte
	var err error
	if system.IsTerminal(os.Stdin) {
		words, err = a.console.ReadSecret("Paper key")
	} else {
		words, err = a.console.ReadFile("-", console.MaxInput)
	}
	return string(bytes.Join(bytes.Fields(words), []byte(" "))), err
}

func (a *app) renewCmd() *cobra.Command {
	var (
		name         string
		keepOld, yes bool
		round        roundFlags
	)
	cmd := a.command("renew", "Give new keys to a copy of a device, or to one whose keys may be in other hands", 0, 0, func([]string) error {
		if err := a.prepareRound(round); err != nil {
			return err
		}
		status, err := ask(a, ops.Status)
		if err != nil {
			return err
		}
		if !yes && !a.flags.Changed("keep-old") {
			console.Say("This device gets new keys and keeps every record. Its old identity, %q, is removed unless another machine still uses it.", status.Device)
			answer, err := a.console.ReadAnswer("Was this folder copied from a machine that is still in use? [y/n]")
			if err != nil {
				return err
			}
			if keepOld = console.Agrees(answer); !keepOld && !refuses(answer) {
				return exit.WithHint(console.ErrDeclined, "pass --keep-old for a clone, or --yes to remove the old keys; a device that was only restored needs no new ones")
			}
		}
		if !keepOld { // A clone removes nobody, and a sync under the keys that it shares would only raise alarms.
			if err := a.syncForRenewal(round, yes); err != nil {
				return err
			}
		}
		name = cmp.Or(name, status.Device+prose.When(keepOld, "-2"))
		passphrase, err := a.currentPassphrase()
		if err != nil {
			return err
		}
		if _, err := call(a, ops.Renew, ops.Renewing{Name: name, Passphrase: passphrase, KeepOld: keepOld, Anyway: round.skip}); err != nil {
			return fmt.Errorf("renew: %w", err)
		}
		a.saved("this device is now %q, with new keys", name)
		if !keepOld {
			console.Say("A copy of this folder still has all that it held, and what it has saved stays. If one is in other hands, " +
				"look at `keystead log`, undo what is not yours, and change your passwords.")
		}
		return nil
	})
	cmd.Flags().StringVar(&name, "name", "", "the new identity's name (default: the old name, with -2 if that stays in use)")
	cmd.Flags().BoolVar(&keepOld, "keep-old", false, "leave the old identity paired, because another machine still uses it")
	a.registerRound(cmd, &round, "do not sync first; what the old keys signed elsewhere is then held")
	yesFlag(cmd, &yes)
	return cmd
}
