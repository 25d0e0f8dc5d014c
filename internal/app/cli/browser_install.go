package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
)

var extensionID = regexp.MustCompile(`^[a-p]{32}$`)

func (a *app) browserInstallCmd() *cobra.Command {
	var yes bool
	var ids []string
	cmd := a.command("install [BROWSER...]", "Tell browsers to start Keystead for the extension; by default, all that are here", 0, many, func(names []string) error {
		if slices.ContainsFunc(ids, func(id string) bool { return !extensionID.MatchString(id) }) {
			return exit.Usagef("--extension-id takes the 32 letters that chrome://extensions shows")
		}
		browsers, err := chooseBrowsers(names)
		if err != nil {
			return err
		}
		program, err := system.OwnProgram()
		if err != nil {
			return err
		}
		if err := a.attach(); err != nil { // A slip in --dir would otherwise show only as a browser that stays locked.
			return err
		}
		needsDaemon := !a.client.ViaDaemon()
		if err := a.finish(); err != nil {
			return err
		}
		for _, b := range browsers {
			if other := b.Displaces(a.folder); other != "" {
				if err := a.console.Confirm(yes, "%s can have one host for this extension. Replace %s?", b.Name, other); err != nil {
					return err
				}
			}
		}
		for _, b := range browsers {
			if err := b.Install(browser.Target{Program: program, Dir: a.folder}, ids...); err != nil {
				return fmt.Errorf("install in %s: %w", b.Name, err)
			}
			console.Say("%s: wrote %s", b.Name, b.Manifest())
		}
		console.Say("next: %sadd the KeePassXC-Browser extension, click Connect in its popup, and run `keystead browser approve`",
			prose.When(needsDaemon, "start `keystead daemon --unlock`, "))
		if _, err := findPinentry(); err != nil {
			console.Say("For unlocking and passkeys %v. Until then, use a terminal or the page.", err)
		}
		console.Say("Take the extension from your browser's store: a version before %s, such as Debian 12's 1.8.4, can fill one site's login into another's form.", browser.LeastExtension)
		return nil
	})
	yesFlag(cmd, &yes)
	cmd.Flags().StringSliceVar(&ids, "extension-id", nil, "in Chromium and its kin, also allow the unpacked extension with this `ID`")
	return cmd
}

func (a *app) browserUninstallCmd() *cobra.Command {
	return a.command("uninstall", "Undo install, in every browser", 0, 0, func([]string) error {
		browsers := a.servedBrowsers()
		if len(browsers) == 0 {
			console.Say("no browser starts Keystead for this folder")
		}
		for _, b := range browsers {
			if err := b.Uninstall(); err != nil {
				return fmt.Errorf("uninstall from %s: %w", b.Name, err)
			}
			console.Say("%s: uninstalled", b.Name)
		}
		return nil
	})
}

// chooseBrowsers returns the browsers with these names, or else those that are on this machine.
func chooseBrowsers(names []string) ([]browser.Browser, error) {
	all, err := browser.Browsers()
	if err != nil {
		return nil, err
	}
	var known []string
	var chosen []browser.Browser
	for _, b := range all {
		if known = append(known, b.Name); slices.Contains(names, b.Name) || len(names) == 0 && b.Present() {
			chosen = append(chosen, b)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, exit.WithHint(exit.Usagef("unknown browser %q", name), "name any of: %s", strings.Join(known, ", "))
		}
	}
	if len(chosen) == 0 {
		return nil, exit.WithHint(errors.New("no browser was found"), "name any of: %s", strings.Join(known, ", "))
	}
	return chosen, nil
}

// servedBrowsers returns those in which the host was installed for this device. Where none can be, there are none.
func (a *app) servedBrowsers() []browser.Browser {
	all, _ := browser.Browsers()
	dir, _ := a.dir()
	return slices.DeleteFunc(all, func(b browser.Browser) bool { return !b.Serves(dir) })
}

// browserChecks is doctor's look at each of those.
func (a *app) browserChecks() (checks []keystead.Check) {
	for _, b := range a.servedBrowsers() {
		check := keystead.Check{Name: "browser " + b.Name, OK: true, Detail: "its manifest starts this program"}
		program, err := system.OwnProgram()
		if err == nil {
			err = b.Check(program)
		}
		if err != nil {
			check.OK, check.Detail, check.Remedy = false, err.Error(), remedyInstallBrowser
			check.Hint = "run `keystead browser install " + b.Name + "`, or `keystead browser uninstall`"
		}
		checks = append(checks, check)
	}
	return checks
}

// remedyInstallBrowser is the command's own: the library knows of no browser.
const remedyInstallBrowser keystead.Remedy = "install-browser"
