package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/lab/rig"
)

// answer types a line at a question, once that has been asked so many times.
func (term *terminal) answer(question string, times int, line string) {
	term.t.Helper()
	if !poll(func() bool { return strings.Count(term.text(), question) >= times }) {
		term.t.Fatalf("no %q on the screen:\n%s", question, term.text())
	}
	if _, err := term.pty.WriteString(line + "\n"); err != nil {
		term.t.Fatal(err)
	}
}

func TestTerminalIsAskedHowDevicesMeet(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answers    []string
		then, want string
	}{
		"locally":      {[]string{""}, "true", "devices sync on the local network"},
		"by a list":    {[]string{"no-such-file", "~/servers/servers.json"}, "keystead servers", `"127.`},
		"by this host": {[]string{"serve"}, "keystead config | grep -c :7443 | sed 's/^/saved: /'", "saved: 1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			if len(c.answers) > 1 {
				rig.Servers(t, "keystead-server", filepath.Join(home, "servers"))
			}
			term := startTerminal(t, home, "keystead init --name a && "+c.then)
			for i, answer := range c.answers {
				term.answer("Your choice:", i+1, answer)
			}
			term.secret("Choose a passphrase", "horse\n")
			term.secret("Once more", "horse\n")
			term.answer("Word ", 1, "")
			term.answer("Folder for backups", 1, "")
			term.expect(c.want)
			term.exits(0)
		})
	}
}

func TestAScriptAtATerminalIsAskedNothingByInit(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), "echo horse > passphrase; KEYSTEAD_PASSPHRASE_FILE=passphrase keystead init --name a && echo the end")
	term.expect("the end")
	term.exits(0)
}
