package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/desktop"
	"keystead.example/keystead/internal/host/storage"
)

func (a *app) daemonCmd() *cobra.Command {
	var unlock, verbose, notify bool
	cmd := a.command("daemon", "Stay connected, also while locked, until stopped", 0, 0, func([]string) error {
		cfg, err := a.configToStay("passwords")
		if err != nil {
			return err
		}
		level := slog.LevelInfo
		if verbose {
			level = slog.LevelDebug
		}
		cfg.Options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: level}))
		cfg.Options.AlwaysOn = a.settings.AlwaysOn
		var passphrase []byte
		if unlock {
			if passphrase, err = a.currentPassphrase(); err != nil {
				return err
			}
		}
		if a.settings.Serve != "" {
			stop, err := a.serveBeside(&cfg)
			if err != nil {
				return err
			}
			defer stop()
		}
		a.keepBackups(&cfg)
		if notify {
			go desktop.ShowAlarms(a.ctx, cfg)
		}
		if err := daemon.Run(a.ctx, cfg, passphrase); !errors.Is(err, storage.ErrErased) {
			return err
		}
		cfg.Options.Logger.Info("stopped, since this device has retired") // That is no failure, after which a service would start again.
		return nil
	})
	cmd.AddCommand(a.command("install", "Start the daemon now and at each login, with its alarms on the desktop", 0, 0, a.installService),
		a.command("uninstall", "Undo install, and stop that daemon", 0, 0, a.uninstallService), a.restartCmd())
	// --notify gets an alarm seen before the next command is run. It is off because a server has no desktop.
	// `daemon install` turns it on. See journal/desktop.md.
	cmd.Flags().BoolVar(&notify, "notify", false, "show alarms on the desktop")
	// --unlock spares commands the passphrase and its hashing until the daemon locks; the flag's own gain was
	// not measured. It is off because syncing needs no passphrase, and an unlocked daemon has every password
	// in memory. Turn it on where scripts read secrets from the start. See journal/daemon.md.
	cmd.Flags().BoolVar(&unlock, "unlock", false, "start unlocked")
	// --verbose also logs paths that come up and direct links that fail or end. It is off because that is routine.
	// Turn it on to see why a peer is not reached. Its cost was not measured, and no journal entry covers it.
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "log more")
	a.settings.Register(cmd, networkSettings...)
	a.settings.Register(cmd, "always-on", "auto-lock", "ignore-screen-lock", "serve", "advertise", "serve-flag")
	return cmd
}

func (a *app) installService([]string) error {
	program, err := system.OwnProgram()
	if err != nil {
		return err
	}
	if err := a.attach(); err != nil { // With no vault the service would only fail, out of sight.
		return err
	}
	running := a.client.ViaDaemon()
	if err := a.finish(); err != nil {
		return err
	}
	service, err := desktop.ServiceFor(a.folder)
	if err != nil {
		return err
	}
	if running && !service.Running(a.ctx) {
		return exit.WithHint(daemon.ErrRunning, "stop it, and run this again")
	}
	if err := service.Install(a.ctx, program); err != nil {
		return err
	}
	if !desktop.Supervised {
		console.Say("installed %s, which starts the daemon at each login", service.Name)
		return a.restartDaemon(nil)
	}
	console.Say("started %s, locked; `keystead unlock` opens it, and `journalctl --user -u %[1]s` has its log", service.Name)
	if err := desktop.CanNotify(); err != nil {
		console.Warn("alarms cannot be shown on the desktop: %v", err)
	}
	return nil
}

func (a *app) uninstallService([]string) error {
	dir, err := a.dir()
	if err != nil {
		return err
	}
	service, err := desktop.ServiceFor(dir)
	if err != nil {
		return err
	}
	if !service.Installed() {
		console.Say("no service is installed for this folder")
		return nil
	}
	if err := service.Uninstall(a.ctx); err != nil {
		return err
	}
	if !desktop.Supervised {
		if _, err := a.stopDaemon(dir, false); err != nil {
			return fmt.Errorf("stop the daemon: %w", err)
		}
	}
	console.Say("stopped and removed %s", service.Name)
	return nil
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
			in.AutoLock = &a.settings.AutoLock
		}
		autoLock, err := call(a, daemon.Unlock, in)
		if err != nil {
			return err
		}
		console.Say("unlocked until `keystead lock`%s", prose.When(autoLock > 0, ", or until unused for "+prose.Span(autoLock)))
		return nil
	})
	a.settings.Register(cmd, "auto-lock")
	return cmd
}

func (a *app) lockCmd() *cobra.Command {
	return a.command("lock", "Make the running daemon forget its keys; it goes on syncing", 0, 0, func([]string) error {
		if _, err := ask(a, daemon.Lock); err != nil {
			return err
		}
		cfg, err := a.config()
		if err != nil {
			return err
		}
		if err := daemon.NoteLock(cfg); err != nil && a.client.Hosting() {
			return fmt.Errorf("a command that is waiting may still have the passphrase: %w", err)
		}
		console.Say("locked%s", prose.When(a.client.Hosting(), " already: no daemon is running"))
		return nil
	})
}
