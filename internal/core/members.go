package core

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
)

// ErrNameTaken refuses a device whose name a paired one has.
var ErrNameTaken = errors.New("a paired device has that name already")

// CanAdmit says why a device with this name could not be admitted now.
func (c *Core) CanAdmit(name string) error {
	if err := c.writable(); err != nil {
		return err
	}
	if len(c.peers)+1 >= format.MaxPaired {
		return fmt.Errorf("a vault has at most %d paired devices", format.MaxPaired)
	}
	if slices.ContainsFunc(c.roster.Members, func(m *membership.Member) bool { return m.Paired() && m.Name == name }) {
		return fmt.Errorf("%q: %w", name, ErrNameTaken)
	}
	return nil
}

// Admit adds a device and grants it the content keys.
func (c *Core) Admit(device *format.Identity, consent *format.Consent) error {
	if err := c.CanAdmit(device.Name); err != nil {
		return err
	}
	if c.roster.Get(device.ID()) != nil {
		return errors.New("that device has been a member before")
	}
	if err := c.admit(c.asSelf(), device, consent); err != nil {
		return err
	}
	return c.shareKeys(false)
}

func (c *Core) admit(w writer, device *format.Identity, consent *format.Consent) error {
	op := &format.Op{Device: device, Consent: consent}
	if err := errors.Join(device.Validate(), c.welcomes(c.roster, op)); err != nil {
		return err
	}
	_, err := c.write(w, format.Header{Kind: format.Admit, Op: op}, nil)
	return err
}

// Approve lifts a device's suspension.
func (c *Core) Approve(id format.DeviceID) error {
	if err := c.writable(); err != nil {
		return err
	}
	if m := c.roster.Get(id); m == nil || m.Standing() != membership.Suspended {
		return errors.New("that device is not suspended")
	}
	if _, err := c.write(c.asSelf(), format.Header{Kind: format.Approve, Op: &format.Op{Target: &id}}, nil); err != nil {
		return err
	}
	return c.shareKeys(false)
}

// Remove removes another device for good, and moves the vault to new keys and addresses.
func (c *Core) Remove(id format.DeviceID) error {
	if err := c.writable(); err != nil {
		return err
	}
	switch m := c.roster.Get(id); {
	case m == nil || m.Paper:
		return fmt.Errorf("device: %w", ErrNotFound)
	case id == c.id:
		return errors.New("a device cannot remove itself: do it from another one")
	case m.Standing() == removed:
		return errors.New("that device has been removed already")
	}
	if err := c.remove(c.asSelf(), id); err != nil {
		return err
	}
	m := c.roster.Get(id)
	c.broadcast(func() []byte { return c.dismissal(m.LinkDH, m) })
	return c.shareKeys(true)
}

func (c *Core) remove(w writer, ids ...format.DeviceID) error {
	op := &format.Op{Generation: 1}
	if last := c.roster.Latest(format.Remove, (*format.Revision).Whole); last != nil {
		op.Generation = min(last.Op.Generation+1, format.MaxCount)
	}
	for _, id := range ids {
		op.Cuts = append(op.Cuts, format.Cut{Device: id, Tips: c.graph.Tips(id), Acts: c.actsBy(id, func(*act) bool { return true })})
	}
	secret := crypt.NewSecret(c.cfg.Rand)
	_, err := c.write(w, format.Header{Kind: format.Remove, Op: op}, secret[:])
	return err
}

func (c *Core) actsBy(id format.DeviceID, pass func(*act) bool) (hashes []format.Hash) {
	for _, a := range c.roster.Acts {
		if a.Author == id && pass(c.acts[a.Hash]) {
			hashes = append(hashes, a.Hash)
		}
	}
	return hashes
}

