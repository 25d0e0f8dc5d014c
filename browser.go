package keystead

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/recovery"
)

// Browser says where a device that lives in a browser gets its code, and whether the browser keeps its storage.
type Browser struct {
	// Origin is the address of the web app. It is empty if a signer pins the code, as in an extension.
	Origin string
	// Host is the ID of the vault's device that serves the web app, or empty.
	Host string
	// Persistent says whether the browser has promised to keep the storage. Until it has, other devices do not take this one's
	// word that an edit is synced. It must not wait, or use the vault. Call Sync when its answer changes.
	Persistent func() bool
}

// apply marks the devices that some options make. A program that runs in a browser cannot leave that out.
func (b *Browser) apply(o *driver.Options) {
	if b == nil && !driver.InBrowser {
		return
	}
	b = cmp.Or(b, new(Browser))
	o.Browser, o.Persistent = &format.Browser{Origin: b.Origin}, b.Persistent
	if id, err := b.host(); err == nil {
		o.Browser.Host = id
	}
}

func (b *Browser) host() (*format.DeviceID, error) {
	if b == nil || b.Host == "" {
		return nil, nil
	}
	id, err := hex.DecodeString(b.Host)
	if err != nil || len(id) != len(format.DeviceID{}) {
		return nil, fmt.Errorf("%w host: it is not a device's whole ID", ErrInvalid)
	}
	return new(format.DeviceID(id)), nil
}

// InBrowser describes a device that lives in a browser, by its own word when it was paired.
type InBrowser struct {
	// Origin is the address from which it gets its code, or empty for an extension.
	Origin string `json:"origin"`
	// HostID names the device that serves that, if any does. Host is its name, if it is of this vault.
	HostID string `json:"host_id,omitempty"`
	Host   string `json:"host,omitempty"`
	// Caution says in a sentence what the host could do. Show it before the owner pairs the device.
	Caution string `json:"caution,omitempty"`
}

func publicBrowser(b *wording.Browser) *InBrowser { return (*InBrowser)(b) }

// describeBrowsers fills in what a status says of browsers. It needs the lock.
func (v *Vault) describeBrowsers(c *core.Core, s *Status) {
	paired := slices.DeleteFunc(slices.Clone(s.Devices), func(d Device) bool { return d.State != Paired })
	if !slices.ContainsFunc(paired, func(d Device) bool { return d.Browser != nil }) {
		return
	}
	s.InBrowsersOnly = max(c.Replica.Acks.WithoutBrowsers().LocalOnly()-s.LocalOnly, 0)
	s.NeedsBackup = !slices.ContainsFunc(paired, func(d Device) bool { return d.Browser == nil }) && !c.Replica.Auditor.HasRecent(v.driver.Options().Now())
}

// beginBrowsersBackup returns what ends NeedsBackup once a backup that begins now is whole. Other devices have no such need.
func (v *Vault) beginBrowsersBackup() (noteMade func()) {
	if v.driver.Options().Browser == nil {
		return func() {}
	}
	var made recovery.BackupMade
	_ = v.driver.View(func(c *core.Core) error { // The backup meets any failure itself.
		made = recovery.BackupMade{By: c.Replica.ID(), Head: c.Status().Head, Time: v.driver.Options().Now().UnixMilli()}
		return nil
	})
	return func() {
		// A full disk must not fail a backup. The owner is then only asked again.
		_ = v.driver.Do(func(c *core.Core) error { c.Replica.Auditor.NoteMade(made); return nil })
	}
}

// inBrowsersOnlyTest returns the test for Record.InBrowsersOnly, of a record that is synced. It holds as long as the lock does.
func (v *Vault) inBrowsersOnlyTest() func(path string) bool {
	r := v.driver.Replica()
	if !slices.ContainsFunc(r.Roster().Members, func(m *membership.Member) bool { return m.Browser != nil && m.Paired() }) {
		return func(string) bool { return false }
	}
	return r.Acks.WithoutBrowsers().LocalOnlyTest()
}
