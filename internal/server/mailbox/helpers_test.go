package mailbox

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

var (
	epoch      = time.Unix(1_800_000_000, 0)
	testBox    = wire.Name{1}
	serverKey  = deviceKey(255)
	serverName = wire.Key(serverKey[ed25519.SeedSize:])
)

const day = 24 * time.Hour

func deviceKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

func noise(seed, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

// deposit makes a check-in that keeps and uploads the given parts.
func deposit(box wire.Name, device int, counter uint64, head int, parts ...wire.Part) *wire.CheckIn {
	c := &wire.CheckIn{Slot: wire.NewSlot(deviceKey(device), box, counter, noise(int(counter), head)), Upload: parts}
	for _, p := range parts {
		c.Keep = append(c.Keep, p.ID)
	}
	return c
}

func newPart(id, size int) wire.Part {
	return wire.Part{ID: wire.PartID{byte(id)}, Data: noise(id, size)}
}

func newTestBoxes(t testing.TB, store Store, quota int) *Boxes {
	t.Helper()
	b, err := NewBoxes(store, serverKey, rand.NewChaCha8([32]byte{}), quota)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func accepted(t testing.TB, m wire.Message) *wire.CheckedIn {
	t.Helper()
	reply, ok := m.(*wire.CheckedIn)
	if !ok || !reply.Receipt.Verify(serverName) {
		t.Fatalf("got %+v, want a valid receipt", m)
	}
	return reply
}

func refused(t testing.TB, m wire.Message, code wire.RefusalCode) {
	t.Helper()
	if r, ok := m.(*wire.Refusal); !ok || r.Code != code {
		t.Fatalf("got a %T, or another code; want refusal %d", m, code)
	}
}

type client struct {
	server.Client
	box    wire.Name
	source server.Source
	notify func(wire.Message)
}

func (c client) Channel() wire.Name    { return c.box }
func (c client) Source() server.Source { return c.source }
func (c client) Spend(int)             {}

func (c client) Notify(m wire.Message) {
	if c.notify != nil {
		c.notify(m)
	}
}
