package cli_test

import "testing"

const withVault = `echo x >pass; export KEYSTEAD_PASSPHRASE_FILE=pass; keystead init --name laptop >paper; `

func (term *terminal) reply(prompt, line string) {
	term.t.Helper()
	term.expect(prompt)
	if _, err := term.pty.WriteString(line + "\n"); err != nil {
		term.t.Fatal(err)
	}
}

func TestAPersonAddsALoginAndFindsItByANearName(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	term := startTerminal(t, home, withVault+`echo other | keystead add Home/GitHub -u bob; keystead add Work/GitHub && keystead ls && keystead get github`)
	term.reply("User name:", "ann")
	term.reply("Address of the site:", "github.com/login")
	term.secret("Password, or Enter", "sesame\n")
	term.secret("Once more", "sesame\n")
	term.expect("\nWork/GitHub  ann  github.com")
	term.expect("2  Work/GitHub  ann  github.com")
	term.reply("Which number", "2")
	term.expect("sesame")
	term.exits(0)

	const unlocked = `export KEYSTEAD_PASSPHRASE_FILE=pass; `
	term = startTerminal(t, home, unlocked+`keystead show github`)
	term.reply("Which number", "")
	term.exits(6)
	startTerminal(t, home, unlocked+`captured=$(keystead get github)`).exits(6)
}

func TestANearMissOffersPathsBeforeMentions(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), withVault+`{ echo name,url,username,password; seq -f 'a%g,,ann@gmail.example,x' 9; echo gmail.example,,ann,sesame; } >in.csv
keystead import in.csv; keystead get gmail`)
	term.expect("1  gmail.example")
	term.reply("Which number", "1")
	term.expect("sesame")
	term.exits(0)
}
