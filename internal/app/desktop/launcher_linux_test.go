package desktop

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestADesktopStartsTheLauncher(t *testing.T) {
	for _, name := range []string{"gio", "desktop-file-validate"} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
	const odd = "a \"b\" 'c' \\n $HOME `d` 100%f é"
	home := t.TempDir()
	program, dir := filepath.Join(home, odd), "/vault/"+odd
	t.Setenv("XDG_DATA_HOME", home)
	t.Setenv("XDG_STATE_HOME", "/state/"+odd)
	if err := os.WriteFile(program, []byte("#!/bin/sh\nprintf '%s\\n' \"$XDG_STATE_HOME\" \"$@\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	l, err := LauncherFor(dir)
	if err == nil {
		err = l.Install(program)
	}
	if err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command("desktop-file-validate", l.File).CombinedOutput(); err != nil || len(said) > 0 {
		t.Errorf("%v: %s", err, said)
	}
	launch := exec.Command("gio", "launch", l.File)
	launch.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "LC_ALL=C.UTF-8", "DBUS_SESSION_BUS_ADDRESS=unix:path=" + home + "/none"}
	got, err := launch.Output()
	if want := strings.Join([]string{"/state/" + odd, "--dir", dir, "ui", "--until-closed", ""}, "\n"); err != nil || string(got) != want {
		t.Errorf("it ran with %q: %v", got, err)
	}
	for _, wasThere := range []bool{true, false} {
		if removed, err := l.Uninstall(); removed != wasThere || err != nil {
			t.Errorf("Uninstall gave %t, %v", removed, err)
		}
	}
	if l.Install("/a\nExec=b") == nil {
		t.Error("a path has become a line of the entry")
	}
}
