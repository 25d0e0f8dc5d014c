package cli_test

import (
	"os/exec"
	"strings"
	"testing"
)

// vaultFrom is unlockedVault with an export imported.
func vaultFrom(t *testing.T, export string) func(script string) *exec.Cmd {
	t.Helper()
	sh := unlockedVault(t)
	cmd := sh("keystead import -")
	cmd.Stdin = strings.NewReader(export)
	output(t, cmd)
	return sh
}

func TestAnExactCSVComesBackWithItsFolders(t *testing.T) {
	t.Parallel()
	export := output(t, unlockedVault(t)("echo x | keystead set work/mail >&2 && keystead export - --format csv-exact"))
	if got := output(t, vaultFrom(t, export)("keystead ls")); got != "work/mail\n" {
		t.Errorf("the paths are %q", got)
	}
}

func TestAnImportedTokenDoesNotTakeAPurgedOnesExpiry(t *testing.T) {
	t.Parallel()
	const get = `printf 'protocol=https\nhost=one.example\n' | keystead git-credential get`
	sh := unlockedVault(t)
	output(t, sh(`printf 'protocol=https\nhost=one.example\npassword=old\npassword_expiry_utc=1000\n' | keystead git-credential store &&
		echo new | keystead set git/one.example && keystead purge --history --yes git/one.example`))
	if got := output(t, sh(get)); got != "password=new\n" {
		t.Fatalf("before the export, git gets %q", got)
	}
	if got := output(t, vaultFrom(t, output(t, sh("keystead export - --format json")))(get)); got != "password=new\n" {
		t.Errorf("after the import, git gets %q", got)
	}
}
