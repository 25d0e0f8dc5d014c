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
	if err := errors.Join(device.Validate(), c.welcomes(c.roster, w.id, op)); err != nil {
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
	if err := c.remove(c.asSelf(), nil, id); err != nil {
		return err
	}
	if err := c.shareKeys(true); err != nil {
		return err
	}
	m := c.roster.Get(id)
	c.broadcast(c.carriers(), c.dismissal(m.LinkDH, m.Removals))
	return nil
}

// remove signs the removal of some devices.
func (c *Core) remove(w writer, takeover []format.Hash, ids ...format.DeviceID) error {
	op := &format.Op{After: hashesOf(c.roster.Heads(format.Remove, (*format.Revision).Whole)), Takeover: takeover}
	for _, id := range ids {
		judged := c.actsBy(id, maxCutActs, func(a *act) bool { return a.Kind.IsMembership() || a.Kind == format.Servers })
		keeps := c.actsBy(id, maxCutKeeps, func(a *act) bool { return a.Kind == format.Keep })
		op.Cuts = append(op.Cuts, format.Cut{Device: id, Tips: c.graph.Tips(id), Acts: append(judged, keeps...)})
	}
	secret := crypt.NewSecret(c.cfg.Rand)
	_, err := c.write(w, format.Header{Kind: format.Remove, Op: op}, secret[:])
	return err
}

// However many acts a thief signs, its removal must fit in a revision.
const (
	maxCutKeeps = 64
	maxCutActs  = format.MaxCutActs - maxCutKeeps
)

func hashesOf(acts []*format.Revision) (hashes []format.Hash) {
	for _, a := range acts[:min(len(acts), format.MaxMembers)] {
		hashes = append(hashes, a.Hash)
	}
	return hashes
}

// actsBy lists at most limit of a device's acts: those that a paired device depends
// on, and then the oldest.
func (c *Core) actsBy(id format.DeviceID, limit int, pass func(*act) bool) []format.Hash {
	var needed, others []*act
	vouchers := map[*format.Revision]bool{}
	for _, m := range c.roster.Members {
		vouchers[m.Voucher] = vouchers[m.Voucher] || m.Paired()
	}
	for _, r := range c.roster.Acts {
		switch a := c.acts[r.Hash]; {
		case a.Author != id || !pass(a):
		case vouchers[r]:
			needed = append(needed, a)
		default:
			others = append(others, a)
		}
	}
	acts := append(inSendingOrder(needed), inSendingOrder(others)...)
	return hashesOf(revisionsOf(acts[:min(len(acts), limit)]))
}

// lastRoster returns the roster by which this device judges edits: the current one, or
// if it is no longer paired, the one from before. It hears of no keeps after that, and
// its removal must not take away what it was showing.
func (c *Core) lastRoster() *membership.Roster {
	if c.me().Paired() {
		return c.roster
	}
	before := func(pos uint64) *membership.Roster {
		return membership.Build(slices.DeleteFunc(slices.Clone(c.roster.Acts), func(a *format.Revision) bool { return c.acts[a.Hash].pos >= pos }))
	}
	var against []*act
	for _, a := range c.roster.Against(c.me()) {
		against = append(against, c.acts[a.Hash])
	}
	// Older removals of its sponsors may have left it paired.
	for _, a := range inSendingOrder(against) {
		if m := before(a.pos + 1).Get(c.id); m != nil && !m.Paired() {
			return before(a.pos)
		}
	}
	return c.roster
}

// signKeeps vouches for edits of unpaired devices that this one took in good faith:
// those that it had stored before the removal, those erased into a checkpoint, and
// those in shown.
func (c *Core) signKeeps(shown map[*history.Node]bool) {
	if !c.me().Paired() || c.state.Joining != nil {
		return
	}
	var cuts []format.Cut
	for _, m := range c.roster.Members {
		if m.Paired() {
			continue
		}
		inTime := func(pos uint64, stored int64) bool {
			return m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return pos > c.acts[a.Hash].pos || stored > a.Time })
		}
		cut := format.Cut{Device: m.ID}
		for _, n := range c.graph.Outside(m.ID, m.Kept, history.Proved) {
			if n.Kind == format.Edit && (shown[n] || inTime(n.Pos, n.Stored)) {
				covered := c.graph.Cover(m.ID, []format.Ref{n.Ref}, history.Proved)
				cut.Tips = append(slices.DeleteFunc(cut.Tips, func(t format.Ref) bool { return covered.Has(c.graph.Get(t.Hash)) }), n.Ref)
			}
		}
		for _, k := range c.bases() {
			tips := appliedIn(k, m.ID)
			// What it held only for a suspension that has since ended applied until the removal.
			if m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return k.pos > c.acts[a.Hash].pos || k.set().Has(a.Ref()) }) {
				tips = history.Of(k.Parents, m.ID)
			}
			for _, t := range tips {
				if !c.leadsTo(slices.Concat(m.Kept, cut.Tips), t) {
					cut.Tips = append(cut.Tips, t)
				}
			}
		}
		if cut.Tips != nil && len(c.roster.Against(m)) > 0 {
			cut.Acts = c.actsBy(m.ID, maxCutKeeps, func(a *act) bool { return a.Kind == format.Keep && inTime(a.pos, a.stored) })
			cuts = append(cuts, cut)
		}
	}
	for some := range slices.Chunk(cuts, format.MaxCuts) {
		op := &format.Op{Cuts: some}
		for _, cut := range some {
			op.After = append(op.After, c.roster.Against(c.roster.Get(cut.Device))[0].Hash)
		}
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
	if c.state.Restored != 0 && len(c.peers) > 0 && !keepOld {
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
		if err := c.remove(c.asSelf(), nil, old); err != nil {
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
// that it was, if it was one. Unless keepOthers, it removes all other devices too.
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
		switch {
		case m.ID == c.id && (!c.backup || !keepOthers):
			gone = append(gone, m.ID)
		case !m.Paper && m.Standing() != removed && !keepOthers:
			gone = append(gone, m.ID)
		case m.Paired() && m.Name == d.Identity.Name:
			return fmt.Errorf("%q: %w", m.Name, ErrNameTaken)
		}
	}
	err := c.takeOver(w, d, wrapped, gone, keepOthers)
	c.fail(err) // Half a recovery must not be written.
	return err
}

func (c *Core) takeOver(w writer, d *crypt.Device, wrapped crypt.Wrapped, gone []format.DeviceID, keepOthers bool) error {
	// What this copy shows is what the owner is taking back, whatever a thief has cut.
	shown, applies := map[*history.Node]bool{}, c.applier()
	for _, n := range c.graph.Log() {
		shown[n] = applies(n)
	}
	c.unlocked = unlocked{keys: crypt.Keyring{}}
	c.openGrantsOf(w.id, w.author)
	if err := c.succeed(w, d, wrapped); err != nil {
		return err
	}
	// A device that an earlier recovery made from the same copy is not known here.
	var takeover []format.Hash
	if !keepOthers {
		takeover = c.actsBy(w.id, format.MaxMembers, func(a *act) bool { return a.Kind == format.Admit })
	}
	for some := range slices.Chunk(gone, format.MaxCuts) {
		if err := c.remove(w, takeover, some...); err != nil {
			return err
		}
	}
	c.signKeeps(shown)
	return c.shareKeys(true)
}
