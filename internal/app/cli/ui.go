package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/page"
)

func (a *app) uiCmd() *cobra.Command {
	var noOpen bool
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
		return server.Serve(a.ctx)
	})
	cmd.Long = "Use the vault on a page in your browser, until stopped. Only this machine can\nreach the page. If no daemon runs, this command is one meanwhile."
	cmd.Flags().BoolVar(&noOpen, "no-open", false, "only print the page's address")
	a.settings.Register(cmd, networkSettings...)
	a.settings.Register(cmd, "auto-lock")
	return cmd
}

// clearLater has the clipboard cleared of a secret that the page copies, and says when: never, if zero.
func clearLater(secret string) time.Duration {
	if _, err := clipboard.Find(); err != nil || clipboard.StartClearer(secret, clipboardKeeps) != nil {
		return 0
	}
	return clipboardKeeps
}
