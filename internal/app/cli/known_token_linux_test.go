package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/lab/rig"
)

func TestARemovalChangesTheHomeServersToken(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.ok(h.pair(h.laptop, "phone", h.now).Close())
	h.ok(h.laptop.Close())
	address := rig.OwnAddress().String()
	serve := func() (tokens string) {
		startTerminal(t, h.home, `set -e; export KEYSTEAD_DIR=laptop XDG_STATE_HOME=$PWD
			keystead daemon --serve `+address+` 2>log &
			until grep -q msg=ready log; do kill -0 $!; sleep 0.05; done; kill $!; wait $!; rm log`).exits(0)
		text, err := os.ReadFile(filepath.Join(h.home, "laptop", "server", "tokens"))
		h.ok(err)
		return strings.TrimSpace(string(text))
	}
	known := serve()
	h.run("devices", "remove", "phone", "--yes", "--no-sync")
	var wrong error
	if strings.Contains(serve(), known) {
		wrong = errors.New("the server still admits the token that the removed device knows")
	}
	knownbug.Shows(t, "a-removed-device-keeps-the-home-servers-token", wrong)
}
