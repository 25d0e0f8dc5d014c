package cli_test

import "testing"

func TestAnEmptyServerListIsAskedAbout(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), withVault+`
		echo '{"version": 1, "serial": 1, "relays": [], "mailboxes": []}' >empty.json
		keystead servers set empty.json`)
	term.reply("Adopt empty.json?", "n")
	term.exits(1)
}
