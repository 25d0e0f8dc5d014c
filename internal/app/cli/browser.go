package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/pinentry"
)

// approvalPatience is how long a browser's host may take to note that it was approved.
const approvalPatience = 10 * time.Second

func (a *app) browserCmd() *cobra.Command {
	var passkey string
	var anyVersion bool
	approve := a.command("approve [NAME]", "Allow the browser or the use of a passkey that is waiting", 0, 1, func(names []string) error { return a.approveBrowser(names, passkey, anyVersion) })
	approve.Flags().StringVar(&passkey, "passkey", "", "sign in with the passkey at this `path`, if several fit or it is in doubt")
	approve.Flags().BoolVar(&anyVersion, "any-version", false, "allow an extension whose version cannot be read, without asking")
	return a.parent("browser", "Fill in logins with the KeePassXC-Browser extension",
		a.browserInstallCmd(), a.browserUninstallCmd(),
		approve,
		a.command("list", "List the approved browsers, and those that are waiting", 0, 0, a.listBrowsers),
		a.command("revoke NAME", "Shut a browser out, or refuse a request that is waiting", 1, 1, a.revokeBrowser),
		a.command("host", "Serve the extension on stdin and stdout; the browser runs this", 0, many, a.hostBrowser))
}

// hostBrowser is given the browser's arguments, of which Chromium's first is the extension's origin.
func (a *app) hostBrowser(args []string) error {
	if system.IsTerminal(os.Stdin) {
		return exit.Usagef("the browser runs this command; to set that up, run `keystead browser install`")
	}
	if err := system.WipeFreedMemory(); err != nil {
		console.Warn("passwords may stay in memory after locking: %v", err)
	}
	cfg, err := a.config()
	if err != nil {
		return err
	}
	family := "firefox"
	if len(args) > 0 && strings.HasPrefix(args[0], "chrome-extension://") {
		family = "chromium"
	}
	var screen browser.Screen
	if program, err := findPinentry(); err == nil {
		screen = program
	}
	return browser.Serve(a.ctx, cfg, family, screen, os.Stdin, os.Stdout)
}

func findPinentry() (pinentry.Program, error) {
	return pinentry.Find(system.Without(os.Environ(), console.EnvPassphraseFile))
}

// waitingBrowsers returns the requests of the browsers with these names, or of all.
func (a *app) waitingBrowsers(names ...string) ([]daemon.Approval, error) {
	all, err := ask(a, daemon.Approvals)
	return slices.DeleteFunc(all, func(w daemon.Approval) bool {
		return w.Kind != browser.ApprovalKind && w.Kind != browser.PasskeyKind || len(names) > 0 && !slices.Contains(names, w.Name)
	}), err
}

func (a *app) approvedBrowsers() ([]browser.Approval, error) {
	status, err := ask(a, ops.Status)
	if err != nil {
		return nil, err
	}
	return browser.Approved{Dir: a.folder}.List(status.Vault)
}

func (a *app) approveBrowser(names []string, passkey string, anyVersion bool) error {
	waiting, err := a.waitingBrowsers(names...)
	switch {
	case err != nil:
		return err
	case len(waiting) == 0:
		return exit.WithHint(exit.Reword(keystead.ErrNotFound, "no browser%s is waiting", prose.When(len(names) > 0, " of that name")),
			"while the daemon is unlocked, click Connect in the extension's popup")
	case len(waiting) > 1:
		return exit.WithHint(fmt.Errorf("%d requests are waiting", len(waiting)), "`keystead browser list` shows when each asked; approve yours by its name")
	}
	w := waiting[0]
	if w.Kind == browser.PasskeyKind {
		return a.approvePasskey(w, passkey)
	} else if passkey != "" {
		return exit.Reword(keystead.ErrNotFound, "%s asks to connect, and not for a passkey", w.Name)
	}
	if err := a.vouchForExtension(w, anyVersion); err != nil {
		return err
	}
	if _, err := call(a, daemon.Decide, daemon.Decision{ID: w.ID, Allow: true}); err != nil {
		return err
	}
	for end := time.Now().Add(approvalPatience); time.Now().Before(end) && a.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		approved, err := a.approvedBrowsers()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(approved, func(b browser.Approval) bool { return b.Name == w.Name }) {
			console.Say("approved %s, which asked at %s", w.Name, prose.Stamp(w.Since))
			return nil
		}
	}
	return exit.WithHint(errors.New("the browser has not taken up its approval"), "it may have closed, or the disk be full; click Connect again")
}

// vouchForExtension has the owner answer for an extension whose version cannot be read. Most browsers never tell it, so there
// a script's approval is taken for that answer.
func (a *app) vouchForExtension(w daemon.Approval, anyVersion bool) error {
	if w.Caution == "" {
		return nil
	}
	console.Warn("%s", w.Caution)
	const hint = "look up its version in the browser; if that is new enough, run this again with --any-version"
	switch {
	case anyVersion:
	case system.IsTerminal(os.Stdin):
		if err := a.console.Confirm(false, "Is it version %s or later?", browser.LeastExtension); err != nil {
			return exit.WithHint(err, hint)
		}
	case w.Unlisted:
		return exit.WithHint(console.ErrDeclined, hint)
	}
	return nil
}

func (a *app) listBrowsers([]string) error {
	type row struct {
		Name  string    `json:"name"`
		State string    `json:"state"`
		Since time.Time `json:"since"`
		Asks  string    `json:"asks,omitempty"`
	}
	waiting, err := a.waitingBrowsers()
	if err != nil {
		return err
	}
	approved, err := a.approvedBrowsers()
	if err != nil {
		return err
	}
	var rows []row
	for _, b := range approved {
		rows = append(rows, row{b.Name, "approved", b.Since, ""})
	}
	for _, w := range waiting {
		rows = append(rows, row{w.Name, "waiting", w.Since.UTC(), w.What})
	}
	return list(a, rows, "no browser is approved or waiting", func(r row) []string { return []string{r.Name, r.State, prose.Stamp(r.Since), r.Asks} })
}

// revokeBrowser needs no daemon for a browser that is approved, so that nothing stands in the way of shutting one out.
func (a *app) revokeBrowser(args []string) error {
	dir, err := a.dir()
	if err != nil {
		return err
	}
	err = browser.Approved{Dir: dir}.Revoke(args[0])
	if errors.Is(err, keystead.ErrNotFound) {
		waiting, _ := a.waitingBrowsers(args[0])
		if len(waiting) == 0 {
			return exit.WithHint(err, "`keystead browser list` shows their names")
		}
		if _, err = call(a, daemon.Decide, daemon.Decision{ID: waiting[0].ID}); err == nil && waiting[0].Kind == browser.PasskeyKind {
			console.Say("refused to %s", waiting[0].What)
			return nil
		}
	}
	if err == nil {
		console.Say("%s gets no logins until it is approved anew", args[0])
	}
	return err
}
