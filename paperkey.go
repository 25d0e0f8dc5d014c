package keystead

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/words"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/compaction/past"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/members/removal"
	"keystead.example/keystead/internal/vault/records/moving"
)

// Roll is the list of members that the paper key is about to sign. Show it to the owner first: only he knows which
// devices are in his hands.
type Roll struct {
	// Self is the device that signs, which is always a member.
	Self DeviceName `json:"self"`
	// Members are the others that will be paired. Returning are those of them that are out now.
	Members   []DeviceName `json:"members"`
	Returning []DeviceName `json:"returning"`
	// Removed will be removed for good.
	Removed []DeviceName `json:"removed"`
	// Out stay out unless he names them: the suspended devices, and those whose remover will not be paired.
	Out []DeviceName `json:"out"`
}

func describeRoll(c *core.Core, self *format.Identity, plan removal.RollPlan) Roll {
	named := func(members []*membership.Member) []DeviceName {
		return append([]DeviceName{}, mapped(members, func(m *membership.Member) DeviceName { return DeviceName{m.ID.String(), m.Name} })...)
	}
	among := func(members []*membership.Member, id format.DeviceID) bool {
		return slices.ContainsFunc(members, func(m *membership.Member) bool { return m.ID == id })
	}
	roster := c.Replica.Roster()
	own := map[format.DeviceID]bool{}
	for _, m := range append(slices.Clip(plan.Stay), c.Replica.Self()) {
		for id := range roster.Folder(m) {
			own[id] = true
		}
	}
	out := slices.DeleteFunc(c.Replica.Strangers.Listed(), func(m *membership.Member) bool {
		// What the paper key has removed, it has decided on, unless it then said two things.
		decided := func(a *format.Revision) bool {
			return own[a.Author] || a.Author == roster.Paper.ID && !roster.RollsDisagree()
		}
		return m.Paired() || own[m.ID] || among(plan.Leave, m.ID) || hasNewKeys(roster, m) || slices.ContainsFunc(m.Removals, decided) || m.LeftOut() && !roster.RollsDisagree()
	})
	returning := slices.DeleteFunc(slices.Clone(plan.Stay), (*membership.Member).Paired)
	return Roll{
		Self:    DeviceName{self.ID().String(), self.Name},
		Members: named(plan.Stay), Returning: named(returning), Removed: named(plan.Leave), Out: named(out),
	}
}

// hasNewKeys reports whether a renewal or a recovery on its folder has ended a device's keys.
func hasNewKeys(roster *membership.Roster, m *membership.Member) bool {
	for i, a := range m.Removals {
		if a.Kind == format.Remove && roster.Replaces(a, m.CutOf(i)) {
			return true
		}
	}
	// A roll may have come without the removal that goes with it.
	return slices.ContainsFunc(roster.Rolls(), func(a *format.Revision) bool { return slices.Contains(a.Op.Roll.Was, m.ID) })
}

// findAny is findDevice for devices of any standing. A name never stands for keys that have been replaced: to keep those
// would let in a stolen copy of them, and to remove them would leave the device itself in.
func findAny(c *core.Core, nameOrID string) (format.DeviceID, error) {
	id, err := findDeviceAmong(c, nameOrID, func(m *membership.Member) bool { return !hasNewKeys(c.Replica.Roster(), m) })
	if !errors.Is(err, ErrNotFound) {
		return id, err
	}
	if !slices.ContainsFunc(c.Replica.Strangers.Listed(), func(m *membership.Member) bool { return !m.Paper && names.Same(m.Name, nameOrID) }) {
		return id, err
	}
	return id, fmt.Errorf("%q has new keys, under another name: give that name, which `keystead devices` shows, or the ID of the old keys", nameOrID)
}

