package core_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/vault/findings"
)

// checkIn deposits as a device with the box's name can, and returns the receipt.
func (c *postbox) checkIn(counter uint64, follows wire.Incarnation) format.Receipt {
	slot := wire.NewSlot(crypt.Secret{}.SigningKey("slot"), c.path.Channel, counter, []byte("head"))
	reply := c.CheckIn(c.owner.rig.now(), c.path.Channel, &wire.CheckIn{Slot: slot, Follows: follows}, mailbox.Ample()).Reply
	return format.Receipt{Receipt: reply.(*wire.CheckedIn).Receipt}
}

// Nothing but the device's own disk still has the receipt.
func TestAPeersReceiptConvictsAfterACrash(t *testing.T) {
	r, d := newRig(t, 2)
	box, store := newPostbox(d[0]), new(mailbox.MemStore)
	var err error
	box.Boxes, err = mailbox.NewBoxes(store, r.servers[box.path.Server.Key], rand.Reader, 0)
	r.ok(err)
	box.checkIn(1, wire.Incarnation{})
	stale := store.Clone()
	d[0].take(steal(d[1]).seal(d[0], &format.Letter{Receipts: []format.Receipt{box.checkIn(2, wire.Incarnation{})}}))
	d[0].wait(2 * time.Second)

	*store, box.owner = *stale, d[0].copy()
	box.owner.Scheduler.SetOnline(true)
	box.owner.flush()
	box.open()
	box.serve()
	if found := box.owner.found(findings.ServerFault); len(found) != 1 {
		t.Fatalf("the findings are %v", box.owner.Replica.Findings.Newest())
	} else if _, err := format.VerifyProof(found[0].Proof); err != nil {
		t.Fatal(err)
	}
}

// The answer was signed before the thief's deposit, and arrives after the receipt for it.
func TestAReceiptThatOvertakesAnAnswerConvictsNobody(t *testing.T) {
	r, d := newRig(t, 2)
	box, overtaken := newPostbox(d[0]), uint64(0)
	box.checkIn(1, wire.Incarnation{})
	box.open()
	for range 300 {
		r.elapsed += 100 * time.Millisecond
		for _, s := range d[0].flush().Sends {
			answer, ok := r.answer(box.Boxes, box.path, s.Message).(*wire.CheckedIn)
			if !ok {
				continue
			}
			overtaken++
			later := box.checkIn(1+overtaken, answer.Receipt.Incarnation)
			d[0].take(steal(d[1]).seal(d[0], &format.Letter{Receipts: []format.Receipt{later}}))
			d[0].Scheduler.Receive(box.path, answer)
		}
	}
	if overtaken < 3 || len(d[0].found(findings.ServerFault))+len(d[0].found(findings.ServerReset)) > 0 {
		t.Fatalf("after %d answers: %v", overtaken, d[0].Replica.Findings.Newest())
	}
}

func TestAConvictedMailboxSpeaksForNobody(t *testing.T) {
	r, d := newRig(t, 1)
	box := newPostbox(d[0])
	box.open()
	reached := func() bool {
		r.elapsed += time.Second
		sync := d[0].Scheduler.Inquire()
		defer sync.End()
		for range 5 {
			box.serve()
		}
		return sync.Verdict().Reached()
	}
	convict := func(liar wire.Server) {
		var receipts [2]format.Receipt
		for i := range receipts {
			receipts[i].Receipt = wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{byte(i)}, Counter: 1}}}
			receipts[i].Sign(r.servers[liar.Key])
		}
		d[0].Replica.Convict(liar, receipts[0], receipts[1])
	}
	for _, other := range r.list.Mailboxes {
		if other.Key != box.path.Server.Key {
			convict(other)
		}
	}
	if !reached() {
		t.Fatal("the one honest mailbox did not do")
	}
	if convict(box.path.Server); reached() {
		t.Error("a sync succeeded on the word of a convicted mailbox")
	}
}
