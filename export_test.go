package keystead

import (
	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/pairing"
)

// InviteWith answers to a code that another device has shown, as an onlooker could.
func (v *Vault) InviteWith(text string) (*Invitation, error) {
	seen, err := pairing.ParseCode(text)
	if err != nil {
		return nil, err
	}
	i, err := v.Invite()
	if err != nil {
		return nil, err
	}
	return i, v.view(func(c *core.Core) error {
		seen.Seed = i.code.Seed
		i.code, i.paths = seen, seen.Paths(c.Servers(), pairingDepth)
		v.steer()
		return nil
	})
}
