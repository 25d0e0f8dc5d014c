package cli_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A kill after the earlier file was removed would leave neither, and one before a hidden file was renamed would leave secrets unseen.
func TestCommandsReplacePlainTextInOneStepAndHideNone(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	out := filepath.Join(home, "out")
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err = errors.Join(err, os.Mkdir(out, 0o700)); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watch) //nolint:errcheck // nothing was written to it
	if _, err := unix.InotifyAddWatch(watch, out, unix.IN_MOVED_FROM|unix.IN_DELETE); err != nil {
		t.Fatal(err)
	}
	const prepare = "export KEYSTEAD_PASSPHRASE_FILE=p; echo horse >p; "
	startTerminal(t, home, prepare+"keystead init --name a && echo secret | keystead set bank && keystead attach bank p && keystead export --format json out/earlier </dev/null").exits(0)
	for _, command := range []string{"export --format json --force out/earlier", "attachment get --force bank p out/earlier"} {
		startTerminal(t, home, prepare+"keystead "+command+` </dev/null && test "$(ls -A out)" = earlier`).exits(0)
		events := make([]byte, 4096)
		if _, err := unix.Read(watch, events); err != nil || bytes.Contains(events, []byte("earlier")) || bytes.Contains(events, []byte("\x00.keystead")) {
			t.Errorf("%q removed the earlier file, or used a hidden one (%v): %q", command, err, bytes.ReplaceAll(events, []byte{0}, nil))
		}
	}
}
