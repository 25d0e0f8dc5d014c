package desktop

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"unicode"
	"unicode/utf8"

	"keystead.example/keystead/internal/host/wholefile"
)

// Launcher is the entry in a desktop's menu that opens the page for one device's folder.
type Launcher struct{ File, dir string }

// LauncherFor names the launcher of a folder, which must be absolute.
func LauncherFor(dir string) (Launcher, error) {
	if runtime.GOOS == "darwin" || runtime.GOOS == "windows" {
		return Launcher{}, errors.New("this needs a Linux or BSD desktop; make a shortcut to `keystead ui --until-closed`")
	}
	home, err := os.UserHomeDir()
	data := cmp.Or(os.Getenv("XDG_DATA_HOME"), filepath.Join(home, ".local", "share"))
	sum := sha256.Sum256([]byte(resolved(dir)))
	return Launcher{filepath.Join(data, "applications", fmt.Sprintf("keystead-%x.desktop", sum[:4])), dir}, err
}

// Install writes it, or writes it anew.
func (l Launcher) Install(program string) error {
	entry, err := l.entry(program, os.Getenv("XDG_STATE_HOME"))
	if err != nil {
		return err
	}
	if err := wholefile.MakeDir(filepath.Dir(l.File)); err != nil {
		return err
	}
	return wholefile.Write(l.File, wholefile.Rename, func(f *os.File) error {
		_, err := f.WriteString(entry)
		return err
	})
}

// Uninstall removes it, and reports whether it was there.
func (l Launcher) Uninstall() (bool, error) {
	err := os.Remove(l.File)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// entry carries the shell's state folder, even if that is unset, so that the page and commands keep one second copy of the head.
func (l Launcher) entry(program, state string) (string, error) {
	if all := program + l.dir + state; !utf8.ValidString(all) || strings.ContainsFunc(all, unicode.IsControl) || strings.Contains(program, "=") {
		return "", errors.New("a desktop entry cannot spell the path of this program or its folders")
	}
	return fmt.Sprintf(`[Desktop Entry]
Type=Application
Name=Keystead
Comment=Open your password vault in a browser
Exec=env %s %s --dir %s ui --until-closed
Icon=dialog-password
Categories=Utility;
Keywords=password;passkey;vault;
`, execWord("XDG_STATE_HOME="+state), execWord(program), execWord(l.dir)), nil
}

// execWord quotes an argument of Exec. A desktop undoes a value's escapes first and the quoting next, so each backslash is doubled again.
func execWord(word string) string {
	return `"` + strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", `$`, `\\$`, `%`, `%%`).Replace(word) + `"`
}
