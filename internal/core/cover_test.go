package core_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/exchange"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/mailbox"
	"keystead.example/keystead/internal/wire"
)

// If two devices each took the other's deposit to be complete, neither would leave an edit for a third that is away.
func TestANoticeShowsOnlyACompleteDepositAsComplete(t *testing.T) {
	for name, c := range map[string]struct{ complete, toldBefore, toldAfter bool }{
		"complete, and told before":      {complete: true, toldBefore: true},
		"incomplete, and told before":    {toldBefore: true},
		"incomplete, and told after":     {toldAfter: true},
		"incomplete, and read elsewhere": {},
	} {
		t.Run(name, func(t *testing.T) {
			r, d := newRig(t, 3)
			box := newPostbox(d[0])
			reader, writer := exchange.New(d[0].Replica, rand.Reader), exchange.New(d[1].Replica, rand.Reader)
			readers, writers := reader.Mailbox(box.path, reader.HomeSecret()), writer.Mailbox(box.path, writer.HomeSecret())
			ask := func(b *exchange.Mailbox, request wire.Message) exchange.Answer {
				a := b.TakeAnswer(r.answer(box.Boxes, box.path, request).(*wire.CheckedIn))
				r.ok(a.Err)
				return a
			}
			tell := func() {
				m, _, err := reader.OpenLive(writer.SealLive(writer.Letter(format.Tell), nil, writer.Peers()...))
				r.ok(err)
				reader.Vet(m, true)
				reader.Take(m)
			}
			// A first deposit shows the reader whose slot is whose.
			ask(writers, writers.CheckIn(exchange.Write{Plan: new(exchange.Plan)}))
			heads, _ := readers.OpenSlots(ask(readers, readers.Read(false, true)))
			readers.TakeOffer(reader.Peer(writer.ID()), heads[0])

			d[0].put("bank")
			meet(d[0], d[1])
			writer.Outdate()
			if c.toldBefore {
				tell()
			}
			write := exchange.Write{Plan: writer.Plan(writer.Peers(), mailbox.DefaultQuota)}
			if c.complete {
				write.Due, write.Inline = write.Plan.Parts, write.Plan.Parts
			}
			deposit := writers.CheckIn(write)
			if c.toldAfter {
				tell()
			} else if !c.toldBefore {
				d[0].take(deposit.Slot.Head)
			}
			readers.Notice(wire.Position{Slot: deposit.Slot.ID(), Counter: deposit.Slot.Counter})
			if readers.Unread(); readers.Covered() != c.complete {
				t.Errorf("the deposit is taken as complete: %v", readers.Covered())
			}
		})
	}
}