func findAll(c *core.Core, namesOrIDs []string) (ids []format.DeviceID, err error) {
	for _, name := range namesOrIDs {
		id, err := findAny(c, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// planOverruling returns what OverruleDevice would sign.
func planOverruling(c *core.Core, id format.DeviceID, keep []string) (*Roll, error) {
	ids, err := findAll(c, keep)
	if err != nil {
		return nil, err
	}
	plan, err := c.Replica.Removals.PlanOverruling(id, ids...)
	if err != nil {
		return nil, err
	}
	return new(describeRoll(c, c.Replica.Self().Identity, plan)), nil
}

// OverruleDevice has the paper key remove a device, which may be removed already, and sign the list of members. That is
// this device and those in keep, by name or ID, and all others are removed. With no keep, it is this device and those that are
// paired here. No device that is off the list can then undo that. PlanRemoval shows the list first.
// It returns the names of the devices that are paired again, and works on such a device too.
func (v *Vault) OverruleDevice(nameOrID, paperKey string, keep ...string) (back []string, err error) {
	paper, err := paperDevice(paperKey)
	if err != nil {
		return nil, err
	}
	err = v.do(func(c *core.Core) error {
		ids, err := findAll(c, append([]string{nameOrID}, keep...))
		if err != nil {
			return err
		}
		members, err := c.Replica.Overrule(paper, ids[0], ids[1:]...)
		back = mapped(members, func(m *membership.Member) string { return m.Name })
		return err
	})
	if errors.Is(err, past.ErrPaperKey) {
		err = kindError{err, ErrPassphrase}
	}
	return back, err
}

// CheckPaperKey fails with ErrPassphrase unless these words are the vault's paper key. It changes nothing, and works while locked.
func (v *Vault) CheckPaperKey(paperKey string) error {
	paper, err := paperDevice(paperKey)
	if err != nil {
		return err
	}
	return v.view(func(c *core.Core) error {
		if paper.Identity.ID() != c.Replica.Roster().Paper.ID {
			return kindError{past.ErrPaperKey, ErrPassphrase}
		}
		return nil
	})
}

func paperDevice(paperKey string) (*crypt.Device, error) {
	secret, err := words.Decode(paperKey, len(crypt.Secret{}))
	if err != nil {
		return nil, kindError{fmt.Errorf("paper key: %w", err), ErrPassphrase}
	}
	return crypt.PaperDevice(crypt.Secret(secret)), nil
}

// Recovery says how to take a vault back with its paper key.
type Recovery struct {
	PaperKey   string
	Name       string
	Passphrase []byte
	// KeepOthers leaves the devices paired that this copy shows so, as after a forgotten passphrase. By default all
	// are removed. One that was paired without this copy's knowledge is Suspended until it is approved.
	KeepOthers bool
	// Keep, unless empty, names the other devices that stay or come back, and all the rest are removed.
	Keep []string
	// CheckRoll, if set, is told the list of members before it is signed. An error ends the recovery. It must not use the vault.
	CheckRoll func(Roll) error
	// SyncFor, unless zero, is how long a folder may sync before it signs. A disk that was put back then fetches its own later
	// edits and pairings, which would otherwise be held and suspended. It applies only with KeepOthers and no Keep, since a
	// round would let in whatever a device that is about to be removed has left waiting. It is off by default, because Recover
	// otherwise uses no network. Set it unless a copy of this folder may be in other hands. See journal/exact-cuts.md.
	SyncFor time.Duration
	// Synced, if set, is told what that round has brought, before CheckRoll. It must not use the vault.
	Synced func(RecoverySync)
	// TrustClock does nothing.
	//
	// Deprecated: a recovery reads no clock.
	TrustClock bool
	// Signer, if set, is the ID of the device that must have signed the backup, as for BackupOrigin.CheckSigner.
	// Set it if the owner has noted that ID: a thief can imitate all else that a backup says of its origin.
	Signer string
	// CheckBackup, if set, is told where a backup came from before anything is made of it. An error ends the recovery.
	CheckBackup func(BackupOrigin) error
}

// by returns the function that recovers a copy. It may be tried on one that is then dropped, and asks only once.
func (r Recovery) by(paper, d *crypt.Device, wrapped crypt.Wrapped) func(*core.Core) error {
	check, keepOthers := r.CheckRoll, r.KeepOthers || len(r.Keep) > 0
	return func(c *core.Core) error {
		if paper.Identity.ID() != c.Replica.Roster().Paper.ID {
			return past.ErrPaperKey
		}
		keep, err := findAll(c, r.Keep)
		if err != nil {
			return err
		}
		plan, err := c.Replica.Removals.PlanRecovery(d.Identity.Name, keepOthers, keep...)
		if err == nil && check != nil {
			err, check = check(describeRoll(c, d.Identity, plan)), nil
		}
		if err != nil {
			return err
		}
		return c.Replica.Recover(paper, d, wrapped, keepOthers, keep...)
	}
}

// Recover takes a vault back with its paper key, as a new device, unlocked and offline.
// With no backup it uses the copy in o.Dir and needs no passphrase of that copy. With
// one, o.Dir must hold no vault. A wrong paper key is an ErrPassphrase.
func Recover(ctx context.Context, o Options, r Recovery, backup io.Reader) (*Vault, error) {
	return start(ctx, o, backup != nil, func(v *Vault) error {
		if backup != nil && v.folder.HasVault() {
			return errVaultExists
		}
		if r.Signer != "" && backup == nil {
			return fmt.Errorf("a signer without a backup: %w", ErrInvalid)
		}
		paper, err := paperDevice(r.PaperKey)
		if err != nil {
			return err
		}
		d, wrapped, err := v.newDevice(r.Name, r.Passphrase)
		if err != nil {
			return err
		}
		recovery := r.by(paper, d, wrapped)
		if backup == nil {
			v.guard.Optional = true // The paper key must work after the keystore is lost.
			v.mu.Lock()
			syncs := false
			if err = v.load(); err == nil {
				syncs = r.syncsFirst(v, paper)
				err = v.takeBackEarlier(recovery)
			}
			v.mu.Unlock()
			if err == nil && syncs {
				err = r.sync(ctx, v)
			}
			if err == nil {
				err = v.do(recovery)
			}
			if errors.Is(err, past.ErrPaperKey) {
				return kindError{err, ErrPassphrase}
			}
			return err
		}
		return v.install(func(disk *store.Store) (*core.Core, error) {
			c, err := r.openBackup(backup, paper, v.config(disk), disk)
			if err != nil {
				return nil, err
			}
			return c, recovery(c)
		}, nil)
	})
}

// openBackup fills an empty store from a backup, and checks where that came from.
func (r Recovery) openBackup(backup io.Reader, paper *crypt.Device, config core.Config, disk *store.Store) (*core.Core, error) {
	if err := readBackup(backup, paper.Author, disk.Commit); err != nil {
		return nil, err
	}
	c, err := core.OpenBackup(config)
	if err != nil {
		return nil, err
	}
	origin, err := originOf(c)
	if err == nil && r.Signer != "" {
		err = origin.CheckSigner(r.Signer)
	}
	if err == nil && r.CheckBackup != nil {
		err = r.CheckBackup(origin)
	}
	return c, err
}

// BackupContents is what a recovery from a backup would give.
type BackupContents struct {
	Origin BackupOrigin `json:"origin"`
	// Vault is as in Status.
	Vault   string `json:"vault"`
	Records int    `json:"records"`
	// Warnings say what the device that wrote it lacked. They hold no secret.
	Warnings []string `json:"warnings"`
}

// VerifyBackup goes through a whole recovery from a backup, and keeps nothing of it. It needs no vault, but room for
// the backup in the system's temporary folder. A wrong paper key is an ErrPassphrase.
func VerifyBackup(ctx context.Context, paperKey string, backup io.Reader) (found BackupContents, err error) {
	paper, err := paperDevice(paperKey)
	if err != nil {
		return found, err
	}
	dir, err := os.MkdirTemp("", "keystead-verify-")
	if err != nil {
		return found, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	v, err := newVault(ctx, Options{Dir: dir, StateDir: dir}, true)
	if err != nil {
		return found, err
	}
	defer func() { _ = v.shutDown(false) }() // Nothing in it is to be kept.
	if v.store, err = v.folder.Stage(); err != nil {
		return found, err
	}
	r := Recovery{CheckBackup: func(o BackupOrigin) error { found.Origin = o; return nil }}
	if v.core, err = r.openBackup(backup, paper, v.config(v.store), v.store); err != nil {
		return found, err
	}
	// This core is never flushed, so no key and nothing that the paper key signs reaches the disk.
	if err := r.by(paper, crypt.NewDevice(rand.Reader, "trial"), crypt.Wrapped{})(v.core); err != nil {
		return found, err
	}
	err = v.asFormer(func(_ *core.Core, from moving.Former) error {
		found.Vault, found.Warnings = from.Vault.String(), v.lacking(from)
		found.Records, _, _ = from.Counts()
		return nil
	})
	return found, err
}
