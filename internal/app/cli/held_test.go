//go:build linux

package cli_test

import (
	"path/filepath"
	"regexp"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// homeWithServers returns a folder in which a relay and a mailbox will list themselves, in servers/servers.json.
func homeWithServers(t *testing.T) string {
	home := t.TempDir()
	rig.Servers(t, "keystead-server", filepath.Join(home, "servers"))
	return home
}

func TestSponsorIsAskedAboutHeldEdits(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	home := homeWithServers(t)
	const prelude = `set -e; export KEYSTEAD_PASSPHRASE_FILE=p
		laptop() { keystead --dir laptop "$@"; }; phone() { keystead --dir phone "$@"; }
		join() { until test -s code; do sleep 0.02; done; phone join --name phone --servers servers/servers.json <code; rm code; }
		`
	startTerminal(t, home, prelude+`echo horse >p; until test -e servers/servers.json; do sleep 0.02; done
		laptop init --name laptop --servers servers/servers.json; echo old | laptop set bank; echo kept | laptop set mail
		laptop invite --yes >code & join; wait
		laptop devices remove phone --yes; echo new | phone set bank; phone purge mail --yes`).exits(0)

	sponsor := startTerminal(t, home, prelude+`laptop invite >code; echo "bank=$(laptop get bank) mail=$(laptop get mail)."`)
	newcomer := startTerminal(t, home, prelude+"join")
	for _, step := range [][2]string{{"same check code?", "y\n"}, {`Accept these from "phone"?`, "y\n"}} {
		sponsor.expect(step[0])
		if _, err := sponsor.pty.WriteString(step[1]); err != nil {
			t.Fatal(err)
		}
	}
	sponsor.expect(`the purge of "mail" stays held`)
	sponsor.expect("bank=new mail=kept.")
	sponsor.exits(0)
	newcomer.exits(0)
	if !regexp.MustCompile(`phone +bank +password +\*+`).MatchString(sponsor.text()) {
		t.Errorf("the edits were not listed, with their secrets hidden:\n%s", sponsor.text())
	}
}
