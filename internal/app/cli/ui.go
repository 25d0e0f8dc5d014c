package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/page"
)

func (a *app) uiCmd() *cobra.Command {
	var noOpen bool
	cmd := a.command("ui", "Use the vault on a page in your browser, until stopped", 0, 0, func([]string) error {
		cfg, err := a.configToStay("passwords")
		if err != nil {
			return err
		}
		server, err := page.Listen(a.ctx, page.Config{
			Daemon: cfg, ClearClipboard: clearLater, SetUp: func() error { return a.keepSettings(cfg.Options.Dir) },
		})
		if err != nil {
			return err
		}
		if _, err := fmt.Println(server.Address()); err != nil {
			return err
		}
		console.Say("That address opens the page once, within ten minutes. The page works until this command is stopped.")
		if !noOpen {
			remove, err := openInBrowser(server.Address())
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

// openInBrowser hands the browser a private file that leads to the address, since every user can read a command line.
func openInBrowser(address string) (remove func(), err error) {
	dir, err := os.MkdirTemp(system.PrivateTempRoot(), "keystead-ui-")
	if err != nil {
		return func() {}, err
	}
	remove = func() { _ = os.RemoveAll(dir) }
	file := filepath.Join(dir, "open.html")
	const forward = `<!doctype html><meta charset="utf-8"><title>Keystead</title><meta http-equiv="refresh" content="0;url=%s"><a href="%[1]s">Open Keystead</a>`
	if err := os.WriteFile(file, fmt.Appendf(nil, forward, address), 0o600); err != nil {
		return remove, err
	}
	opener := exec.Command("xdg-open", file)
	switch runtime.GOOS {
	case "darwin":
		opener = exec.Command("open", file)
	case "windows":
		opener = exec.Command("rundll32", "url.dll,FileProtocolHandler", file)
	}
	// It may become the browser, which must outlive this command and not be told where the passphrase is.
	opener.SysProcAttr, opener.Env = system.Detached(), system.Without(system.Without(os.Environ(), console.EnvPassphraseFile), "GODEBUG")
	if err := opener.Start(); err != nil {
		return remove, err
	}
	go func() { _ = opener.Wait() }()
	return remove, nil
}

// clearLater has the clipboard cleared of a secret that the page copies, and says when: never, if zero.
func clearLater(secret string) time.Duration {
	if _, err := clipboard.Find(); err != nil || clipboard.StartClearer(secret, clipboardKeeps) != nil {
		return 0
	}
	return clipboardKeeps
}
