package replica_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAFullVaultRefusesOnlyARenewalThatAddsADevice(t *testing.T) {
	v, d := replicatest.NewVault(t, 1)
	laptop := d[0]
	for i := range format.MaxPaired - 1 {
		keys := crypt.NewDevice(rand.Reader, fmt.Sprint("peer", i))
		v.OK(laptop.Admit(keys.Identity, keys.Consent(laptop.Vault().Hint(), format.Hash{1})))
		laptop.Step()
	}
	renew := func(name string, keepOld bool) error {
		return laptop.Renew(crypt.NewDevice(rand.Reader, name), crypt.Wrapped{}, keepOld)
	}
	if renew("copy", true) == nil {
		t.Fatal("a copy became one device too many")
	}
	if err := renew("peer0", false); !errors.Is(err, removal.ErrNameTaken) {
		t.Errorf("a peer's name: %v", err)
	}
	v.OK(renew("moved", false))
	laptop.Step()
	if name, peers := laptop.Self().Name, len(laptop.Peers.All()); name != "moved" || peers != format.MaxPaired-1 {
		t.Errorf("the device is %q, with %d peers", name, peers)
	}
}
