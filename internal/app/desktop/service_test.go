//go:build !windows

package desktop

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAProgramThatSystemdWouldRefuseIsAnArgument(t *testing.T) {
	for program, want := range map[string]string{
		`/home/o'brien/keystead`: `":/bin/sh" -c "exec \"$0\" \"$@\"" "/home/o'brien/keystead"`,
		`/a"b\c/keystead`:        `":/bin/sh" -c "exec \"$0\" \"$@\"" "/a\"b\\c/keystead"`,
		`/100% $é/keystead`:      `":/100%% $é/keystead"`,
	} {
		if unit := (Service{dir: "/vault"}).unit(program); !strings.Contains(unit, "\nExecStart="+want+` --dir "/vault" `) {
			t.Errorf("for %s:\n%s", program, unit)
		}
	}
}

func TestTheServiceTrustsWhatTheShellDoes(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", "/etc/own.pem")
	if unit := (Service{}).unit("/keystead"); !strings.Contains(unit, `Environment="SSL_CERT_FILE=/etc/own.pem"`) {
		t.Error(unit)
	}
}

func FuzzAUnitNamesItsFolder(f *testing.F) {
	f.Add(`/a" --dir "b" daemon/100%%\`, "/o'brien\n/keystead")
	f.Fuzz(func(t *testing.T, dir, program string) {
		file := filepath.Join(t.TempDir(), "unit")
		if err := os.WriteFile(file, []byte(Service{dir: dir}.unit(program)), 0o600); err != nil || folderOf(file) != dir {
			t.Errorf("%q is read as %q: %v", dir, folderOf(file), err)
		}
	})
}
