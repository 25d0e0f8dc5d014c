package browser

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

const (
	// hostName is the only host that the extension calls, so KeePassXC's own manifest has the same name.
	hostName     = "org.keepassxc.keepassxc_browser"
	firefoxID    = "keepassxc-browser@keepassxc.org"
	launcherName = "keystead-host"
)

// chromiumIDs are the extension's in Chrome's store and in Edge's.
var chromiumIDs = []string{"oboonakemofpalcgghocfoadofidjkkk", "pdffhmdngciaglkoonimfcmckehcpafo"}

// Browser is a browser in which the host can be installed.
type Browser struct {
	Name     string
	programs []string
	folder   string // of its manifests
}

// Browsers lists those that Keystead knows on this system. On Windows, where hosts are in the registry, it knows none.
func Browsers() ([]Browser, error) {
	if runtime.GOOS == "windows" {
		return nil, errors.New("the browser's host cannot be installed on Windows yet")
	}
	home, homeErr := os.UserHomeDir()
	config, err := os.UserConfigDir()
	if err := errors.Join(homeErr, err); err != nil {
		return nil, err
	}
	chromium := func(name, linux, mac string, programs ...string) Browser {
		if runtime.GOOS == "darwin" {
			linux = mac
		}
		return Browser{name, programs, filepath.Join(config, linux, "NativeMessagingHosts")}
	}
	firefox := chromium("firefox", "", "Mozilla", "firefox", "firefox-esr")
	if runtime.GOOS != "darwin" {
		firefox.folder = filepath.Join(home, ".mozilla", "native-messaging-hosts")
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

// Present reports whether the browser has been used, or can be started.
func (b Browser) Present() bool {
	_, err := os.Stat(filepath.Dir(b.folder))
	return err == nil || slices.ContainsFunc(b.programs, func(name string) bool {
		_, err := exec.LookPath(name)
		return err == nil
	})
}

// Manifest is the file that tells the browser which program to start.
func (b Browser) Manifest() string { return filepath.Join(b.folder, hostName+".json") }

// launcher is that program. A manifest carries no arguments, so a script adds them.
func (b Browser) launcher() string { return filepath.Join(b.folder, launcherName) }

type manifest struct {
	Name        string   `json:"name"`
	Description string   `json:"description"`
	Type        string   `json:"type"`
	Path        string   `json:"path"`
	Extensions  []string `json:"allowed_extensions,omitempty"`
	Origins     []string `json:"allowed_origins,omitempty"`
}

// Target is what a launcher starts: a keystead program, for a device's folder. Both paths are absolute.
type Target struct{ Program, Dir string }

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

// starts returns the program that the manifest names.
func (b Browser) starts() (string, error) {
	var m manifest
	data, err := os.ReadFile(b.Manifest())
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	return m.Path, err
}

// Displaces describes what installing for a folder would replace, or returns "" if nothing would be lost.
func (b Browser) Displaces(dir string) string {
	program, err := b.starts()
	switch other := b.installed().Dir; {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return "a manifest that cannot be read"
	case program != b.launcher():
		return "the manifest of " + program
	case other != "" && !sameFile(other, dir):
		return "the host for " + other
	}
	return ""
}

// Install writes the launcher and the manifest. Besides the published extensions, it allows those with the given IDs in Chromium's family.
func (b Browser) Install(t Target, extensionIDs ...string) error {
	m := manifest{Name: hostName, Description: "Keystead", Type: "stdio", Path: b.launcher()}
	if b.Name == "firefox" {
		m.Extensions = []string{firefoxID}
	} else {
		for _, id := range slices.Concat(chromiumIDs, extensionIDs) {
			m.Origins = append(m.Origins, "chrome-extension://"+id+"/")
		}
	}
	if err := os.MkdirAll(b.folder, 0o700); err != nil {
		return err
	}
	if err := writeFile(b.launcher(), t.script(), 0o700); err != nil {
		return err
	}
	return writeJSON(b.Manifest(), m)
}

// Uninstall removes the launcher, and the manifest unless that has become another program's.
func (b Browser) Uninstall() error {
	if program, _ := b.starts(); program == b.launcher() {
		if err := os.Remove(b.Manifest()); err != nil {
			return err
		}
	}
	return os.Remove(b.launcher())
}

// Check says why a browser in which the host was installed would not start this program.
func (b Browser) Check(program string) error {
	starts, err := b.starts()
	switch installed := b.installed().Program; {
	case err != nil:
		return fmt.Errorf("its manifest cannot be read: %w", err)
	case starts != b.launcher():
		return fmt.Errorf("its manifest now starts %s; KeePassXC rewrites it while its browser integration is on", starts)
	case !sameFile(installed, program):
		return fmt.Errorf("it starts %s, which is not this program", installed)
	}
	_, err = exec.LookPath(b.launcher())
	return err
}

// Serves reports whether the host was installed in this browser for a device's folder.
func (b Browser) Serves(dir string) bool { return sameFile(b.installed().Dir, dir) }

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, otherErr := os.Stat(b)
	return err == nil && otherErr == nil && os.SameFile(first, second)
}
