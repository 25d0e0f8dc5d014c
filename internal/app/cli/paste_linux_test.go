package cli_test

import (
	"strings"
	"testing"
)

func TestAPasteAtAHiddenPromptIsNotLeftForTheShell(t *testing.T) {
	t.Parallel()
	for command, prompt := range map[string]string{"set ssh -f key": "New key", "add bank -u ann --url bank.example --totp": "Key for one-time"} {
		term := startTerminal(t, t.TempDir(), "echo horse >p; export KEYSTEAD_PASSPHRASE_FILE=p; keystead init --name a >paper; keystead "+command+
			`; echo "ended $?"; read -r next; echo "the shell read <$next>"`)
		term.secret(prompt, "one!\ntwo\nthree\nunended")
		term.expect("ended 1")
		if _, err := term.pty.WriteString("ls\n"); err != nil {
			t.Fatal(err)
		}
		if term.expect("the shell read <"); !strings.Contains(term.text(), "<ls>") {
			t.Errorf("after %q:\n%s", command, term.text())
		}
	}
}

func TestHalfOfAPastedKeyIsNotSaved(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), "echo horse >p; export KEYSTEAD_PASSPHRASE_FILE=p; keystead init --name a >paper; "+
		`keystead add bank -u ann --url bank.example --totp --generate; keystead get bank; echo "get gave $? at last"`)
	term.secret("Key for one-time", "JBSW Y3DP EHPK 3PXP\nGEZD GNBV GY3T QOJQ")
	if term.expect("at last"); !strings.Contains(term.text(), "only one line") || !strings.Contains(term.text(), "get gave 6") {
		t.Error(term.text())
	}
}
