package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/sync/pairing"
)

// newDevice is the command line of a command that sets a device up.
type newDevice struct{ name, servers string }

func (d *newDevice) register(a *app, cmd *cobra.Command, withServers bool) {
	hostname, _ := os.Hostname() // without one, the library asks for a name
	cmd.Flags().StringVar(&d.name, "name", hostname, "what your other devices call this one")
	if withServers {
		// No server is built in: keystead.Setup.Servers says why, and when to give a list.
		// Nearest entry: journal/server-lists.md.
		cmd.Flags().StringVar(&d.servers, "servers", "", "server list: a `file` or an https address (default: the local network only)")
	}
	a.settings.Register(cmd, networkSettings...)
}

// prepare reads what can be read without asking anything.
func (d *newDevice) prepare(a *app) (daemon.Config, keystead.Setup, error) {
	setup := keystead.Setup{Name: d.name}
	cfg, err := a.config()
	if err == nil && d.servers != "" {
		setup.Servers, err = a.readServers(d.servers)
	}
	return cfg, setup, err
}

func (a *app) initCmd() *cobra.Command {
	var device newDevice
	cmd := a.command("init", "Make a vault and print its paper key", 0, 0, func([]string) error {
		cfg, setup, err := device.prepare(a)
		if err != nil {
			return err
		}
		switch err := a.attach(); {
		case err == nil:
			return exit.WithHint(fmt.Errorf("there is already a vault in %s", cfg.Options.Dir), "--dir picks another folder")
		case !errors.Is(err, keystead.ErrNoVault):
			return err
		}
		meet := meeting{servers: setup.Servers}
		if meet.servers == nil {
			if meet, err = a.askHowToMeet(); err != nil {
				return err
			}
		}
		setup.Servers = meet.servers
		if setup.Passphrase, err = a.console.FirstPassphrase(); err != nil {
			return err
		}
		shown := false
		setup.ShowPaperKey = func(key string) error {
			console.Say("This is the new vault's paper key, shown only this once:")
			shown = true
			return console.PrintDurably(key)
		}
		var vault *keystead.Vault
		var key string
		err = a.withSettings(cfg.Options.Dir, func(func() error) (err error) {
			vault, key, err = keystead.Create(a.ctx, cfg.Options, setup)
			return err
		})
		if err != nil {
			return fmt.Errorf("make a vault: %w%s", err, prose.When(shown, "; that paper key is void"))
		}
		console.Say("Write it down and keep it away from your devices: whoever has it can take over the vault.")
		console.Say("To recover you also need the data: any surviving device's folder, or a file from `keystead backup`.")
		console.Say("Made a vault in %s.", cfg.Options.Dir)
		console.Say("Next, pair a second device with `keystead invite`; until then every edit is local-only.")
		if meet.arrange(cfg.Options.Dir); meet.servers == nil && !meet.serves {
			console.Say("With no server list, devices sync on the local network; `keystead servers set FILE` adds one.")
		}
		if err := vault.Close(); err != nil {
			return err
		}
		a.saySettings()
		if hasPerson() {
			a.askWordsBack(key)
		}
		a.offerBackups()
		return nil
	})
	device.register(a, cmd, true)
	return cmd
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func (a *app) inviteCmd() *cobra.Command {
	var yes bool
	cmd := a.command("invite", "Print a one-time code and wait for a new device to use it", 0, 0, func([]string) error {
		if err := a.goOnline(daemon.Inviting); err != nil {
			return err
		}
		var refusal error
		newcomer, err := stream(a, daemon.Invite, ops.None{}, ops.Streams{
			Out: writerFunc(func(code []byte) (int, error) { return len(code), a.showCode(string(code)) }),
			Confirm: func(n keystead.Newcomer) bool {
				console.Say("%q asks to join, with check code %s", n.Name, n.Check)
				if n.Browser != nil {
					console.Say("It lives in a browser. %s", n.Browser.Caution)
				}
				if n.Returning {
					console.Say("Its folder has been in this vault before, and brings any edits that the vault lacks.")
				}
				for _, d := range n.Was {
					console.Say("Its folder was %q, which stays paired. Unless another machine still uses that, run `keystead devices remove %s` afterwards.", d.Name, prose.ShortID(d.ID))
				}
				for _, name := range n.Removed {
					console.Say("Its folder had removed %q. That is dropped: %[1]q stays paired, and can read what the folder brings.", name)
				}
				refusal = a.console.Confirm(yes, "Does that device show the same check code?")
				return refusal == nil
			},
		})
		if err != nil {
			return fmt.Errorf("invite: %w", cmp.Or(refusal, err))
		}
		if newcomer.Incomplete {
			console.Say("paired %q, which still lacks part of the vault: keep this device until `keystead sync` exits 0 there", newcomer.Name)
		} else {
			console.Say("paired %q, which now holds the whole vault", newcomer.Name)
		}
		for _, d := range newcomer.SameApp {
			console.Say("If it takes the place of %q, whose browser has cleared its storage, run `keystead devices remove %s`.", d.Name, prose.ShortID(d.ID))
		}
		if a.sayBrought("it", newcomer.Brought); yes || newcomer.Brought == nil {
			return nil
		}
		return a.offerHeld(newcomer.Brought)
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "admit whichever device has the code, without comparing check codes")
	a.settings.Register(cmd, networkSettings...)
	return cmd
}

func (a *app) showCode(text string) error {
	code, err := pairing.ParseCode(text)
	if err != nil {
		return err
	}
	if _, err := fmt.Println(text); err != nil {
		return err
	}
	if system.IsTerminal(os.Stdout) {
		if err := console.WriteQR(os.Stdout, text); err != nil {
			return err
		}
		console.Say("%s", text) // again, since the picture fills a small window
	}
	if code.NamesServers() {
		console.Say("On the new device, scan this code, or run `keystead join` and paste it.")
		console.Say("On the same network it is enough to type the words before the @.")
	} else {
		console.Say("On the new device, on the same network, run `keystead join` and enter this code.")
	}
	console.Say("It works once, for ten minutes. Waiting...")
	return nil
}

func (a *app) joinCmd() *cobra.Command {
	var device newDevice
	var dropRemovals, follow, leaveUnread bool
	cmd := a.command("join", "Pair this device, with a code from `keystead invite`", 0, 0, func([]string) error {
		cfg, setup, err := device.prepare(a)
		if err != nil {
			return err
		}
		setup.DropRemovals, setup.Follow, setup.LeaveUnread = dropRemovals, follow, leaveUnread
		var code string
		if system.IsTerminal(os.Stdin) {
			code, err = a.console.ReadAnswer("Code from `keystead invite`:")
		} else {
			code, err = a.console.ReadLine()
		}
		if err != nil {
			return err
		}
		if code = strings.TrimSpace(code); code == "" {
			return exit.WithHint(errors.New("no code was given"), "run `keystead invite` on a paired device, and enter its code here")
		}
		parsed, err := pairing.ParseCode(code) // before a passphrase is chosen, or a daemon locked, in vain
		if err != nil {
			return err
		}
		if setup.Passphrase, err = a.console.FirstPassphrase(); err != nil {
			return err
		}
		if setup.Servers == nil && !parsed.NamesServers() {
			console.Say("With no --servers and none in the code, the inviting device must be reachable directly, as on the local network.")
		}
		p := progress.Start("joining")
		defer p.Stop()
		var showCheck sync.Once
		var last keystead.JoinProgress
		err = a.replaceDevice(cfg, func(waiting func(), save func() error) (*keystead.Vault, error) {
			setup.Admitted = save
			return keystead.Join(a.ctx, cfg.Options, setup, code, func(step keystead.JoinProgress) {
				waiting()
				last = step
				if step.Check != "" {
					showCheck.Do(func() { console.Say("check code %s: the inviting device must show the same", step.Check) })
					p.Set(cmp.Or(prose.When(step.Missing > 0, prose.Count(step.Missing, "piece")+" to come"), "waiting for the inviting device"))
				}
			})
		})
		p.Stop()
		if errors.Is(err, keystead.ErrExists) && !follow {
			err = exit.WithHint(err, "--dir picks another folder; if you have replaced the paper key, and that code is from your own device, pass --follow")
		} else if errors.Is(err, errs.ErrSlotsUnread) {
			err = exit.WithHint(err, "run this again once they answer (`keystead doctor` says what is in the way); --leave-unread follows at once, and such edits may then be lost")
		}
		if err != nil {
			return fmt.Errorf("join: %w", err)
		}
		if last.Missing > 0 {
			console.Say("paired as %q, but this device still lacks %s of the vault: keep the others until `keystead sync` exits 0 here", setup.Name, prose.Count(last.Missing, "piece"))
		} else {
			console.Say("paired as %q; this device holds the whole vault", setup.Name)
		}
		a.sayBrought("this folder", last.Brought)
		a.sayFollowed(last.Followed)
		a.saySettings()
		return nil
	})
	device.register(a, cmd, true)
	cmd.Flags().BoolVar(&follow, "follow", false, "take all that this folder holds to the vault that paper-key replace has made")
	cmd.Flags().BoolVar(&leaveUnread, "leave-unread", false, "follow a move even if the old vault's mailboxes cannot be read")
	cmd.Flags().BoolVar(&dropRemovals, "drop-removals", false, "pair this folder again even if devices that it had removed stay paired")
	return cmd
}

// replaceDevice runs work that gives the folder a new identity, with no daemon in the way. save is as for withSettings.
func (a *app) replaceDevice(cfg daemon.Config, work func(waiting func(), save func() error) (*keystead.Vault, error)) error {
	return a.withSettings(cfg.Options.Dir, func(save func() error) error {
		return daemon.Alone(a.ctx, cfg, func(waiting func()) error {
			vault, err := work(waiting, save)
			if err != nil {
				return err
			}
			return vault.Close()
		})
	})
}
