package browser

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/windows/registry"
)

// On Windows the registry names each manifest, and that names keystead.exe itself: cmd would read a script's
// paths in the console's code page. Arguments then finds the folder. A browser of Chromium's family does not say
// which it is, so they all share one launcher. See journal/windows.md.

// Browsers lists those that Keystead knows on this system. Brave and Vivaldi read Chrome's key.
func Browsers() ([]Browser, error) {
	local, localErr := os.UserCacheDir()
	roaming, err := os.UserConfigDir()
	if err := errors.Join(localErr, err); err != nil {
		return nil, err
	}
	ours := filepath.Join(local, "keystead", "browsers")
	chromium := func(name, home, vendor string) Browser {
		return Browser{Name: name, home: filepath.Join(local, home, "User Data"), folder: filepath.Join(ours, "chromium"), vendor: vendor}
	}
	return []Browser{
		{Name: "firefox", home: filepath.Join(roaming, `Mozilla\Firefox`), folder: filepath.Join(ours, "firefox"), vendor: "Mozilla"},
		chromium("chromium", "Chromium", "Chromium"),
		chromium("chrome", `Google\Chrome`, `Google\Chrome`),
		chromium("edge", `Microsoft\Edge`, `Microsoft\Edge`),
		chromium("brave", `BraveSoftware\Brave-Browser`, `Google\Chrome`),
		chromium("vivaldi", "Vivaldi", `Google\Chrome`),
	}, nil
}

// Manifest is the file that tells the browser which program to start.
func (b Browser) Manifest() string { return filepath.Join(b.folder, filepath.Base(b.vendor)+".json") }

func (Browser) entry(t Target) string { return t.Program }

func (b Browser) key() string { return `Software\` + b.vendor + `\NativeMessagingHosts\` + hostName }

// registered returns the manifest that the browser would read.
func (b Browser) registered() (string, error) {
	key, err := registry.OpenKey(registry.CURRENT_USER, b.key(), registry.QUERY_VALUE)
	if err != nil {
		return "", err
	}
	defer key.Close()
	file, _, err := key.GetStringValue("")
	return file, err
}

func (b Browser) register() error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, b.key(), registry.SET_VALUE)
	if err != nil {
		return err
	}
	return errors.Join(key.SetStringValue("", b.Manifest()), key.Close())
}

// unregister leaves a key that has become another program's.
func (b Browser) unregister() error {
	if file, _ := b.registered(); file != b.Manifest() {
		return nil
	}
	return registry.DeleteKey(registry.CURRENT_USER, b.key())
}

// owns is true of any program, since no other product writes to our folder.
func (Browser) owns(string) bool { return true }

// launcherIsShared reports whether any manifest still needs it.
func (b Browser) launcherIsShared() bool {
	manifests, _ := fs.Glob(os.DirFS(b.folder), "*.json")
	return len(manifests) > 0
}

// wasChosen tells a browser in which the host was installed from the rest of its family.
func (b Browser) wasChosen() bool {
	_, err := os.Stat(b.Manifest())
	return err == nil
}

func (t Target) script() string {
	text, _ := json.Marshal(t) //nolint:errchkjson // two strings
	return string(text)
}

// installed returns what the browser's launcher names, or the zero Target if it has none.
func (b Browser) installed() (t Target) {
	text, _ := os.ReadFile(b.launcher())
	if json.Unmarshal(text, &t) != nil {
		return Target{}
	}
	return t
}

// Arguments turns those with which a browser starts this program into `browser host`, and leaves any others.
// Chromium gives the extension's origin first, and Firefox the manifest and the extension's ID.
func Arguments(args []string) []string {
	var name string
	switch {
	case len(args) > 0 && strings.HasPrefix(args[0], "chrome-extension://"):
		name = "chromium"
	case len(args) == 2 && filepath.IsAbs(args[0]) && args[1] == firefoxID:
		name = "firefox"
	default:
		return args
	}
	all, _ := Browsers()
	for _, b := range all {
		if t := b.installed(); b.Name == name && t.Dir != "" {
			return slices.Concat([]string{"browser", "host", "--dir", t.Dir, "--"}, args)
		}
	}
	return args
}
