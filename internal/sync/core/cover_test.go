package core_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/replica"
)

// sharedBox is a mailbox as two of a vault's devices see it.
type sharedBox struct {
	*rig
	box                      *postbox
	readerVault, writerVault *replica.Replica
	reader, writer           *exchange.Exchange
	readers, writers         *exchange.Mailbox
}

func newSharedBox(r *rig, reader, writer *member) *sharedBox {
	s := &sharedBox{rig: r, box: newPostbox(reader), readerVault: reader.Replica, writerVault: writer.Replica, reader: exchange.New(reader.Replica, rand.Reader), writer: exchange.New(writer.Replica, rand.Reader)}
	s.readers, s.writers = s.connect(s.reader), s.connect(s.writer)
	return s
}

func (s *sharedBox) connect(x *exchange.Exchange) *exchange.Mailbox {
	return x.Mailbox(s.box.path, s.readerVault.Places.HomeSecret())
}

func (s *sharedBox) ask(b *exchange.Mailbox, request wire.Message) exchange.Answer {
	a := b.TakeAnswer(s.answer(s.box.Boxes, s.box.path, request).(*wire.CheckedIn))
	s.ok(a.Err)
	return a
}

func (s *sharedBox) read() {
	heads, _ := s.readers.OpenSlots(s.ask(s.readers, s.readers.Read(false, true)))
	s.readers.TakeOffer(s.reader.Peer(s.writerVault.ID()), heads[0])
}

// If two devices each took the other's deposit to be complete, neither would leave an edit for a third that is away.
func TestOnlyACompleteDepositThatWasReadSparesAnother(t *testing.T) {
	for name, c := range map[string]struct{ complete, read bool }{
		"complete, and read":      {true, true},
		"complete, but a notice":  {true, false},
		"incomplete, and read":    {false, true},
		"incomplete, and noticed": {},
	} {
		t.Run(name, func(t *testing.T) {
			r, d := newRig(t, 3)
			s := newSharedBox(r, d[0], d[1])
			// A first deposit shows the reader whose slot is whose.
			s.ask(s.writers, s.writers.CheckIn(exchange.Write{Plan: new(exchange.Plan)}))
			s.read()

			d[0].put("bank")
			meet(d[0], d[1])
			s.writerVault.Statements.Outdate()
			m, _, err := s.reader.OpenLive(s.writer.SealLive(s.writer.Letter(format.Tell), nil, s.writerVault.Peers.All()...))
			r.ok(err)
			s.readerVault.Vet(m, true)
			s.readerVault.Take(m)
			write := exchange.Write{Plan: s.writer.Plan(s.writerVault.Peers.All(), mailbox.DefaultQuota)}
			if c.complete {
				write.Due, write.Inline = write.Plan.Parts, write.Plan.Parts
			}
			deposit := s.writers.CheckIn(write)
			s.ask(s.writers, deposit)
			s.readers.Notice(wire.Position{Slot: deposit.Slot.ID(), Counter: deposit.Slot.Counter})
			if s.readers.Unread(); c.read {
				s.read()
			}
			away := s.reader.Peer(d[2].Replica.ID())
			if got := s.readers.Covers(away); got != (c.complete && c.read) {
				t.Fatalf("the deposit spares another: %v", got)
			}
			r.elapsed += time.Millisecond
			d[0].take(d[2].envelopes()...)
			if s.readers.Covers(away) {
				t.Error("it spares another although its reader has spoken since, and is still behind")
			}
		})
	}
}

// A check-in can reach the mailbox after its connection has ended, or by a second way to the same mailbox.
func TestADeviceKnowsItsOwnLateDeposit(t *testing.T) {
	for _, newerFirst := range []bool{false, true} {
		r, d := newRig(t, 2)
		s := newSharedBox(r, d[0], d[1])
		second := s.connect(s.writer)
		boxes := []*exchange.Mailbox{s.writers, second}
		var requests []*wire.CheckIn
		for _, b := range boxes {
			requests = append(requests, b.CheckIn(exchange.Write{Plan: new(exchange.Plan)}))
		}
		if newerFirst {
			slices.Reverse(boxes)
			slices.Reverse(requests)
		}
		for i, b := range boxes {
			b.OpenSlots(s.ask(b, requests[i]))
		}
		if s.writerVault.IsRestored() {
			t.Errorf("newer first: %v; it takes itself to be restored", newerFirst)
		}
	}
}

// Whether a peer has spoken since a deposit goes by what the depositor had heard, and not by when the reader heard it.
func TestADepositServesAStatementThatItEchoes(t *testing.T) {
	for _, spokeSince := range []bool{false, true} {
		r, d := newRig(t, 3)
		s := newSharedBox(r, d[0], d[1])
		d[1].put("bank")
		meet(d[0], d[1])
		word := d[2].envelopes()
		d[1].take(word...)
		s.writerVault.Statements.Outdate()
		plan := s.writer.Plan(s.writerVault.Peers.All(), mailbox.DefaultQuota)
		s.ask(s.writers, s.writers.CheckIn(exchange.Write{Plan: plan, Due: plan.Parts, Inline: plan.Parts}))

		if r.elapsed += time.Second; spokeSince {
			word = d[2].envelopes()
		}
		d[0].take(word...)
		s.read()
		if s.readers.Covers(s.reader.Peer(d[2].Replica.ID())) == spokeSince {
			t.Errorf("the peer has spoken since: %v, and that is also whether the deposit counts", spokeSince)
		}
	}
}
