package cli_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALockWithNoDaemonEndsAWaitingExport(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	term := startTerminal(t, home, withVault+`echo sesame | keystead set bank; unset KEYSTEAD_PASSPHRASE_FILE; keystead export - --format json`)
	term.secret("Passphrase:", "x\n")
	term.expect("[y/N]")
	startTerminal(t, home, `keystead lock`).exits(0)
	term.reply("", "y")
	term.secret("Passphrase:", "x\n")
	term.expect("sesame")
	term.exits(0)
}

func TestAWaitingRecoveryAsksForThePaperKeyAgainAfterALock(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	term := startTerminal(t, home, withVault+`unset KEYSTEAD_PASSPHRASE_FILE; echo ready; keystead recover --yes --name again`)
	term.expect("ready")
	paper, _ := os.ReadFile(filepath.Join(home, "paper"))
	term.secret("Paper key", string(paper))
	term.expect("Choose a")
	startTerminal(t, home, `keystead lock`).exits(0)
	term.secret("passphrase", "a stranger's long choice\n")
	term.secret("Once more", "a stranger's long choice\n")
	term.secret("Once more: \r\nPaper key", string(paper))
	term.exits(0)
}
