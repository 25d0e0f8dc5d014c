package cli_test

import "testing"

func TestAWaitingCommandAsksAgainAfterALock(t *testing.T) {
	const strangers = "plum orbit canvas ladder tulip\n"
	for _, c := range []struct{ command, waits, answer string }{
		{`edit bank`, "editing", ""},
		{`purge bank`, "y/N", "y"},
		{`paper-key replace --no-sync`, "Move to a new vault", "y"},
		{`passphrase change`, "New passphrase", strangers},
		{`export out.kdbx --yes`, "Choose a password", strangers},
	} {
		t.Run(c.command, func(t *testing.T) {
			t.Parallel()
			sh := unlockedVault(t)
			output(t, sh(`echo secret | keystead set bank && keystead lock &&
				echo 'echo editing; read x; sed -i s/secret/changed/ "$1"' >editor`))
			term := startTerminal(t, sh("").Dir, `VISUAL="sh editor" exec keystead `+c.command)
			term.secret("Passphrase: ", "horse\n")
			term.expect(c.waits)
			output(t, sh("keystead lock"))

			term.mu.Lock()
			term.screen.Reset()
			term.mu.Unlock()
			if c.answer == strangers {
				term.secret("", strangers)
				term.secret(": ", strangers)
			} else {
				term.reply("", c.answer)
			}
			term.secret("Passphrase: ", "\x03")
		})
	}
}

func TestAPipedPassphraseOutlastsALock(t *testing.T) {
	t.Parallel()
	got := output(t, unlockedVault(t)(`echo secret | keystead set bank && keystead lock &&
		echo 'keystead lock; sed -i s/secret/changed/ "$1"' >editor &&
		echo horse | VISUAL="sh editor" KEYSTEAD_PASSPHRASE_FILE=/dev/fd/3 keystead edit bank 3<&0 </dev/null && keystead get bank`))
	if got != "changed" {
		t.Errorf("the password is %q", got)
	}
}
