package pairing

import (
	"math/rand/v2"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

var (
	random   = rand.NewChaCha8([32]byte{})
	shown    = NewCode(crypt.Secret{1}, format.Hash{1, 2, 3}, format.DeviceID{4})
	newcomer = crypt.NewDevice(random, "phone")
	request  = &Message{Device: newcomer.Identity, Consent: newcomer.Consent(shown.Vault, shown.Token())}
)

func TestOnlyTheCodeOpensARequest(t *testing.T) {
	typed, err := ParseCode(" " + strings.ToUpper(strings.ReplaceAll(shown.Text(), "-", " ")))
	if err != nil || typed.Vault != shown.Vault {
		t.Fatal(err)
	}
	packet := typed.Seal(random, request)
	if m := shown.Open(packet); m == nil || m.Device.ID() != newcomer.Identity.ID() {
		t.Errorf("the request opens as %+v", m)
	}
	if !typed.MadeBy(shown.Seed, format.Hash{1, 2, 3}, format.DeviceID{4}) || typed.MadeBy(shown.Seed, format.Hash{1, 2, 3, 31: 1}, format.DeviceID{4}) ||
		typed.MadeBy(shown.Seed, format.Hash{1, 2, 3}, format.DeviceID{5}) {
		t.Error("the code does not commit to its vault and sponsor")
	}
	other := NewCode(crypt.Secret{2}, format.Hash{1, 2, 3}, format.DeviceID{4})
	if other.Open(packet) != nil || other.Open(other.Seal(random, request)) != nil {
		t.Error("a request serves for another code")
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(format.Encode(request))
	f.Add(format.Encode(&Message{To: new(format.DeviceID), Welcome: []byte{1}}))
	key := shown.secret.Derive("pairing channel")
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		m := shown.Open(&wire.Packet{Data: key.Seal(random, []byte{Tag}, plaintext, nil)})
		if m != nil && m.To == nil && (format.CheckName(m.Device.Name) != nil || m.Consent.Token != shown.Token()) {
			t.Fatalf("a bad request was let through: %+v", m)
		}
	})
}
