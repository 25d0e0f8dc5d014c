package mailload

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"keystead.example/keystead/internal/proto/wire"
)

const slotsPerBox = 5

// box is what the load knows of one box. Every head follows from its box, slot
// and counter, so any answer can be checked byte for byte.
type box struct {
	number  int
	devices [slotsPerBox]device
}

type device struct {
	issued, acked atomic.Uint64 // the counter last sent, and last answered

	mu   sync.Mutex // held for a check-in
	seen [slotsPerBox]uint64
	id   wire.SlotID
	conn *conn // if it is a watcher
}

func derive(what string, box, slot int, counter uint64) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d", what, box, slot, counter))
}

func (b *box) name() wire.Name { return derive("box", b.number, 0, 0) }

func (b *box) key(slot int) ed25519.PrivateKey {
	seed := derive("key", b.number, slot, 0)
	return ed25519.NewKeyFromSeed(seed[:])
}

// head is 600 to 1,000 bytes that do not compress.
func (b *box) head(slot int, counter uint64) []byte {
	random := rand.NewChaCha8(derive("head", b.number, slot, counter))
	head := make([]byte, 600+random.Uint64()%401)
	_, _ = random.Read(head) // never fails
	return head
}

// edit is the one part that the first slot is seeded with.
func (b *box) edit() wire.Part { return wire.Part{ID: wire.PartID{1}, Data: b.head(slotsPerBox, 1)} }

// init sets the box to its seeded state, in which every slot has counter 1.
func (b *box) init(number int) {
	b.number = number
	for i := range b.devices {
		d := &b.devices[i]
		d.id = wire.SlotID(b.key(i)[ed25519.SeedSize:])
		d.issued.Store(1)
		d.acked.Store(1)
		d.seen = [slotsPerBox]uint64{1, 1, 1, 1, 1}
	}
}

// checkIn deposits a new head by ask and checks the answer. The caller holds
// the device's lock.
func (b *box) checkIn(slot int, mailbox wire.Key, ask func(*wire.CheckIn) (wire.Message, error)) error {
	d := &b.devices[slot]
	counter := d.issued.Add(1)
	request := &wire.CheckIn{Slot: wire.NewSlot(b.key(slot), b.name(), counter, b.head(slot, counter)), Notify: rand.IntN(10) == 0}
	var floor [slotsPerBox]uint64
	for i := range b.devices {
		floor[i] = b.devices[i].acked.Load()
		if i != slot {
			request.Have = append(request.Have, wire.Position{Slot: b.devices[i].id, Counter: d.seen[i]})
		}
	}
	floor[slot] = counter
	answer, err := ask(request)
	if err != nil {
		return err
	}
	reply, ok := answer.(*wire.CheckedIn)
	if !ok {
		return fmt.Errorf("a check-in was answered with %+v", answer)
	}
	if r := &reply.Receipt; r.Box != b.name() || len(r.Marks) != slotsPerBox || !r.Verify(mailbox) {
		return errors.New("a receipt does not verify")
	}
	unread := 0
	for i := range b.devices {
		mark := reply.Receipt.Find(b.devices[i].id)
		digest := sha256.Sum256(b.head(i, mark.Counter))
		if mark.Counter < floor[i] || mark.Counter > b.devices[i].issued.Load() || mark.Digest != [8]byte(digest[:]) {
			return fmt.Errorf("a receipt shows counter %d, with %d acknowledged, or a wrong digest", mark.Counter, floor[i])
		}
		if i != slot && mark.Counter > d.seen[i] {
			unread++
		}
		d.seen[i] = mark.Counter
	}
	if len(reply.Slots) != unread {
		return fmt.Errorf("a reply has %d slots, not %d", len(reply.Slots), unread)
	}
	for _, s := range reply.Slots {
		if !b.genuine(&s) || reply.Receipt.Find(s.ID()) != s.Mark() {
			return errors.New("a reply has a wrong slot")
		}
	}
	d.acked.Store(counter)
	return nil
}

// deposited reports whether a device of the box has sent this counter.
func (b *box) deposited(at wire.Position) bool {
	for i := range b.devices {
		if b.devices[i].id == at.Slot {
			return at.Counter > 1 && at.Counter <= b.devices[i].issued.Load()
		}
	}
	return false
}

func (b *box) genuine(s *wire.Slot) bool {
	for i := range b.devices {
		if b.devices[i].id == s.ID() {
			return bytes.Equal(s.Head, b.head(i, s.Counter)) && s.Verify(b.name())
		}
	}
	return false
}
