package keystead_test

import (
	"crypto/rand"
	"errors"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// This file has what the tests do to a device that its owner cannot.

func (d *device) view(f func(*core.Core) error) error {
	return d.hooks.Inside.View(func(c any) error { return f(c.(*core.Core)) })
}

func (d *device) do(f func(*core.Core) error) error {
	return d.hooks.Inside.Do(func(c any) error { return f(c.(*core.Core)) })
}

func (d *device) InviteWith(code string) (*keystead.Invitation, error) {
	invitation, err := d.hooks.Inside.InviteWith(code)
	return invitation.(*keystead.Invitation), err
}

func (d *device) FailNextWrite() { d.hooks.Inside.FailNextWrite() }

func (d *device) FailAndRecoverSoon() bool { return d.hooks.Inside.FailAndRecoverSoon() }

// AdmitInVain admits a device that dies before it has said anything.
func (d *device) AdmitInVain(name string) error {
	other := crypt.NewDevice(rand.Reader, name)
	return d.do(func(c *core.Core) error {
		return c.Replica.Admit(other.Identity, other.Consent(c.Replica.Vault().Hint(), format.Hash{1}))
	})
}

// StoredRevisions counts the revisions that have not been erased.
func (d *device) StoredRevisions() (n int) {
	_ = d.view(func(c *core.Core) error { n = len(c.Replica.Graph().Log()); return nil })
	return n
}

// PushEverything returns what a thief would push to a peer: all that it lacks, acts too.
func (d *device) PushEverything(peer string) (envelope []byte, err error) {
	err = d.do(func(c *core.Core) error {
		for _, p := range c.Replica.Peers.All() {
			if p.Name == peer {
				letter := &format.Letter{Statement: c.Replica.Statement().Raw}
				envelope = c.Replica.Envelopes.Seal(c.Replica.Enclose(letter, c.Replica.Offers.ActsFor(p), c.Replica.Offers.RevisionsFor(p)), p.LinkDH)
			}
		}
		return nil
	})
	return envelope, err
}

// PusherMayLookUp reports whether a push would ask this device's name server about its service.
func (d *device) PusherMayLookUp(target string) bool {
	return d.hooks.Inside.MayLookUp == nil || d.hooks.Inside.MayLookUp(target)
}

// HoldsEdits reports whether the store has an edit or a seal that no checkpoint has erased.
func (d *device) HoldsEdits() (holds bool) {
	_ = d.view(func(c *core.Core) error {
		holds = slices.ContainsFunc(c.Replica.Reporter.Contents().Revisions, func(s labhook.Stored) bool { return s.Kind == "edit" || s.Kind == "seal" })
		return nil
	})
	return holds
}

// ConfirmEveryRemoval says yes to all that holds up erasing.
func (d *device) ConfirmEveryRemoval() error {
	return d.do(func(c *core.Core) (err error) {
		for _, removal := range c.Replica.Eraser.Unconfirmed() {
			err = errors.Join(err, c.Replica.Eraser.ConfirmRemoval(removal.Act.Hash))
		}
		return err
	})
}
