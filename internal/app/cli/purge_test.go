//go:build linux

package cli_test

import "testing"

// An absent list of paths or devices reaches the vault as an empty one, and must still mean all of them.
func TestUndoWithThePaperKeyNeedsNoPathOrDevice(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), `set -e; echo horse >p; export KEYSTEAD_PASSPHRASE_FILE=p KEYSTEAD_DIR=laptop
		keystead init --name laptop --no-discovery >paper
		echo first | keystead set bank; keystead purge bank --yes
		keystead undo --paper --yes <paper; echo "bank=$(keystead get bank)."
		echo mine | keystead set mail; sleep 1; theft=$(date -u +%Y-%m-%dT%H:%M:%SZ)
		echo theirs | keystead set mail; keystead purge mail --yes
		keystead undo --paper --yes --since "$theft" mail <paper; echo "mail=$(keystead get mail)."`)
	term.expect("bank=first.")
	term.expect("mail=mine.")
	term.exits(0)
}
