package keystead

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/device/bundle"
	"keystead.example/keystead/internal/device/push"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/sync/core"
)

// Connect keeps the device in sync in the background, until Disconnect or Close.
func (v *Vault) Connect() { v.driver.Connect() }

// Disconnect undoes Connect. Edits are still saved, and stay local-only.
func (v *Vault) Disconnect() { v.driver.Disconnect() }

// NetworkChanged tells a connected device that its network has changed, so that it
// checks every path at once instead of when it next notices.
func (v *Vault) NetworkChanged() { v.driver.NetworkChanged() }

// SetProxy changes [Network.Proxy] at once, until the vault is closed.
func (v *Vault) SetProxy(proxy string) error { return v.driver.SetProxy(proxy) }

// Sync does one round by every path, connecting for as long as that takes or ctx allows.
// Its error then matches each of these that holds:
//
//   - ErrLocalOnly: an edit is still on this device alone.
//   - ErrUnreached: some other device has not answered, and too few mailboxes were read to be sure of what it has left.
//     The error names them. A device with no peers and no servers has nobody to reach.
//   - ErrBehind: the device knows of changes or attachments that it lacks or cannot read yet.
//
// It waits for a server that it needs until that refuses or ctx ends, or with no deadline for 30 seconds.
// A failed write ends the round with its error. LastSync says whom a success does not cover.
func (v *Vault) Sync(ctx context.Context) error { return rounds.Sync(ctx, v.driver, false) }

// ConnectAndSync is Connect and Sync in one round. Called apart, each would ask every server.
func (v *Vault) ConnectAndSync(ctx context.Context) error { return rounds.Sync(ctx, v.driver, true) }

// SyncReport is what a round has shown, beside its error.
type SyncReport struct {
	// Unheard names the devices whose news may be missing. After a success, those are stale or use no mailbox.
	Unheard []string `json:"unheard"`
	// Left is nil if no other device lacks an edit of this one's, or no mailbox is in use.
	Left *Deposit `json:"left"`
}

// Deposit says how many mailboxes have this device's edits, or word of them. With the Needed number, no device
// that lacks them can sync with success for as long as the mailboxes keep them.
type Deposit struct {
	Mailboxes int `json:"mailboxes"`
	Needed    int `json:"needed"`
	// Until is when the first of those edits, or of the earlier ones that they build on, expires in a mailbox.
	// A device that comes later gets them once one that has them has synced again. It is zero if no mailbox has them.
	Until time.Time `json:"until,omitzero"`
	// WithoutAttachments says that no mailbox has all the attachments of those edits. Otherwise Until holds for them too.
	WithoutAttachments bool `json:"without_attachments,omitempty"`
	// OverQuota says that the edits, or their attachments, are too large for a mailbox. They pass as the devices sync in turn.
	OverQuota bool `json:"over_quota,omitempty"`
	// Stranded names the devices that last knew of no mailbox, or only of earlier ones of which too few have the edits.
	// Such a device may need SetServers with the present list.
	Stranded []string `json:"stranded,omitempty"`
	// MayBeOut says that no mailbox counts, since one has a sign that this device, its earlier keys or the device that paired it
	// have been removed. A sync on any other device, and then here, tells.
	MayBeOut bool `json:"may_be_out,omitempty"`
}

// LastSync reports on the latest round of Sync, ReceivePush or Doctor since the vault was opened. Before the first it is empty.
// After ReplacePaperKey it reports on the round that told the old vault.
func (v *Vault) LastSync() SyncReport {
	report := SyncReport{Unheard: []string{}}
	closed := v.driver.View(func(c *core.Core) error {
		last := c.Scheduler.LastVerdict()
		for _, peer := range slices.Concat(last.Missing, last.Excused) {
			report.Unheard = append(report.Unheard, peer.Name)
		}
		if last.Left != nil {
			report.Left = &Deposit{Mailboxes: last.Left.Got, Needed: last.Left.Needed, WithoutAttachments: last.FilesWait, OverQuota: last.OverQuota, Stranded: last.Stranded, MayBeOut: last.MayBeOut}
			if last.LeftUntil != 0 && !last.MayBeOut {
				report.Left.Until = time.UnixMilli(last.LeftUntil).UTC()
			}
		}
		return nil
	})
	if farewell := v.farewell.Load(); closed != nil && farewell != nil {
		return *farewell
	}
	slices.Sort(report.Unheard)
	return report
}

// Synced reports whether another paired device has verified an edit that is stored on
// this one, and stored it with its attachments. A server's word never counts. It turns
// false again if that device is removed or rolled back.
func (v *Vault) Synced(e Edit) (synced bool) {
	hash, err := e.hash()
	if err != nil {
		return e == ""
	}
	_ = v.driver.View(func(c *core.Core) error { synced = c.Replica.Acks.Synced(hash); return nil })
	return synced
}

