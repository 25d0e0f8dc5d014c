package desktop

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"unicode/utf16"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// Supervised is false, since Windows only runs a command at each login. The caller starts and stops the daemon itself.
const Supervised = false

const (
	atLogin = `Software\Microsoft\Windows\CurrentVersion\Run`
	// maxAtLogin is the longest command that Windows runs from there.
	maxAtLogin = 260
	// environments has a value for each service, with what it carries.
	environments = `Software\Keystead`
)

// Service is the command that starts one folder's daemon at each login.
type Service struct{ Name, dir string }

// ServiceFor names the service of a folder, which must be absolute.
func ServiceFor(dir string) (Service, error) {
	sum := sha256.Sum256([]byte(strings.ToLower(resolved(dir))))
	return Service{fmt.Sprintf("keystead-%x", sum[:4]), dir}, nil
}

// inKey calls use with one of this user's keys.
func inKey(path string, access uint32, use func(registry.Key) error) error {
	key, _, err := registry.CreateKey(registry.CURRENT_USER, path, access)
	if err != nil {
		return fmt.Errorf("the registry's key %s: %w", path, err)
	}
	return errors.Join(use(key), key.Close())
}

func (s Service) command() (line string) {
	_ = inKey(atLogin, registry.QUERY_VALUE, func(key registry.Key) (err error) {
		line, _, err = key.GetStringValue(s.Name)
		return err
	})
	return line
}

// commandFor has `daemon restart`, which leaves the daemon running with no window.
func (s Service) commandFor(program string) (string, error) {
	line := windows.ComposeCommandLine([]string{program, "--dir", s.dir, "daemon", "restart"})
	if len(utf16.Encode([]rune(line))) > maxAtLogin {
		return "", fmt.Errorf("Windows runs no command of over %d characters at login; move the program or the folder to a shorter path", maxAtLogin) //nolint:staticcheck // a name
	}
	return line, nil
}

// Installed reports whether the command is there.
func (s Service) Installed() bool { return s.command() != "" }

// Running is Installed, since `daemon restart` makes any daemon of that folder the service.
func (s Service) Running(context.Context) bool { return s.Installed() }

// Install notes this process's environment, and has the program run at each login.
func (s Service) Install(ctx context.Context, program string) error {
	if _, err := s.commandFor(program); err != nil {
		return err
	}
	var env []string
	for _, name := range carried {
		env = append(env, name+"="+os.Getenv(name))
	}
	if err := inKey(environments, registry.SET_VALUE, func(key registry.Key) error { return key.SetStringsValue(s.Name, env) }); err != nil {
		return err
	}
	return s.Restart(ctx, program)
}

// Restart points the command at this program. It writes nothing at a login, when Windows is going through that key.
func (s Service) Restart(_ context.Context, program string) error {
	line, err := s.commandFor(program)
	if err != nil || line == s.command() {
		return err
	}
	return inKey(atLogin, registry.SET_VALUE, func(key registry.Key) error { return key.SetStringValue(s.Name, line) })
}

// AdoptEnvironment gives this process the variables that Install noted, and so also a daemon that it starts.
func (s Service) AdoptEnvironment() error {
	return inKey(environments, registry.QUERY_VALUE, func(key registry.Key) error {
		env, _, err := key.GetStringsValue(s.Name)
		if err != nil {
			return fmt.Errorf("the service's environment cannot be read, so run `keystead daemon install` again: %w", err)
		}
		for _, entry := range env {
			if name, value, _ := strings.Cut(entry, "="); value == "" {
				err = errors.Join(err, os.Unsetenv(name))
			} else {
				err = errors.Join(err, os.Setenv(name, value))
			}
		}
		return err
	})
}

// Uninstall removes the command and its environment.
func (s Service) Uninstall(context.Context) error {
	for _, path := range []string{atLogin, environments} {
		if err := inKey(path, registry.SET_VALUE, func(key registry.Key) error { return key.DeleteValue(s.Name) }); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
