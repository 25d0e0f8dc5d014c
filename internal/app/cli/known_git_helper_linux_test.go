package cli_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestAHelperForOneAddressSeesALaterHelper(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	sh := unlockedVault(t)
	output(t, sh(`set -e
		export GIT_CONFIG_NOSYSTEM=1
		git config --global credential.https://one.example.helper '!keystead git-credential'
		git config --global --add credential.https://one.example.helper cache
		store() { printf 'protocol=https\nhost=one.example\npassword=token\n' | keystead git-credential store; }
		store
		keystead purge git/one.example --yes
		printf 'protocol=https\nhost=one.example\n' | keystead git-credential get
		store`))
	var wrong error
	if strings.Contains(output(t, sh("keystead ls")), "git/one.example") {
		wrong = errors.New("the later helper's copy has brought a purged token back")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
