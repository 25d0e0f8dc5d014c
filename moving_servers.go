package keystead

import (
	"fmt"

	"keystead.example/keystead/internal/sync/core"
)

// An offer of the owner's own servers is an act of the vault that is left, and may name its only servers.

// repeatOffer has this device offer its servers to the next vault too.
func (v *Vault) repeatOffer(next *Vault) error {
	var offer []byte
	if err := v.driver.View(func(c *core.Core) error { offer = c.Replica.OwnersOffer(); return nil }); err != nil || offer == nil {
		return err
	}
	return next.SetOwnServers(offer)
}

// offersLeftBehind names the devices whose servers the next vault will lack. It needs the lock.
func offersLeftBehind(c *core.Core) (warnings []string) {
	for _, own := range c.Replica.Places.OwnServers() {
		if own.Act.Author != c.Replica.ID() || c.Replica.OwnersOffer() == nil {
			warnings = append(warnings, fmt.Sprintf("the new vault will lack the servers that %q offers; if it needs them, run `keystead servers own FILE` here afterwards",
				c.Replica.Roster().Get(own.Act.Author).Name))
		}
	}
	return warnings
}
