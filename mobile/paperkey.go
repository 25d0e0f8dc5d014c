package mobile

import (
	"context"
	"fmt"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// CheckPaperKey fails with the code "passphrase" unless these words are the vault's paper key.
func (v *Vault) CheckPaperKey(paperKey string) error { return coded(v.vault.CheckPaperKey(paperKey)) }

// VerifyBackup tries a recovery from a backup, keeps nothing, and returns the library's BackupContents as JSON.
func VerifyBackup(paperKey string, backup Source) (string, error) {
	return asJSON(keystead.VerifyBackup(context.Background(), paperKey, reader{backup}))
}

// PlanMove returns, as JSON, what the owner should know before ReplacePaperKey.
func (v *Vault) PlanMove() (string, error) { return show(v, ops.PlanMove, ops.None{}) }

// ReplacePaperKey moves this device to a new vault, and closes this one. The new key is first written to show, whose error ends the move.
func (v *Vault) ReplacePaperKey(t *Task, passphrase []byte, show Sink) error {
	return move(v.vault.ReplacePaperKey, t, passphrase, show)
}

// ReplacePaperKeyAnyway is ReplacePaperKey where that would fail with the code "unconfirmed".
func (v *Vault) ReplacePaperKeyAnyway(t *Task, passphrase []byte, show Sink) error {
	return move(v.vault.ReplacePaperKeyAnyway, t, passphrase, show)
}

func move(replace func(context.Context, []byte, func(string) error) error, t *Task, passphrase []byte, show Sink) error {
	if show == nil {
		return coded(fmt.Errorf("%w sink: there is none", keystead.ErrInvalid))
	}
	return coded(replace(t.context(), passphrase, func(key string) error { return show.Write([]byte(key)) }))
}

// Moved returns the library's Move as JSON, or null.
func (v *Vault) Moved() (string, error) { return show(v, ops.Moved, ops.None{}) }

// Stay takes back the edit which says that the owner has moved.
func (v *Vault) Stay() (string, error) { return edit(v.vault.Stay()) }
