package cli_test

import (
	"strings"
	"testing"
)

func TestGitKeepsTheOwnersNewTokenAfterAPurgeOfItsHistory(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), withVault+`set -e
		helper() { printf 'protocol=https\nhost=one.example\n%s\n' "$2" | keystead git-credential $1; }
		helper store password=old
		echo old | keystead add work --url https://one.example
		echo new | keystead set work
		[ "$(helper get)" = password=new ]
		keystead purge --history --yes work
		helper get
		echo ended`)
	term.expect("ended")
	if !strings.Contains(term.text(), "password=new") {
		t.Error("git gets its copy of the replaced token")
	}
}
