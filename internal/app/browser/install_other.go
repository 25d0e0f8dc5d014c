//go:build !windows

package browser

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// Browsers lists those that Keystead knows on this system.
func Browsers() ([]Browser, error) {
	home, homeErr := os.UserHomeDir()
	config, err := os.UserConfigDir()
	if err := errors.Join(homeErr, err); err != nil {
		return nil, err
	}
	chromium := func(name, linux, mac string, programs ...string) Browser {
		if runtime.GOOS == "darwin" {
			linux = mac
		}
		return Browser{Name: name, programs: programs, home: filepath.Join(config, linux), folder: filepath.Join(config, linux, "NativeMessagingHosts")}
	}
	firefox := chromium("firefox", "", "Mozilla", "firefox", "firefox-esr")
	if runtime.GOOS != "darwin" {
		firefox.home = filepath.Join(home, ".mozilla")
		firefox.folder = filepath.Join(firefox.home, "native-messaging-hosts")
	}
	return []Browser{
		firefox,
		chromium("chromium", "chromium", "Chromium", "chromium", "chromium-browser"),
		chromium("chrome", "google-chrome", "Google/Chrome", "google-chrome"),
		chromium("edge", "microsoft-edge", "Microsoft Edge", "microsoft-edge"),
		chromium("brave", "BraveSoftware/Brave-Browser", "BraveSoftware/Brave-Browser", "brave-browser"),
		chromium("vivaldi", "vivaldi", "Vivaldi", "vivaldi"),
	}, nil
}

// Manifest is the file that tells the browser which program to start.
func (b Browser) Manifest() string { return filepath.Join(b.folder, hostName+".json") }

// entry is that program. A manifest carries no arguments, so a script adds them.
func (b Browser) entry(Target) string { return b.launcher() }

// Here a browser finds its manifest by name, and has a launcher of its own. install_windows.go explains each of these.

func (b Browser) registered() (string, error) { return b.Manifest(), nil }
func (Browser) register() error               { return nil }
func (Browser) unregister() error             { return nil }
func (b Browser) owns(program string) bool    { return program == b.launcher() }
func (Browser) launcherIsShared() bool        { return false }
func (Browser) wasChosen() bool               { return true }

// Arguments returns the command's arguments as they are. Only on Windows does a browser start it with its own.
func Arguments(args []string) []string { return args }

const (
	scriptStart  = "#!/bin/sh\n# Written by `keystead browser install`.\nexec '"
	scriptMiddle = "' browser host --dir '"
	scriptEnd    = "' -- \"$@\"\n"
	quotedQuote  = `'\''`
)

func (t Target) script() string {
	quote := strings.NewReplacer("'", quotedQuote).Replace
	return scriptStart + quote(t.Program) + scriptMiddle + quote(t.Dir) + scriptEnd
}

// installed returns what the browser's launcher starts, or the zero Target if it has none.
func (b Browser) installed() Target {
	script, _ := os.ReadFile(b.launcher())
	program, dir, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(string(script), scriptStart), scriptEnd), scriptMiddle)
	unquote := strings.NewReplacer(quotedQuote, "'").Replace
	if t := (Target{unquote(program), unquote(dir)}); t.script() == string(script) {
		return t
	}
	return Target{}
}