// WaitSynced returns nil once Synced is true, and keeps the device online until then. If ctx ends first,
// the error matches both ErrLocalOnly and the context's. With no other device paired it is ErrLocalOnly at once.
func (v *Vault) WaitSynced(ctx context.Context, e Edit) error {
	if e == "" {
		return nil
	}
	hash, err := e.hash()
	if err != nil {
		return err
	}
	return rounds.WaitSynced(ctx, v.driver, hash)
}

// Servers returns the server list in use, or nil if the vault has none.
func (v *Vault) Servers() (list []byte, err error) {
	err = v.driver.View(func(c *core.Core) error {
		if l := c.Replica.Editions.Servers(); l != nil {
			list = l.Marshal()
		}
		return nil
	})
	return list, err
}

// SetServers makes a server list file the one that all the vault's devices use. An
// older list cannot replace a newer one, nor another publisher's a signed one.
func (v *Vault) SetServers(list []byte) error {
	return v.driver.Do(func(c *core.Core) error { return c.Replica.SetServers(list) })
}

// ReplaceServers is SetServers for a list that SetServers refuses with ErrListOrder. It is how the
// owner leaves a publisher, or a list that a thief has set. Every device announces the change.
func (v *Vault) ReplaceServers(list []byte) error {
	return v.driver.Do(func(c *core.Core) error { return c.Replica.ReplaceServers(list) })
}

// WriteBundle writes a file that carries a sync to the other devices with no network:
// all that some peer is not known to hold, or with all everything. Only they can
// open it. It works while locked. The vault does not wait for w.
func (v *Vault) WriteBundle(w io.Writer, all bool) error { return bundle.Write(v.driver, w, all) }

// ReadBundle takes in another device's bundle, checked like anything from a server.
// It works while locked.
func (v *Vault) ReadBundle(r io.Reader) error { return bundle.Read(v.driver, r) }

// PushSubscription is a Web Push subscription (RFC 8030), such as UnifiedPush gives an app.
type PushSubscription struct {
	// Endpoint is the URL to which other devices post. Whoever knows it can wake this one.
	Endpoint string
	// PublicKey (65 bytes) and Auth (16) are for a platform that decrypts pushes itself, and ReceivePush
	// then takes what it has decrypted. If they are nil the vault has its own keys, and takes the body as it came.
	PublicKey, Auth []byte
}

// PushState says whether a device can be woken.
type PushState string

// The push states.
const (
	PushNone   PushState = ""
	PushActive PushState = "active"
	// PushStale: the subscription works, but a device that has since been removed knows it.
	// The app should get a new endpoint, and Subscribe again.
	PushStale PushState = "stale"
)

// PushServerKey returns the VAPID public key (RFC 8292) to register with a push service that asks for one.
// It changes when a device is removed, so ask for it before each registration.
func (v *Vault) PushServerKey() (key []byte, err error) {
	err = v.driver.View(func(c *core.Core) error { key = push.ServerKey(c); return nil })
	return key, err
}

// Subscribe has the other devices push to this one whenever it does not acknowledge their edits. They
// learn of it when it next syncs. It works while locked, and costs nothing if the subscription is the same.
// An endpoint that is PushStale stays so.
func (v *Vault) Subscribe(s PushSubscription) error {
	return v.driver.Do(func(c *core.Core) error { return push.Subscribe(c, s.Endpoint, s.PublicKey, s.Auth) })
}

// Unsubscribe ends this device's subscription.
func (v *Vault) Unsubscribe() error {
	return v.driver.Do(func(c *core.Core) error { return c.Replica.Subscribe(nil, c.Replica.Offers.Removals()) })
}

// ReceivePush takes a pushed message: it stores the edits in it, acknowledges them, and fetches whatever
// else is waiting. It works while locked, goes online for as long as that takes, and returns by ctx's deadline.
//
// changed says that something new is on disk, and may be true beside an error. A message that is forged
// or altered is an ErrInvalid, and uses no network. Other errors are those of Sync, less ErrLocalOnly.
func (v *Vault) ReceivePush(ctx context.Context, message []byte) (changed bool, err error) {
	return rounds.Wake(ctx, message, func(ctx context.Context, message []byte, changed *atomic.Bool) error {
		return rounds.ReceivePush(ctx, v.driver, message, changed)
	})
}

// ReceivePush is Open, Vault.ReceivePush and Close, all by ctx's deadline, for a process that a push has started.
// If ctx is cancelled before that, it returns once it has let go of the folder.
func ReceivePush(ctx context.Context, o Options, message []byte) (changed bool, err error) {
	return rounds.Wake(ctx, message, func(ctx context.Context, message []byte, changed *atomic.Bool) error {
		v, err := Open(ctx, o)
		if err != nil {
			return err
		}
		return errors.Join(rounds.ReceivePush(ctx, v.driver, message, changed), v.driver.CloseBy(ctx))
	})
}
