// Package page is the vault in a browser's tab, for its owner alone.
//
// web/ is the page itself, which is served as it is written. actions.go lists what it may ask, and a [Server] answers
// that through a [Host]. On a computer the host is the daemon: local.go serves the page, and gate.go decides who may ask.
// In a browser that is a device itself, the host is package webdevice, and the files for a computer are left out.
//
// In this folder, `tsc` checks the types of web/ and `biome check` its style; .ci/run installs both.
// The tests in browsers need Debian's firefox-esr, chromium, chromium-driver and zbar-tools.
// They save each screen if KEYSTEAD_SCREENSHOTS names a folder.
package page

import (
	"context"
	"crypto/rand"
	"embed"
	"io"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// Files has the page, in the folder web.
//
//go:embed web
var Files embed.FS

// ContentTypes are not left to the system's table, which on Windows may call a script plain text.
var ContentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml",
	".json": "application/json", ".png": "image/png", ".wasm": "application/wasm",
}

// Server answers the page's calls, however they travel.
type Server struct {
	// ClearClipboard is told of a secret that is about to be copied. It says when it will clear that: never, if zero.
	ClearClipboard func(secret string) time.Duration

	offered   map[string]offer
	questions questions
	markKey   string
	// shortBackups says what each backup lacks, under its tab's name for it, until the tab asks.
	shortBackups sync.Map
}

// NewServer returns a Server with this ClearClipboard.
func NewServer(clearClipboard func(secret string) time.Duration) *Server {
	return &Server{ClearClipboard: clearClipboard, markKey: rand.Text(), offered: map[string]offer{}}
}

// offer is an action that only some hosts have.
type offer struct {
	guarded bool
	run     action
}

// Offer adds an action of a host's own, before the first call. One that is guarded needs the passphrase again.
func Offer[In, Out any](s *Server, name string, guarded bool, run func(in In, file io.Reader) (Out, error)) {
	s.offered[name] = offer{guarded, typed(func(c *call, in In) (Out, error) { return run(in, c.file) })}
}

// Host keeps the vault open, and locks it when it goes unused.
type Host interface {
	ops.Caller
	// Events answers once there is news since the serial that the tab has seen, or else at the heartbeat.
	Events(ctx context.Context, seen int) (Event, error)
	// Start returns once the vault is open, or there is none.
	Start(ctx context.Context) error
	Unlock(ctx context.Context, passphrase []byte) error
	// CheckPassphrase fails unless the vault is unlocked and this is its passphrase.
	CheckPassphrase(ctx context.Context, passphrase []byte) error
	Lock() error
	// Invite writes a code to the stream, confirms the newcomer that uses it, and returns once that holds the vault.
	Invite(ctx context.Context, s ops.Streams) (keystead.Newcomer, error)
	// Become runs work that makes a new device, and then keeps that open and unlocked. It does so after keystead.ErrJoining too.
	Become(ctx context.Context, work Becoming) error
}

// Becoming is work that makes the host's folder a new device.
type Becoming struct {
	// Fresh work is for a folder with no vault, so none is closed for it.
	Fresh      bool
	Passphrase string
	// Stop ends a wait for the folder.
	Stop context.Context
	// Run calls admitted just before it replaces a device, and waiting once it holds the folder and waits for another device.
	Run func(o keystead.Options, admitted func() error, waiting func()) (*keystead.Vault, error)
}

func (c *call) events(seen int) (Event, error) { return c.client.Events(c.ctx, seen) }

func (c *call) start(none ops.None) (ops.None, error) { return none, c.client.Start(c.ctx) }

func (c *call) unlock(passphrase string) (ops.None, error) {
	return ops.None{}, c.client.Unlock(c.ctx, []byte(passphrase))
}

func (c *call) lock(none ops.None) (ops.None, error) { return none, c.client.Lock() }

// touch puts off auto-lock, as any read would. The page calls it while the owner types or clicks.
func (c *call) touch(ops.None) (ops.None, error) {
	_, err := ops.ConflictsAt.Call(c.ctx, c.client, "")
	return ops.None{}, err
}
