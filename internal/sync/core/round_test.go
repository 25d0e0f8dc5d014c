package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A read that only a notice calls for is dropped once other news explains the notice. A round's own read is not.
func TestARoundReadsAMailboxWhoseNoticeIsExplained(t *testing.T) {
	r, d := newRig(t, 2)
	reader, writer := newPostbox(d[0]), newPostbox(d[1])
	writer.Boxes = reader.Boxes
	d[1].put("mail")
	settle := func(box *postbox) (last *wire.CheckedIn) {
		for range 100 {
			if reply := box.serve(); reply != nil {
				last = reply
			}
		}
		return last
	}
	writer.open()
	deposit := settle(writer).Receipt.Marks[0]
	reader.open()
	settle(reader)

	d[0].Scheduler.Receive(reader.path, &wire.Changed{Position: wire.Position{Slot: deposit.Slot, Counter: deposit.Counter + 1}})
	d[1].Replica.Restate()
	for _, envelope := range d[1].envelopes() {
		r.ok(d[0].Scheduler.Unbundle(envelope))
	}

	d[0].Scheduler.Refresh(true)
	for _, s := range d[0].flush().Sends {
		if _, reads := s.Message.(*wire.ReadBox); reads {
			return
		}
	}
	t.Error("the round does not read the mailbox")
}

// A disk that was put back, and has left no deposit since, has no other sign of the peer that it has forgotten.
func TestADeviceAsksWhoseDepositItHasRead(t *testing.T) {
	r, d := newRig(t, 1)
	restored := d[0].copy()
	forgotten := d[0].pair("phone")
	meet(d[0], forgotten)
	writer, reader := newPostbox(forgotten), newPostbox(restored)
	reader.Boxes = writer.Boxes
	writer.open()
	for range 100 {
		writer.serve()
	}

	reader.open()
	read := false
	for range 10 {
		r.elapsed += 100 * time.Millisecond
		for _, s := range restored.flush().Sends {
			if _, asks := s.Message.(*wire.Packet); asks && read {
				return
			} else if reply, ok := r.answer(reader.Boxes, reader.path, s.Message).(*wire.CheckedIn); ok {
				read = read || len(reply.Slots) > 0
				restored.Scheduler.Receive(reader.path, reply)
			}
		}
	}
	t.Errorf("it asks nobody; that it has read the deposit is %t", read)
}
