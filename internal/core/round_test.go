package core_test

import (
	"testing"

	"keystead.example/keystead/internal/wire"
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

	d[0].Receive(reader.path, &wire.Changed{Position: wire.Position{Slot: deposit.Slot, Counter: deposit.Counter + 1}})
	d[1].Restate()
	for _, envelope := range d[1].envelopes() {
		r.ok(d[0].Unbundle(envelope))
	}

	d[0].Refresh(true)
	for _, s := range d[0].flush().Sends {
		if _, reads := s.Message.(*wire.ReadBox); reads {
			return
		}
	}
	t.Error("the round does not read the mailbox")
}
