// Package keystead is under construction: this file declares the API until it is built.
package keystead

import (
	"context"
	"errors"
	"io"
)

var errPending = errors.New("not built yet")

// Vault is one device's copy. All methods are safe for concurrent use. It is offline until Connect.
type Vault struct{}

// Create makes a vault, unlocked, and returns its paper key (words).
func Create(ctx context.Context, o Options, s Setup) (*Vault, string, error) {
	return nil, "", errPending
}

// Open opens a vault, locked and offline.
func Open(ctx context.Context, o Options) (*Vault, error) { return nil, errPending }

// Join pairs a new device; returns, unlocked and connected, once it holds the whole vault.
// If Dir holds a removed device of the same vault (same passphrase), its unsent edits are carried over.
func Join(ctx context.Context, o Options, s Setup, code string, progress func(JoinProgress)) (*Vault, error) {
	return nil, errPending
}

// Recover takes the vault back with the paper key: from the copy in o.Dir if backup is nil, else into an empty o.Dir.
func Recover(ctx context.Context, o Options, r Recovery, backup io.Reader) (*Vault, error) {
	return nil, errPending
}

// VerifyProof checks an exported proof with no vault and says in words what it proves.
func VerifyProof(proof []byte) (string, error) { return "", errPending }

// Invitation is a pending one-time code (words separated by hyphens), good for ten minutes.
type Invitation struct{ Code string }

// Invite needs the vault unlocked. It connects the vault.
func (v *Vault) Invite() (*Invitation, error) { return nil, errPending }

// Wait waits for the newcomer, asks confirm, admits it, and returns once it holds the vault.
func (i *Invitation) Wait(ctx context.Context, confirm func(Newcomer) bool) (Newcomer, error) {
	return Newcomer{}, errPending
}

func (v *Vault) Close() error                            { return errPending }
func (v *Vault) Unlock(passphrase []byte) error          { return errPending }
func (v *Vault) Lock()                                   {}
func (v *Vault) ChangePassphrase(old, next []byte) error { return errPending }

// Connect keeps the device in sync in the background until Disconnect or Close.
func (v *Vault) Connect()        {}
func (v *Vault) Disconnect()     {}
func (v *Vault) NetworkChanged() {}

// Sync does one round by every path (connecting for its duration if need be). ErrLocalOnly if edits remain local-only.
func (v *Vault) Sync(ctx context.Context) error     { return errPending }
func (v *Vault) Status() (Status, error)            { return Status{}, errPending }
func (v *Vault) Synced(e Edit) bool                 { return false }
func (v *Vault) Doctor(ctx context.Context) []Check { return nil }

// Events delivers events until ctx ends or the vault closes. A slow reader never blocks the vault: like events merge.
func (v *Vault) Events(ctx context.Context) <-chan Event { return nil }

// Findings lists all findings, newest first (membership announcements too).
func (v *Vault) Findings() []Finding                 { return nil }
func (v *Vault) Acknowledge(id string) error         { return errPending }
func (v *Vault) Proof(id string) ([]byte, error)     { return nil, errPending }
func (v *Vault) RemoveDevice(nameOrID string) error  { return errPending }
func (v *Vault) ApproveDevice(nameOrID string) error { return errPending }

// Renew gives a restored or cloned device a clean identity. keepOld leaves the old one paired (the clone's original still uses it).
func (v *Vault) Renew(name string, passphrase []byte, keepOld bool) error { return errPending }

// SetServers adopts a server list file for all devices; Servers returns the one in use.
func (v *Vault) SetServers(list []byte) error { return errPending }
func (v *Vault) Servers() ([]byte, error)     { return nil, errPending }

// WriteBundle writes what peers lack (everything if all); ReadBundle takes one in. Both work locked.
func (v *Vault) WriteBundle(w io.Writer, all bool) error { return errPending }
func (v *Vault) ReadBundle(r io.Reader) error            { return errPending }

// Backup writes the whole vault, readable with the paper key alone. Works locked.
func (v *Vault) Backup(w io.Writer) error { return errPending }
