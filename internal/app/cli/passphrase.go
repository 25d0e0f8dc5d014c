package cli

import (
	"os"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// A command may wait for a person for any time. If the daemon is locked meanwhile, the next to type need not be the owner.

// currentPassphrase returns this device's passphrase. It asks again after that has proved wrong, and after a lock.
func (a *app) currentPassphrase() (_ []byte, err error) {
	typed := os.Getenv(console.EnvPassphraseFile) == ""
	if a.passphrase == nil || typed && a.lockedSince(a.passphraseGiven) {
		a.passphrase, err = a.console.FindPassphrase(a.console.ReadHidden, "Passphrase")
		if typed && err == nil {
			a.passphraseGiven = a.now()
		}
	}
	if err != nil && !typed {
		err = exit.Failure{Err: err, Code: exit.Passphrase}
	}
	return a.passphrase, err
}

// mayStillUse fails unless what was read from the vault at some time could be read now.
func (a *app) mayStillUse(read daemon.Moment) error {
	if !a.lockedSince(read) {
		return nil
	}
	if _, err := ask(a, ops.EditCount); err != nil {
		return err
	}
	return a.finish()
}

func (a *app) now() daemon.Moment {
	cfg, err := a.config()
	if err != nil {
		return daemon.Moment{}
	}
	return daemon.Now(a.ctx, cfg)
}

func (a *app) lockedSince(m daemon.Moment) bool {
	cfg, err := a.config()
	return err != nil || m.LockedSince(a.ctx, cfg)
}
