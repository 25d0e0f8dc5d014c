package keystead

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/labhook"
)

// HoldsEdits reports whether the store has an edit or a seal that no checkpoint has erased.
func (v *Vault) HoldsEdits() (holds bool) {
	_ = v.view(func(c *core.Core) error {
		holds = slices.ContainsFunc(c.Contents().Revisions, func(s labhook.Stored) bool { return s.Kind == "edit" || s.Kind == "seal" })
		return nil
	})
	return holds
}

// ConfirmEveryRemoval says yes to all that holds up erasing.
func (v *Vault) ConfirmEveryRemoval() error {
	return v.do(func(c *core.Core) (err error) {
		for _, removal := range c.Unconfirmed() {
			err = errors.Join(err, c.ConfirmRemoval(removal.Act.Hash))
		}
		return err
	})
}
