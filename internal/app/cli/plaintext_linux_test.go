package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A file that is renamed has had another name, under which a kill would have left it.
func TestCommandsReplacePlainTextWithoutASecondName(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	out := filepath.Join(home, "out")
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err = errors.Join(err, os.Mkdir(out, 0o700)); err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watch) //nolint:errcheck // nothing was written to it
	if _, err := unix.InotifyAddWatch(watch, out, unix.IN_MOVED_FROM); err != nil {
		t.Fatal(err)
	}
	const prepare = "export KEYSTEAD_PASSPHRASE_FILE=p; echo horse >p; echo old >out/f; "
	startTerminal(t, home, prepare+"keystead init --name a && echo secret | keystead set bank && keystead attach bank p").exits(0)
	for _, command := range []string{"export --format json --force out/f", "attachment get --force bank p out/f"} {
		startTerminal(t, home, prepare+"keystead "+command+" </dev/null").exits(0)
		if n, _ := unix.Read(watch, make([]byte, 4096)); n > 0 {
			t.Errorf("a kill of %q could have left secrets under another name", command)
		}
	}
}
