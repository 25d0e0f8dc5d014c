package page

import (
	"errors"
	"io"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// recoverySync is how long a folder whose passphrase was forgotten may sync before it signs.
const recoverySync = 20 * time.Second

// recovering asks to take a vault back with its paper key: from the request's file, or else from this device's own copy.
type recovering struct {
	Name, Passphrase, PaperKey string
	FromBackup, KeepOthers     bool
	// Signer is the start of the ID of the device that signed the backup. Without it, the owner is asked to vouch for the file.
	Signer string
}

var errNotConfirmed = errors.New("you did not confirm it, so nothing was changed")

// recover shows the owner where a backup came from, and then the list of members. Only his yes to each lets it go on.
func (c *call) recover(in recovering) (ops.None, error) {
	confirm := func(about string, value any) error {
		if !c.ask(about, value) {
			return errNotConfirmed
		}
		return nil
	}
	r := keystead.Recovery{
		PaperKey: in.PaperKey, Name: in.Name, KeepOthers: in.KeepOthers, Signer: in.Signer, SyncFor: recoverySync,
		CheckBackup: func(origin keystead.BackupOrigin) error { return confirm("origin", origin) },
	}
	var backup io.Reader
	if in.FromBackup {
		backup = c.file
	}
	return ops.None{}, c.client.Become(c.ctx, Becoming{in.FromBackup, in.Passphrase, c.ctx, func(o keystead.Options, admitted func() error, _ func()) (*keystead.Vault, error) {
		r.Passphrase = []byte(in.Passphrase)
		r.CheckRoll = func(roll keystead.Roll) error {
			if err := confirm("roll", roll); err != nil {
				return err
			}
			return admitted()
		}
		return keystead.Recover(c.ctx, o, r, backup)
	}})
}
