// Package drivertest makes devices for the tests of the packages in device. They use no network.
package drivertest

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
)

// Passphrase is that of each device.
const Passphrase = "a test passphrase"

// New returns the unlocked first device of a new vault, which is closed when the test ends.
func New(t *testing.T) (*driver.Driver, *labhook.Hooks) {
	t.Helper()
	hooks := &labhook.Hooks{CheapKDF: true, NoSync: true}
	d, err := driver.New(labhook.With(t.Context(), hooks), driver.Options{
		Storage: driver.DefaultStorage(), Links: driver.DefaultLinks,
		Dir: t.TempDir(), StateDir: t.TempDir(), Network: driver.Network{NoServers: true, TCPOnly: true},
		Logger: slog.New(slog.DiscardHandler), Now: time.Now,
		Flag: func([]findings.Finding) {}, Publish: func(core.Output) {}, Closed: func() {},
	}, true)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Abort)
	keys, wrapped, err := d.NewDevice("laptop", []byte(Passphrase))
	if err == nil {
		err = d.Install(func(disk storage.Store) (*core.Core, error) {
			return core.Create(d.Config(disk), keys, wrapped, crypt.PaperDevice(crypt.NewSecret(rand.Reader)).Identity, nil)
		}, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d, hooks
}
