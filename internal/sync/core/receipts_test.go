package core_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/findings"
)

// postbox is an honest mailbox, and the only path that a device has open.
type postbox struct {
	*mailbox.Boxes
	owner *member
	path  wire.Path
}

func newPostbox(owner *member) *postbox {
	owner.Scheduler.SetOnline(true)
	want := owner.flush().Want
	c := &postbox{owner: owner, path: want[slices.IndexFunc(want, func(p wire.Path) bool { return p.Role == wire.Mailbox })]}
	c.Boxes = owner.rig.boxes(c.path)
	return c
}

func (r *rig) boxes(path wire.Path) *mailbox.Boxes {
	r.stores[path] = &mailbox.MemStore{}
	return r.reopenBoxes(path)
}

func (r *rig) reopenBoxes(path wire.Path) *mailbox.Boxes {
	boxes, err := mailbox.NewBoxes(r.stores[path], r.servers[path.Server.Key], rand.Reader, r.quota)
	r.ok(err)
	return boxes
}

func (c *postbox) open() { c.owner.Scheduler.Up(c.path, &wire.Welcome{Quota: mailbox.DefaultQuota}) }

// answer returns what an honest mailbox says to a request, or nil if the message is none.
func (r *rig) answer(boxes *mailbox.Boxes, path wire.Path, message wire.Message) (reply wire.Message) {
	var err error
	room := *cmp.Or(r.room, new(mailbox.Ample()))
	if r.roomFor != nil {
		room = r.roomFor(message)
	}
	switch m := message.(type) {
	case *wire.ReadBox:
		reply, err = boxes.Read(r.now(), path.Channel, m)
	case *wire.FetchRange:
		reply, err = boxes.FetchRange(r.now(), path.Channel, m)
	case *wire.CheckIn:
		reply = boxes.CheckIn(r.now(), path.Channel, m, room).Reply
	case *wire.Upload:
		reply = boxes.Upload(r.now(), path.Channel, m, room).Reply
	}
	r.ok(err)
	return reply
}

// serve lets a moment pass, and returns the reply if the device reads or checks in.
func (c *postbox) serve() *wire.CheckedIn {
	r := c.owner.rig
	r.elapsed += 100 * time.Millisecond
	for _, s := range c.owner.flush().Sends {
		if reply, ok := r.answer(c.Boxes, c.path, s.Message).(*wire.CheckedIn); ok {
			c.owner.Scheduler.Receive(c.path, reply)
			return reply
		}
	}
	return nil
}

// A dead peer's deposit can be read again after every check-in, and with it a receipt from before a reset.
func TestOldReceiptSetsOffNoEndlessCheckIns(t *testing.T) {
	r, d := newRig(t, 2)
	box, checkIns := newPostbox(d[0]), 0
	old := wire.Receipt{Box: box.path.Channel, Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{1}, Counter: 1}}}
	old.Sign(r.servers[box.path.Server.Key])
	deposit := &format.Letter{Receipts: []format.Receipt{{Receipt: old}}}
	box.open()
	for range 600 {
		if box.serve() != nil {
			checkIns++
			d[0].Scheduler.Receive(box.path, &wire.Packet{Data: steal(d[1]).seal(d[0], deposit)})
		}
	}
	// The first read and check-in, and the read that finds the reset.
	if checkIns > 3 || len(d[0].found(findings.ServerReset)) != 1 {
		t.Fatalf("%d check-ins in a minute, and the findings %v", checkIns, d[0].Replica.Findings.Newest())
	}
}

// A peer with a gap may want chunks, which only its letter says. One that wants none need not be read twice.
func TestDepositThatWantsNothingIsReadOnce(t *testing.T) {
	_, d := newRig(t, 2)
	box, peer := newPostbox(d[0]), steal(d[1])
	s := steal(d[0]).statementIn(d[1].envelopes()[0])
	s.Rows[0].Gap = 1
	letter := &format.Letter{Statement: format.NewStatement(peer.Replica.Vault(), s, peer.keys.Link.Sign).Raw}
	box.CheckIn(box.owner.rig.now(), box.path.Channel, &wire.CheckIn{
		Slot: wire.NewSlot(crypt.Secret{}.SigningKey("slot"), box.path.Channel, 1, peer.seal(d[0], letter)),
	}, mailbox.Ample())
	for i, want := range []int{1, 0} {
		box.open()
		if reply := box.serve(); reply == nil || len(reply.Slots) != want {
			t.Fatalf("check-in %d did not bring %d deposits: %v", i+1, want, reply)
		}
	}
}

// A mailbox may forget a box that nobody has used for 400 days, whatever it once signed.
func TestStoredReceiptExpires(t *testing.T) {
	for days, resets := range map[int]int{100: 1, 401: 0} {
		r, d := newRig(t, 2)
		box := newPostbox(d[0])
		old := wire.Receipt{Box: box.path.Channel, Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{1}, Counter: 1}}}
		old.Sign(r.servers[box.path.Server.Key])
		d[0].take(steal(d[1]).seal(d[0], &format.Letter{Receipts: []format.Receipt{{Receipt: old}}}))
		r.elapsed += time.Duration(days) * 24 * time.Hour
		if box.open(); box.serve() == nil || len(d[0].found(findings.ServerReset)) != resets {
			t.Errorf("after %d days: %v", days, d[0].Replica.Findings.Newest())
		}
	}
}

