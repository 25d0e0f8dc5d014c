//go:build linux

package cli_test

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
)

func TestResolveRefusesIfAPasswordArrivesWhileItAsks(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	home := homeWithServers(t)
	const prelude = `set -e; export KEYSTEAD_PASSPHRASE_FILE=p
		laptop() { keystead --dir laptop "$@"; }; phone() { keystead --dir phone "$@"; }
		carry() { phone bundle write - --all >bundle; laptop bundle read bundle; }
		`
	startTerminal(t, home, prelude+`echo horse >p; until test -e servers/servers.json; do sleep 0.02; done
		laptop init --name laptop --servers servers/servers.json; laptop invite --yes >code &
		until test -s code; do sleep 0.02; done; phone join --name phone --servers servers/servers.json <code; wait
		echo one | laptop set bank; echo two | phone set bank; carry`).exits(0)

	asking := startTerminal(t, home, prelude+`laptop resolve bank || echo "bank=$(laptop get bank)."`)
	asking.expect("Keep which password")
	startTerminal(t, home, prelude+`echo three | phone set bank; carry`).exits(0)
	if _, err := asking.pty.WriteString("1\n"); err != nil {
		t.Fatal(err)
	}
	asking.expect("has changed since it was shown")
	asking.expect("bank=three.")
	asking.exits(0)
}
