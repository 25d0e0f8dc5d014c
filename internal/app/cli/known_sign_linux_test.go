package cli_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestSigningAnEditedListWarnsOfAnotherKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	list := serverlist.List{Serial: 1, Relays: []wire.Server{{Addr: "127.0.0.1:1", Key: wire.Key{1}}, {Addr: "127.0.0.1:2", Key: wire.Key{2}}}}
	if err := os.WriteFile(filepath.Join(dir, "servers.json"), list.Marshal(), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("sh", "-ec", `
		keystead-server list keygen right.key
		keystead-server list keygen wrong.key
		keystead-server list sign servers.json --key right.key
		keystead-server list retire servers.json 127.0.0.1:2
		keystead-server list sign servers.json --key wrong.key 2>&1`)
	cmd.Dir = dir
	var wrong error
	if !strings.Contains(output(t, cmd), "signed by another key") {
		wrong = errors.New("the publisher has changed with no warning")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
