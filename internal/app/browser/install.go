package browser

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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
	home     string // which it makes when it is first used
	folder   string // of its manifests
	vendor   string //nolint:unused // on Windows, where in the registry it looks, under Software
}

// Present reports whether the browser has been used, or can be started.
func (b Browser) Present() bool {
	_, err := os.Stat(b.home)
	return err == nil || slices.ContainsFunc(b.programs, func(name string) bool {
		_, err := exec.LookPath(name)
		return err == nil
	})
}

// launcher is the file that has the Target.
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

// starts returns the program that the browser would start.
func (b Browser) starts() (string, error) {
	file, err := b.registered()
	if err != nil {
		return "", err
	}
	return programIn(file)
}

func programIn(file string) (string, error) {
	var m manifest
	data, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	return m.Path, err
}

// Displaces describes what installing for a folder would replace, or returns "" if nothing would be lost.
func (b Browser) Displaces(dir string) string {
	file, _ := b.registered()
	program, err := b.starts()
	switch other := b.installed().Dir; {
	case errors.Is(err, fs.ErrNotExist) && !b.launcherIsShared():
	case errors.Is(err, fs.ErrNotExist):
		if other != "" && !sameFile(other, dir) {
			return "the host for " + other + ", which the browsers of its family share"
		}
	case err != nil:
		return "a manifest that cannot be read"
	case !b.owns(program) || file != b.Manifest():
		return "the manifest of " + program
	case other != "" && !sameFile(other, dir):
		return "the host for " + other
	}
	return ""
}

// Install writes the launcher and the manifest. Besides the published extensions, it allows those with the given IDs in Chromium's family.
func (b Browser) Install(t Target, extensionIDs ...string) error {
	m := manifest{Name: hostName, Description: "Keystead", Type: "stdio", Path: b.entry(t)}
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
	if err := writeJSON(b.Manifest(), m); err != nil {
		return err
	}
	return b.register()
}

// Uninstall removes the launcher, and the manifest unless that has become another program's.
// On Windows several browsers share those, so another may have removed them already.
func (b Browser) Uninstall() error {
	if err := b.unregister(); err != nil {
		return err
	}
	if program, err := programIn(b.Manifest()); err == nil && b.owns(program) {
		if err := os.Remove(b.Manifest()); err != nil {
			return err
		}
	}
	if b.launcherIsShared() {
		return nil
	}
	if err := os.Remove(b.launcher()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Check says why a browser in which the host was installed would not start this program.
func (b Browser) Check(program string) error {
	starts, err := b.starts()
	switch installed := b.installed().Program; {
	case err != nil:
		return fmt.Errorf("its manifest cannot be read: %w", err)
	case starts != b.entry(b.installed()):
		return fmt.Errorf("its manifest now starts %s; KeePassXC rewrites it while its browser integration is on", starts)
	case !sameFile(installed, program):
		return fmt.Errorf("it starts %s, which is not this program", installed)
	}
	_, err = exec.LookPath(starts)
	return err
}

// Serves reports whether the host was installed in this browser for a device's folder.
func (b Browser) Serves(dir string) bool { return sameFile(b.installed().Dir, dir) && b.wasChosen() }

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, otherErr := os.Stat(b)
	return err == nil && otherErr == nil && os.SameFile(first, second)
}