func TestDepositThatExpiresEarlyIsLoggedAndBlamesNobody(t *testing.T) {
	for days, logged := range map[int]int{1: 1, 8: 0} {
		r, d := newRig(t, 2)
		box := newPostbox(d[0])
		box.open()
		box.serve()
		slot := wire.NewSlot(crypt.Secret{}.SigningKey("slot"), box.path.Channel, 1, d[1].envelopes()[0])
		box.CheckIn(r.now().Add(-8*24*time.Hour), box.path.Channel, &wire.CheckIn{Slot: slot}, mailbox.Ample())
		r.elapsed += time.Duration(days) * 24 * time.Hour
		if box.open(); box.serve() == nil {
			t.Fatal("no check-in")
		}
		if out := d[0].flush(); len(out.Rejections) != logged || len(d[0].found(findings.ServerFault)) > 0 {
			t.Errorf("%d days after the last check-in: %v and %v", days, out.Rejections, d[0].Replica.Findings.Newest())
		}
	}
}

func TestASlotCountsOnlyForASyncThatHasReadItsMailbox(t *testing.T) {
	r, d := newRig(t, 2)
	box := newPostbox(d[0])
	slot := wire.NewSlot(crypt.Secret{}.SigningKey("slot"), box.path.Channel, 1, d[1].envelopes()[0])
	box.CheckIn(r.now(), box.path.Channel, &wire.CheckIn{Slot: slot}, mailbox.Ample())
	for _, read := range []bool{true, false} {
		d[0].put("mail") // so that no earlier word of the peer's answers this round
		r.elapsed += time.Second
		sync := d[0].Scheduler.Inquire()
		box.open()
		for _, s := range d[0].flush().Sends {
			if reply := r.answer(box.Boxes, box.path, s.Message); read && reply != nil {
				d[0].Scheduler.Receive(box.path, reply)
			}
		}
		d[0].flush()
		if found := sync.Verdict().Missing[0].HasSlot; found != read {
			t.Errorf("the mailbox was read: %v, and the slot counts: %v", read, found)
		}
		sync.End()
	}
}

func TestADepositThatExpiresEarlySpeaksForNobody(t *testing.T) {
	r, d := newRig(t, 2)
	box := newPostbox(d[0])
	deposit := func(counter uint64) {
		slot := wire.NewSlot(crypt.Secret{}.SigningKey("slot"), box.path.Channel, counter, d[1].envelopes()[0])
		box.CheckIn(r.now(), box.path.Channel, &wire.CheckIn{Slot: slot}, mailbox.Ample())
	}
	found := func(fastClock time.Duration) bool {
		d[0].put("mail") // so that no earlier word of the peer's answers this round
		r.elapsed += time.Second
		sync := d[0].Scheduler.Inquire()
		defer sync.End()
		box.open()
		for _, s := range d[0].flush().Sends {
			r.elapsed += fastClock // for the mailbox alone
			reply := r.answer(box.Boxes, box.path, s.Message)
			if r.elapsed -= fastClock; reply != nil {
				d[0].Scheduler.Receive(box.path, reply)
			}
		}
		d[0].flush()
		peer := sync.Verdict().Missing[0] // The other mailbox is never read.
		return peer.HasSlot && peer.Short.Got == 1
	}
	if deposit(1); !found(0) {
		t.Fatal("a fresh deposit did not speak for its writer")
	}
	d[1].put("bank")
	deposit(1 << 62) // past any offset
	for read := range 2 {
		if found(8 * 24 * time.Hour) {
			t.Errorf("read %d took a withheld deposit for its writer's word", read+1)
		}
	}
	before := d[0].Replica.Peers.All()[0].Stated.Counter
	if !found(0) || d[0].Replica.Peers.All()[0].Stated.Counter == before {
		t.Error("the deposit was not read once the mailbox would show it")
	}
}

// A mailbox must not escape its receipt being passed on by hanging up after a deposit.
func TestReceiptIsSharedAfterAReconnection(t *testing.T) {
	_, d := newRig(t, 2)
	box := newPostbox(d[0])
	d[0].put("bank")
	box.open()
	for range 10 {
		box.serve()
	}
	d[0].Scheduler.Down(box.path)
	box.open()
	box.serve()
	_, greeting := d[1].wake()
	for _, packet := range d[0].hear(box.path, greeting) {
		if packet[0] != callTag && steal(d[1]).letterIn(packet).Receipts != nil {
			return
		}
	}
	t.Fatal("the receipt was not passed on")
}

// A mailbox that has moved has a connection for each edition, and their answers can cross.
func TestAnAnswerIsHeldOnlyAgainstWhatCameBeforeItsRequest(t *testing.T) {
	for name, crossed := range map[string]bool{"the answers cross": true, "the mailbox goes back": false} {
		r, d := newRig(t, 2)
		box, x := newPostbox(d[0]), exchange.New(d[0].Replica, rand.Reader)
		_, key, _ := ed25519.GenerateKey(nil)
		deposit := func(boxes *mailbox.Boxes, counter uint64) {
			r.answer(boxes, box.path, &wire.CheckIn{Slot: wire.NewSlot(key, box.path.Channel, counter, []byte("head"))})
		}
		ask := func(boxes *mailbox.Boxes) (take func()) {
			conn := x.Mailbox(box.path, crypt.Secret{})
			reply := r.answer(boxes, box.path, conn.Read(false, false)).(*wire.CheckedIn)
			return func() { r.ok(conn.TakeAnswer(reply).Err) }
		}
		deposit(box.Boxes, 1)
		slow := ask(box.Boxes)
		deposit(box.Boxes, 2)
		if ask(box.Boxes)(); !crossed {
			restored := r.boxes(box.path)
			deposit(restored, 1)
			slow = ask(restored)
		}
		if slow(); (d[0].Replica.Boxes.Box(box.path.Channel).Setback == nil) != crossed {
			t.Errorf("%s: the mailbox is taken to have lost data: %t", name, crossed)
		}
	}
}
