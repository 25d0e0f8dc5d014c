package mailbox

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// A thief fills a box, so that it drops slots, and picks its own counters, nonces and incarnations to follow.
// It then offers every pair of receipts as a proof, with each probe that it has used.
func TestAThiefCannotFrameAFullBox(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 1)), epoch
	b, devices := newTestBoxes(t, &MemStore{}, 0), wire.MaxSlots
	for device := range devices {
		accepted(t, b.CheckIn(now, testBox, deposit(testBox, device, 1, 1), Ample()).Reply)
	}
	var held []format.Receipt
	lives := map[wire.Incarnation]bool{}
	for step := range 400 {
		now = now.Add(time.Duration(random.IntN(7)-3) * day)
		if step%40 == 39 { // Most slots are now idle, so the newcomers take their places.
			now = now.Add(wire.Retention)
			for range wire.MaxSlots {
				devices++
				b.CheckIn(now, testBox, deposit(testBox, devices, 1, 1), Ample())
			}
		}
		c := deposit(testBox, devices-random.IntN(8), random.Uint64N(uint64(step)+1), 1+random.IntN(2))
		probe := new(wire.Probe)
		for _, r := range held[max(len(held)-wire.MaxProbed, 0):] {
			probe.Held = append(probe.Held, r.Sig)
		}
		if c.Nonce = probe.Nonce(); held != nil {
			other := held[random.IntN(len(held))]
			if c.Follows = other.Incarnation; random.IntN(4) == 0 {
				c.Nonce, probe = other.Nonce, other.Probe
			}
		}
		reply, _ := b.CheckIn(now, testBox, c, Ample()).Reply.(*wire.CheckedIn)
		if reply == nil {
			reply, _ = b.Read(now, testBox, c.Read())
		}
		r := format.Receipt{Receipt: reply.Receipt, Probe: probe}
		if slices.ContainsFunc(held, func(old format.Receipt) bool { return old.Convicts(&r) || r.Convicts(&old) }) {
			t.Fatalf("the receipt of step %d convicts the mailbox", step)
		}
		held, lives[r.Incarnation] = append(held, r), true
	}
	if len(lives) < 3 {
		t.Fatalf("the box dropped slots only %d times", len(lives)-1)
	}
}
