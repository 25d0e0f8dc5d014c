package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/desktop"
	"keystead.example/keystead/internal/app/page"
)

// pageLingers is as long as the page's address lasts, so that a slow browser still finds it.
const pageLingers = 10 * time.Minute

func (a *app) uiCmd() *cobra.Command {
	var noOpen, untilClosed bool
	cmd := a.command("ui", "Use the vault on a page in your browser, until stopped", 0, 0, func([]string) error {
		cfg, err := a.configToStay("passwords")
		if err != nil {
			return err
		}
		a.keepBackups(&cfg)
		server, err := page.Listen(a.ctx, page.Config{
			Daemon: cfg, ClearClipboard: clearLater, SetUp: func(work func(func() error) error) error { return a.withSettings(cfg.Options.Dir, work) },
		})
		if err != nil {
			return err
		}
		if _, err := fmt.Println(server.Address()); err != nil {
			return err
		}
		console.Say("That address opens the page once, within ten minutes. The page works until this command is stopped.")
		if !noOpen {
			remove, err := console.OpenInBrowser(server.Address())
			if err != nil {
				console.Warn("cannot start a browser, so paste the address into one: %v", err)
			}
			defer remove()
		}
		if untilClosed {
			server.Lingers = pageLingers
		}
		return server.Serve(a.ctx)
	})
	cmd.Long = "Use the vault on a page in your browser, until stopped. Only this machine can\nreach the page. If no daemon runs, this command is one meanwhile."
	cmd.Flags().BoolVar(&noOpen, "no-open", false, "only print the page's address")
	a.settings.Register(cmd, networkSettings...)
	// --until-closed keeps a launcher from leaving a process behind at each click. It is off because a browser may freeze a
	// hidden tab, which then looks closed. `ui install` turns it on. See journal/unlocking.md.
	cmd.Flags().BoolVar(&untilClosed, "until-closed", false, "stop ten minutes after the tab has closed")
	a.settings.Register(cmd, "auto-lock", "ignore-screen-lock")
	cmd.AddCommand(a.command("install", "Add the page to the desktop's menu of programs", 0, 0, a.installLauncher),
		a.command("uninstall", "Undo install", 0, 0, a.uninstallLauncher))
	return cmd
}

func (a *app) launcher() (desktop.Launcher, error) {
	dir, err := a.dir()
	if err != nil {
		return desktop.Launcher{}, err
	}
	return desktop.LauncherFor(dir)
}

func (a *app) installLauncher([]string) error {
	launcher, err := a.launcher()
	if err != nil {
		return err
	}
	program, err := system.OwnProgram()
	if err == nil {
		err = launcher.Install(program)
	}
	if err == nil {
		console.Say("Keystead is now in the desktop's menu, by %s", launcher.File)
	}
	return err
}

func (a *app) uninstallLauncher([]string) error {
	launcher, err := a.launcher()
	if err != nil {
		return err
	}
	removed, err := launcher.Uninstall()
	if removed {
		console.Say("removed %s", launcher.File)
	} else if err == nil {
		console.Say("no launcher is installed for this folder")
	}
	return err
}

// clearLater has the clipboard cleared of a secret that the page copies, and says when: never, if zero.
func clearLater(secret string) time.Duration {
	if _, err := clipboard.Find(); err != nil || clipboard.StartClearer(secret, clipboardKeeps) != nil {
		return 0
	}
	return clipboardKeeps
}
