package keystead

import (
	"crypto/rand"
	"errors"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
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

// AdmitInVain admits a device that dies before it has said anything.
func (v *Vault) AdmitInVain(name string) error {
	d := crypt.NewDevice(rand.Reader, name)
	return v.do(func(c *core.Core) error { return c.Admit(d.Identity, d.Consent(c.Vault().Hint(), format.Hash{1})) })
}

// FailNextWrite takes the store's file away until the vault reads itself anew.
func (v *Vault) FailNextWrite() {
	_ = v.view(func(*core.Core) error { return v.store.Close() })
}

// FailAndRecoverSoon has one write fail and the next succeed, with nothing in between,
// before any more comes from the network. It must be called under the lock. Offline it does nothing, and returns false.
func (v *Vault) FailAndRecoverSoon() bool {
	if v.manager == nil {
		return false
	}
	v.manager.Abort()
	go v.input(func() {
		_ = v.recoverFrom(errors.New("the disk failed"))
		v.core.Rewrap(v.core.Wrapped())
	})
	return true
}