// signKeeps vouches for edits of unpaired devices that this one took in good faith:
// those that it had stored before the removal, and those erased into a checkpoint.
func (c *Core) signKeeps() {
	if !c.me().Paired() || c.state.Joining != nil {
		return
	}
	op := new(format.Op)
	for _, m := range c.roster.Members {
		if m.Paired() {
			continue
		}
		inTime := func(pos uint64, stored int64) bool {
			return m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return pos > c.acts[a.Hash].pos || stored > a.Time })
		}
		cut := format.Cut{Device: m.ID}
		for _, n := range c.graph.Outside(m.ID, m.Kept, history.Likely) {
			if n.Kind == format.Edit && inTime(n.Pos, n.Stored) {
				covered := c.graph.Cover(m.ID, []format.Ref{n.Ref}, history.Proved)
				cut.Tips = append(slices.DeleteFunc(cut.Tips, func(t format.Ref) bool { return covered.Has(c.graph.Get(t.Hash)) }), n.Ref)
			}
		}
		for _, k := range c.bases() {
			if t := appliedIn(k, m.ID); t.Seq > max(history.TopOf(m.Kept, m.ID), history.TopOf(cut.Tips, m.ID)) {
				cut.Tips = append(cut.Tips, t)
			}
		}
		if cut.Tips != nil {
			cut.Acts = c.actsBy(m.ID, func(a *act) bool { return a.Kind == format.Keep && inTime(a.pos, a.stored) })
			op.Cuts = append(op.Cuts, cut)
		}
	}
	if op.Cuts != nil {
		_, err := c.write(c.asSelf(), format.Header{Kind: format.Keep, Op: op}, nil)
		c.fail(err)
	}
}

// Renew replaces this device's keys, after a restore or a clone. Unless keepOld, the
// old identity is removed.
func (c *Core) Renew(d *crypt.Device, wrapped crypt.Wrapped, keepOld bool) error {
	if err := c.writable(); err != nil {
		return err
	}
	if c.state.Restored != 0 && len(c.peers) > 0 {
		// Its cut would leave out what the device has forgotten, and suspend those it paired since.
		return errors.New("this device has not been refilled since it was restored: sync with another device first")
	}
	if keepOld || d.Identity.Name != c.me().Name {
		if err := c.CanAdmit(d.Identity.Name); err != nil {
			return err
		}
	}
	old := c.id
	if err := c.succeed(c.asSelf(), d, wrapped); err != nil {
		return err
	}
	if !keepOld {
		if err := c.remove(c.asSelf(), old); err != nil {
			return err
		}
	}
	return c.shareKeys(true)
}

// succeed has w admit d, which this core then becomes. The content keys carry over.
func (c *Core) succeed(w writer, d *crypt.Device, wrapped crypt.Wrapped) error {
	if err := c.admit(w, d.Identity, d.Consent(c.self.Vault.Hint(), format.Hash{})); err != nil {
		return err
	}
	for _, f := range c.findings {
		if f.Kind == Restored || f.Kind == Unpaired || f.Kind == Contested && w.id != c.id {
			f.Resolved = true
			c.saveFinding(f)
		}
	}
	keys := c.keys
	c.adoptIdentity(d, wrapped)
	c.keys, c.out.Scrub = keys, true
	return nil
}

// ErrPaperKey refuses a paper key of another vault.
var ErrPaperKey = errors.New("that is not this vault's paper key")

// Recover has the paper key admit d, which this core becomes, and remove the device
// that it was. Unless keepOthers, it removes all other devices too.
func (c *Core) Recover(paper, d *crypt.Device, wrapped crypt.Wrapped, keepOthers bool) error {
	c.tick()
	w := writer{paper.Identity.ID(), paper.Link, paper.Author}
	if w.id != c.roster.Paper.ID {
		return ErrPaperKey
	}
	if c.state.Joining != nil {
		return ErrJoining
	}
	var gone []format.DeviceID
	for _, m := range c.roster.Members {
		if !m.Paper && m.Standing() != removed && (m.ID == c.id || !keepOthers) {
			gone = append(gone, m.ID)
		} else if m.Paired() && m.Name == d.Identity.Name {
			return fmt.Errorf("%q: %w", m.Name, ErrNameTaken)
		}
	}
	c.unlocked = unlocked{keys: crypt.Keyring{}}
	c.openGrantsOf(w.id, paper.Author)
	if err := c.succeed(w, d, wrapped); err != nil {
		return err
	}
	if gone != nil {
		if err := c.remove(w, gone...); err != nil {
			return err
		}
	}
	return c.shareKeys(true)
}
