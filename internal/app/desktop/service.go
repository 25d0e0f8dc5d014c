//go:build !windows

package desktop

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/host/wholefile"
)

// Supervised says that the system starts and stops the service, in Install, Restart and Uninstall.
const Supervised = true

// Service is the systemd user service for one device's folder.
type Service struct {
	Name       string
	units, dir string
	// installed names the folder's unit files. Earlier releases wrote one for each spelling of its path.
	installed []string
}

var folderInUnit = regexp.MustCompile(`(?m)^ExecStart=.* --dir ("(?:[^"\\]|\\.)*") daemon\b`)

// ServiceFor finds or names the service of a folder, which must be absolute.
func ServiceFor(dir string) (Service, error) {
	if runtime.GOOS != "linux" {
		return Service{}, errors.New("this needs systemd; have your system run `keystead daemon --notify` at login")
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return Service{}, err
	}
	sum := sha256.Sum256([]byte(dir))
	s := Service{Name: fmt.Sprintf("keystead-%x.service", sum[:4]), units: filepath.Join(config, "systemd", "user"), dir: dir}
	names, err := fs.Glob(os.DirFS(s.units), "keystead-"+strings.Repeat("[0-9a-f]", 8)+".service")
	for _, name := range names {
		if name == s.Name || resolved(folderOf(filepath.Join(s.units, name))) == resolved(dir) {
			s.installed = append(s.installed, name)
		}
	}
	if s.Installed() {
		s.Name = s.installed[0]
	}
	return s, err
}

// folderOf returns the folder that a unit file serves, or nothing.
func folderOf(file string) (dir string) {
	text, _ := os.ReadFile(file)
	if found := folderInUnit.FindSubmatch(text); found != nil {
		dir, _ = strconv.Unquote(strings.ReplaceAll(string(found[1]), "%%", "%"))
	}
	return dir
}

// Installed reports whether its file is there.
func (s Service) Installed() bool { return len(s.installed) > 0 }

// Running reports whether systemd is running it.
func (s Service) Running(ctx context.Context) bool {
	return s.Installed() && systemctl(ctx, append([]string{"is-active"}, s.installed...)...) == nil
}

// Install writes the service, or writes it anew, and starts it.
func (s Service) Install(ctx context.Context, program string) error {
	if err := systemctl(ctx, "show-environment"); err != nil {
		return fmt.Errorf("nothing was installed, since systemd does not run for this user: %w", err)
	}
	if err := wholefile.MakeDir(s.units); err != nil {
		return err
	}
	if len(s.installed) > 1 {
		if err := s.remove(ctx, s.installed[1:]); err != nil {
			return err
		}
	}
	err := wholefile.Write(filepath.Join(s.units, s.Name), wholefile.Rename, func(f *os.File) error {
		_, err := f.WriteString(s.unit(program))
		return err
	})
	if err == nil {
		err = wholefile.SyncDir(s.units)
	}
	for _, args := range [][]string{{"daemon-reload"}, {"enable", s.Name}, {"restart", s.Name}} {
		if err == nil {
			err = systemctl(ctx, args...)
		}
	}
	return err
}

// Restart starts the service anew. Its unit, and the environment in that, stay as they are unless it runs another program.
func (s Service) Restart(ctx context.Context, program string) error {
	unit, err := os.ReadFile(filepath.Join(s.units, s.Name))
	if err != nil || !strings.Contains(string(unit), quoted(":"+program)) {
		return s.Install(ctx, program)
	}
	return systemctl(ctx, "restart", s.Name)
}

// AdoptEnvironment does nothing, since systemd gives the service its own.
func (Service) AdoptEnvironment() error { return nil }

// Uninstall stops and removes it.
func (s Service) Uninstall(ctx context.Context) error { return s.remove(ctx, s.installed) }

func (s Service) remove(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := systemctl(ctx, "disable", "--now", name); err != nil {
			return err
		}
		if err := os.Remove(filepath.Join(s.units, name)); err != nil {
			return err
		}
	}
	return systemctl(ctx, "daemon-reload")
}

func systemctl(ctx context.Context, args ...string) error {
	return run(exec.CommandContext(ctx, "systemctl", append([]string{"--user"}, args...)...))
}

func (s Service) unit(program string) string {
	var environment strings.Builder
	for _, name := range carried {
		if value := os.Getenv(name); value != "" {
			fmt.Fprintf(&environment, "Environment=%s\n", quoted(name+"="+value))
		} else { // A service inherits what its manager has.
			fmt.Fprintf(&environment, "UnsetEnvironment=%s\n", name)
		}
	}
	// The colon keeps systemd from taking a dollar sign for a variable.
	command := quoted(":" + program)
	// systemd refuses quotes, backslashes and control characters in a program's path, but not in an argument.
	if strings.ContainsAny(strconv.Quote(program), `'\`) {
		command = `":/bin/sh" -c ` + quoted(`exec "$0" "$@"`) + " " + quoted(program)
	}
	return fmt.Sprintf(`[Unit]
Description=Keystead password-vault sync

[Service]
Type=exec
ExecStart=%s --dir %s daemon --notify
%sRestart=on-failure
RestartSec=10

[Install]
WantedBy=default.target
`, command, quoted(s.dir), &environment)
}

// quoted spells one word of a unit file, which has C's escapes, and specifiers that begin with a percent sign.
func quoted(word string) string { return strings.ReplaceAll(strconv.Quote(word), "%", "%%") }
