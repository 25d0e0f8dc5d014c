// Package labhook lets the lab watch and crash the real library without adding
// to its public API. Hooks ride on the context given to Create, Open or Join.
package labhook

import (
	"context"
	"crypto/tls"
	"io"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/kv"
)

// Ref names a revision.
type Ref struct {
	Author format.DeviceID
	Seq    uint64
	Hash   format.Hash
}

// Stored describes a revision that has just become durable.
type Stored struct {
	Ref
	Kind    string // "edit", "admit", "remove", "keep", ...
	Parents []Ref
	Chunks  []format.Hash
	Size    int
}

// Exchange describes a peer's new statement, whether it came from that peer or was passed on.
type Exchange struct {
	Peer    format.DeviceID
	Counter uint64
	Theirs  []Ref // the peer's frontier
	Ours    []Ref // this device's frontier before it merged anything
}

// Commit is one step of a device, reported after its write is durable and
// before anything is sent or shown.
type Commit struct {
	Revisions []Stored
	Chunks    []format.Hash
	Exchanges []Exchange
	Frontier  []Ref // nil if unchanged
	// Sizes of the latest statement and of the stored anti-rollback state; 0 if unchanged.
	StatementBytes, StateBytes int
	// Envelopes that the device has sealed, and has opened, since its last step.
	Sealed, Opened int
}

// AfterAWeek is the EarlierErasing of the releases that erased once every peer used a checkpoint, or else on a timeout.
func AfterAWeek(_ format.Hash, age time.Duration, used bool) bool {
	return used || age > 7*24*time.Hour
}

// Stationary is the LocalAddrs of a machine that never changes networks.
func Stationary() []netip.Addr { return nil }

// Hooks are the lab's handles on one device.
type Hooks struct {
	// CanDial, if set, says which servers the device can dial, as if it were a browser.
	CanDial func(wire.Server) bool
	// CheapKDF wraps new keys with a minimal Argon2id cost.
	// It spares each unlocking 64 MiB; the time saved was not measured by itself. It is off because it makes
	// a passphrase cheap to guess. Turn it on only for throwaway vaults. Nearest entry: journal/device-speed.md.
	CheapKDF bool
	// NoSync leaves commits in the page cache, where they survive a kill but not
	// a power loss. It is for thousands of devices that share one disk.
	// With 2,136 on one, an edit's median to a peer fell from 738 ms to 4.3 (journal/lab-fleet.md).
	// It is off because a saved edit must survive a power loss.
	NoSync bool
	// EarlierErasing is as in replica.Config: it makes the stores that a release with a timeout has left.
	EarlierErasing func(k format.Hash, age time.Duration, used bool) bool
	// MaxListed is as in replica.Config: it lets a few attachments be too many for a checkpoint.
	MaxListed int
	// AsideFrom, unless zero, replaces the size from which a vault counts as large.
	AsideFrom int
	// DiskSpace replaces the measuring of the disk, in bytes.
	DiskSpace func() (free, total int64)
	// LocalAddrs replaces the asking for the machine's addresses, which each device that is online repeats every few seconds.
	LocalAddrs func() []netip.Addr
	// PublisherTLS replaces the settings for fetching server lists, so that a test's own certificate is trusted.
	PublisherTLS *tls.Config
	// OnCommit runs under the vault's lock and must not call the vault.
	OnCommit func(Commit)
	// OnStep is the same, and also runs for a step that stores nothing.
	OnStep func(step Commit, wrote bool, sent int)
	// OnFlag runs later in the step, still under the lock, once the app's queues have been given its findings.
	OnFlag func()
	// OnReceive is shown each Welcome, and each message that comes by an open path, before the device reads it.
	// OnSend is shown what the device sends. Both run under the lock.
	OnReceive, OnSend func(wire.Path, wire.Message)
	// OnOpen is called once in Open, with all that the store holds.
	OnOpen func(Commit)
	// OnJoin is given the *keystead.Vault once Join has a store, before it syncs.
	OnJoin func(vault any)
	// Crash is set by the library. It drops the device's memory, sockets and
	// files without writing anything more.
	Crash func()
	// Inside is set by the library too.
	Inside Inside
}

// Inside lets the tests in test/ do to a vault what only a thief or a failing disk would.
type Inside struct {
	// View runs f under the vault's lock, with its *core.Core. Do then writes and sends what f has changed.
	View, Do func(f func(core any) error) error
	// InviteWith answers to a code that another device has shown, as an onlooker could. It returns a *keystead.Invitation.
	InviteWith func(code string) (invitation any, err error)
	// FailNextWrite takes the store's file away until the vault reads itself anew.
	FailNextWrite func()
	// FailAndRecoverSoon has one write fail and the next succeed, with nothing in between, before any
	// more comes from the network. It must be called under the lock. Offline it does nothing, and returns false.
	FailAndRecoverSoon func() bool
	// MayLookUp is the rule by which pushes may ask this device's name server about a service.
	MayLookUp func(target string) bool
	// ReadBackup gives each batch of a backup to read, as it is stored.
	ReadBackup func(r io.Reader, paper *crypt.Author, read func([]kv.Write) error) error
}

type key struct{}

// With attaches hooks to ctx.
func With(ctx context.Context, h *Hooks) context.Context { return context.WithValue(ctx, key{}, h) }

// From returns the hooks attached to ctx, or empty ones.
func From(ctx context.Context) *Hooks {
	if h, ok := ctx.Value(key{}).(*Hooks); ok {
		return h
	}
	return &Hooks{}
}
