package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/internal/sync/schedule"
	"keystead.example/keystead/internal/vault/findings"
)

// A device keeps a convicted mailbox open until its peer says that it has the proof. Here every live answer is lost, as
// one that goes by the liar is. The peer must then say so in its slot, even if the deposit has echoed its greeting.
func TestAProofThatComesInADepositIsAcknowledged(t *testing.T) {
	t.Parallel()
	run := func(greetingArrives bool) error {
		r, d := newRig(t, 2)
		author, peer, liar := d[0], d[1], r.list.Mailboxes[0]
		author.Scheduler.SetOnline(true)
		want := author.flush().Want
		path := want[slices.IndexFunc(want, func(p wire.Path) bool { return p.Server == r.list.Mailboxes[1] })]
		boxes := r.boxes(path)
		answer := func(m *member, sends []schedule.Send) {
			for _, s := range sends {
				if reply := r.answer(boxes, path, s.Message); reply != nil {
					m.Scheduler.Receive(path, reply)
				}
			}
		}
		serve := func(m *member, d time.Duration) {
			for end := r.elapsed + d; r.elapsed < end; r.elapsed += 50 * time.Millisecond {
				out := m.flush()
				if answer(m, out.Sends); out.Moved && m == author {
					want = out.Want
				}
			}
		}
		connect := func(m *member) {
			m.Scheduler.SetOnline(true)
			m.flush()
			m.Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
		}
		connect(peer)
		serve(peer, 30*time.Second) // An empty slot would be written in any case.

		peer = peer.copy()
		connect(peer)
		firstRead := peer.flush().Sends
		if greetingArrives {
			author.take(peer.envelopes()...)
		}
		var receipts [2]format.Receipt
		for i := range receipts {
			receipts[i].Receipt = wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{byte(i)}, Counter: 1}}}
			receipts[i].Sign(r.servers[liar.Key])
		}
		author.Replica.Convict(liar, receipts[0], receipts[1])
		connect(author)
		author.Scheduler.Refresh(true)
		serve(author, 500*time.Millisecond)
		answer(peer, firstRead)
		if serve(peer, time.Minute); len(peer.found(findings.ServerFault)) == 0 {
			t.Fatal("the proof has not come")
		}

		author.Scheduler.Refresh(false)
		serve(author, 30*time.Second)
		if slices.ContainsFunc(want, func(p wire.Path) bool { return p.Server == liar }) {
			return errors.New("its author keeps the convicted mailbox open")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatalf("with no echo in the deposit: %v", err)
	}
	if err := run(true); err != nil {
		t.Errorf("with an echo in the deposit: %v", err)
	}
}
