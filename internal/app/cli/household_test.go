//go:build linux

package cli_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
)

// household is a laptop that the command is run on, after the library has set the scene: only there can a clock be wrong.
type household struct {
	*testing.T
	ctx    context.Context
	home   string
	list   []byte
	laptop *keystead.Vault
	paper  string
	// passed is how far now is ahead of the true time.
	passed atomic.Int64
}

func (h *household) ok(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *household) now() time.Time { return time.Now().Add(time.Duration(h.passed.Load())) }

func newHousehold(t *testing.T) *household { return newHouseholdAt(t, 0) }

func newHouseholdAt(t *testing.T, passed time.Duration) *household {
	return newHouseholdWith(t, passed, &labhook.Hooks{CheapKDF: true})
}

func newHouseholdWith(t *testing.T, passed time.Duration, hooks *labhook.Hooks) *household {
	h := &household{T: t, ctx: labhook.With(t.Context(), hooks), home: t.TempDir()}
	h.passed.Store(int64(passed))
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	relay := servercmd.Options{Role: wire.Relay, Dir: t.TempDir(), Listen: "127.0.0.1:0", Ready: func(s wire.Server) { ready <- s }}
	go func() { done <- servercmd.Run(h.ctx, relay); close(ready) }()
	t.Cleanup(func() { h.ok(<-done) })
	h.list = (&serverlist.List{Serial: 1, Relays: []wire.Server{<-ready}}).Marshal()
	h.ok(os.WriteFile(filepath.Join(h.home, "passphrase"), []byte("horse\n"), 0o600))
	options, setup := h.device("laptop", h.now)
	var err error
	h.laptop, h.paper, err = keystead.Create(h.ctx, options, setup)
	h.ok(err)
	t.Cleanup(func() { _ = h.laptop.Close() })
	h.laptop.Connect()
	return h
}

func (h *household) device(name string, now func() time.Time) (keystead.Options, keystead.Setup) {
	return keystead.Options{
		Dir: filepath.Join(h.home, name), StateDir: filepath.Join(h.home, "keystead"), Now: now,
		Network: keystead.Network{NoDiscovery: true, NoPunching: true},
	}, keystead.Setup{Name: name, Passphrase: []byte("horse"), Servers: h.list}
}

func (h *household) pair(sponsor *keystead.Vault, name string, now func() time.Time) *keystead.Vault {
	options, setup := h.device(name, now)
	return h.pairWith(sponsor, options, setup)
}

func (h *household) pairWith(sponsor *keystead.Vault, options keystead.Options, setup keystead.Setup) *keystead.Vault {
	invitation, err := sponsor.Invite()
	h.ok(err)
	done := make(chan error, 1)
	go func() {
		_, err := invitation.Wait(h.ctx, func(keystead.Newcomer) bool { return true })
		done <- err
	}()
	v, err := keystead.Join(h.ctx, options, setup, invitation.Code, nil)
	h.ok(err)
	h.Cleanup(func() { _ = v.Close() })
	h.ok(<-done)
	return v
}

// set saves a password on a device, and waits until the laptop has it.
func (h *household) set(on *keystead.Vault, path, password string) {
	_, err := on.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
	h.ok(err)
	if !poll(func() bool { r, _ := h.laptop.Get(path); return r.Fields["password"] == password }) {
		h.Fatalf("the laptop does not get %s", path)
	}
}

// run runs the command on the laptop's folder, with the paper key as its input, and returns all that it has printed.
func (h *household) run(args ...string) string {
	h.Helper()
	said, err := h.try(args...)
	if err != nil {
		h.Fatalf("%s: %v\n%s", args, err, said)
	}
	return said
}

func (h *household) try(args ...string) (string, error) {
	_ = h.laptop.Close()
	cmd := exec.Command("keystead", args...)
	cmd.Dir, cmd.Stdin = h.home, strings.NewReader(h.paper)
	cmd.Env = []string{
		"HOME=" + h.home, "XDG_STATE_HOME=" + h.home, "KEYSTEAD_DIR=laptop", "KEYSTEAD_PASSPHRASE_FILE=passphrase", "KEYSTEAD_NETWORK=servers-only",
	}
	said, err := cmd.CombinedOutput()
	return string(said), err
}
