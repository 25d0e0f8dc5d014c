package desktop

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/host/wholefile"
)

// carried are the variables that the service takes from the shell which installs it. Without them it would keep
// the second copy of the head elsewhere than commands do, or go round the owner's proxy. The passphrase file is not among them.
var carried = []string{"XDG_STATE_HOME", "KEYSTEAD_NETWORK", "HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy", "NO_PROXY", "no_proxy"}

// Service is the systemd user service for one device's folder.
type Service struct {
	Name      string
	file, dir string
}

// ServiceFor names the service of a folder, which must be absolute.
func ServiceFor(dir string) (Service, error) {
	if runtime.GOOS != "linux" {
		return Service{}, errors.New("this needs systemd; have your system run `keystead daemon --notify` at login")
	}
	config, err := os.UserConfigDir()
	sum := sha256.Sum256([]byte(dir))
	name := fmt.Sprintf("keystead-%x.service", sum[:4])
	return Service{name, filepath.Join(config, "systemd", "user", name), dir}, err
}

// Installed reports whether its file is there.
func (s Service) Installed() bool {
	_, err := os.Stat(s.file)
	return err == nil
}

// Install writes the service, or writes it anew, and starts it.
func (s Service) Install(ctx context.Context, program string) error {
	if err := systemctl(ctx, "show-environment"); err != nil {
		return fmt.Errorf("nothing was installed, since systemd does not run for this user: %w", err)
	}
	if err := wholefile.MakeDir(filepath.Dir(s.file)); err != nil {
		return err
	}
	err := wholefile.Write(s.file, wholefile.Rename, func(f *os.File) error {
		_, err := f.WriteString(s.unit(program))
		return err
	})
	for _, args := range [][]string{{"daemon-reload"}, {"enable", s.Name}, {"restart", s.Name}} {
		if err == nil {
			err = systemctl(ctx, args...)
		}
	}
	return err
}

// Uninstall stops and removes it.
func (s Service) Uninstall(ctx context.Context) error {
	if err := systemctl(ctx, "disable", "--now", s.Name); err != nil {
		return err
	}
	return errors.Join(os.Remove(s.file), systemctl(ctx, "daemon-reload"))
}

func systemctl(ctx context.Context, args ...string) error {
	return run(exec.CommandContext(ctx, "systemctl", append([]string{"--user"}, args...)...))
}

func (s Service) unit(program string) string {
	var environment strings.Builder
	for _, name := range carried {
		if value := os.Getenv(name); value != "" {
			fmt.Fprintf(&environment, "Environment=%s\n", quoted(name+"="+value))
		}
	}
	// The colon keeps systemd from taking a dollar sign for a variable.
	return fmt.Sprintf(`[Unit]
Description=Keystead password-vault sync

[Service]
Type=exec
ExecStart=%s --dir %s daemon --notify
%sRestart=on-failure
RestartSec=10

[Install]
WantedBy=default.target
`, quoted(":"+program), quoted(s.dir), &environment)
}

// quoted spells one word of a unit file, which has C's escapes, and specifiers that begin with a percent sign.
func quoted(word string) string { return strings.ReplaceAll(strconv.Quote(word), "%", "%%") }
