package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/lab/rig"
)

func TestRestartFromAnotherFolderKeepsARelativePath(t *testing.T) {
	t.Parallel()
	restartIn := func(folder string) error {
		h := newHousehold(t)
		h.ok(h.laptop.Close())
		h.ok(os.WriteFile(filepath.Join(h.home, "deny"), []byte("192.0.2.1\n"), 0o600))
		startTerminal(t, h.home, `set -e; export KEYSTEAD_DIR=$PWD/laptop XDG_STATE_HOME=$PWD KEYSTEAD_NETWORK=servers-only
			keystead daemon --serve `+rig.OwnAddress().String()+` --serve-flag=--deny-file=deny 2>log &
			until grep -q msg=ready log; do kill -0 $!; sleep 0.05; done
			mkdir elsewhere; (cd `+folder+`; keystead daemon restart || true) >said 2>&1
			# The old daemon may be on its way out, and no longer catch the signal.
			kill $! 2>/dev/null || true; wait $! || [ $? = 143 ]`).exits(0)
		said, err := os.ReadFile(filepath.Join(h.home, "said"))
		h.ok(err)
		started := regexp.MustCompile(`as process (\d+)`).FindSubmatch(said)
		if started == nil {
			return errors.New("the old daemon has ended, and none has started: " + string(said))
		}
		pid, err := strconv.Atoi(string(started[1]))
		h.ok(err)
		h.ok(daemon.Stop(t.Context(), filepath.Join(h.home, "laptop"), pid))
		return nil
	}
	if err := restartIn("."); err != nil {
		t.Fatalf("from the same folder: %v", err)
	}
	knownbug.Shows(t, "restart-from-another-folder-leaves-no-daemon", restartIn("elsewhere"))
}
