package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/daemon"
)

func (a *app) daemonCmd() *cobra.Command {
	var unlock, verbose bool
	cmd := a.command("daemon", "Stay connected, also while locked, until stopped", 0, 0, func([]string) error {
		if err := wipeFreedMemory(); err != nil {
			a.warn("passwords may stay in memory after locking: %v", err)
		}
		cfg, err := a.config()
		if err != nil {
			return err
		}
		level := slog.LevelInfo
		if verbose {
			level = slog.LevelDebug
		}
		cfg.Options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
		cfg.Options.AlwaysOn = a.settings.alwaysOn
		var passphrase []byte
		if unlock {
			if passphrase, err = a.currentPassphrase(); err != nil {
				return err
			}
		}
		return daemon.Run(a.ctx, cfg, passphrase)
	})
	// --unlock spares commands the passphrase and its hashing until the daemon locks; the flag's own gain was
	// not measured. It is off because syncing needs no passphrase, and an unlocked daemon has every password
	// in memory. Turn it on where scripts read secrets from the start. See journal/daemon.md.
	cmd.Flags().BoolVar(&unlock, "unlock", false, "start unlocked")
	// --verbose also logs paths that come up and direct links that fail or end. It is off because that is routine.
	// Turn it on to see why a peer is not reached. Its cost was not measured, and no journal entry covers it.
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "log more")
	a.settings.register(cmd, networkSettings...)
	a.settings.register(cmd, "always-on", "auto-lock")
	return cmd
}

func (a *app) unlockCmd() *cobra.Command {
	cmd := a.command("unlock", "Let commands use the running daemon without a passphrase", 0, 0, func([]string) error {
		if err := a.attach(); err != nil {
			return err
		}
		if err := a.client.AwaitDaemon(a.ctx); err != nil {
			return err
		}
		passphrase, err := a.currentPassphrase()
		if err != nil {
			return err
		}
		in := daemon.Unlocking{Passphrase: passphrase}
		if _, given := a.givenSettings()["auto-lock"]; given {
			in.AutoLock = &a.settings.autoLock
		}
		autoLock, err := call(a, daemon.Unlock, in)
		if err != nil {
			return err
		}
		a.say("unlocked until `keystead lock`%s", when(autoLock > 0, ", or until unused for "+span(autoLock)))
		return nil
	})
	a.settings.register(cmd, "auto-lock")
	return cmd
}

func (a *app) lockCmd() *cobra.Command {
	return a.command("lock", "Make the running daemon forget its keys; it goes on syncing", 0, 0, func([]string) error {
		if _, err := ask(a, daemon.Lock); err != nil {
			return err
		}
		a.say("locked%s", when(!a.client.ViaDaemon(), " already: no daemon is running"))
		return nil
	})
}
