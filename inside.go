package keystead

import (
	"errors"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
)

// inside gives the project's tests their handles on a vault. No app can reach them, since labhook is internal.
func (v *Vault) inside() labhook.Inside {
	return labhook.Inside{
		View:               func(f func(any) error) error { return v.view(func(c *core.Core) error { return f(c) }) },
		Do:                 func(f func(any) error) error { return v.do(func(c *core.Core) error { return f(c) }) },
		InviteWith:         func(code string) (any, error) { return v.inviteWith(code) },
		FailNextWrite:      func() { _ = v.view(func(*core.Core) error { return v.store.Close() }) },
		FailAndRecoverSoon: v.failAndRecoverSoon,
		MayLookUp:          v.pusher.client.MayLookUp,
		ReadBackup:         readBackup,
	}
}

func (v *Vault) inviteWith(text string) (*Invitation, error) {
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
		i.code, i.paths = seen, seen.Paths(c.Replica.Editions.Servers(), pairingDepth)
		v.steer()
		return nil
	})
}

func (v *Vault) failAndRecoverSoon() bool {
	if v.manager == nil {
		return false
	}
	v.manager.Abort()
	go v.input(func() {
		_ = v.recoverFrom(errors.New("the disk failed"))
		v.core.Replica.Rewrap(v.core.Replica.Wrapped())
	})
	return true
}
