package core_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAFullMailboxIsStillRead(t *testing.T) {
	r, d := newRig(t, 2)
	box := newPostbox(d[0])
	d[0].put("bank")
	box.open()
	refusals, reads := 0, 0
	for step := range 100 {
		r.elapsed += 100 * time.Millisecond
		if step == 50 {
			d[0].Scheduler.Refresh(true)
		}
		out := d[0].flush()
		if slices.Contains(out.Drop, box.path) {
			t.Fatal("the connection was given up")
		}
		for _, s := range out.Sends {
			switch s.Message.(type) {
			case *wire.CheckIn:
				refusals++
				d[0].Scheduler.Receive(box.path, &wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitDisk})
			case *wire.ReadBox:
				reads += min(refusals, 1)
				d[0].Scheduler.Receive(box.path, r.answer(box.Boxes, box.path, s.Message))
			}
		}
	}
	if refusals == 0 || refusals > 5 || reads == 0 {
		t.Errorf("in ten seconds it checked in %d times, and read %d times after the first", refusals, reads)
	}
}

// Other holders take a head's word that its deposit is complete, until the reader shows that it is still behind.
func TestAReaderThatADepositLetDownSaysSo(t *testing.T) {
	r, d := newRig(t, 2)
	writer, reader := newPostbox(d[0]), newPostbox(d[1])
	reader.Boxes = writer.Boxes
	turn := func(box *postbox) (checkIns int) {
		box.open()
		box.owner.Scheduler.Refresh(true)
		for range 100 {
			r.elapsed += 100 * time.Millisecond
			for _, s := range box.owner.flush().Sends {
				if checkIn, ok := s.Message.(*wire.CheckIn); ok {
					checkIns, checkIn.Upload = checkIns+1, nil
				}
				if reply := r.answer(box.Boxes, box.path, s.Message); reply != nil && s.Path == box.path {
					box.owner.Scheduler.Receive(box.path, reply)
				}
			}
		}
		box.owner.Scheduler.Down(box.path)
		return checkIns
	}
	turn(writer)
	turn(reader)
	turn(writer)
	if n := turn(reader); n > 0 {
		t.Fatalf("with nothing to say, it checked in %d times", n)
	}
	d[0].put("bank")
	turn(writer)
	if n := turn(reader); n != 1 || d[1].has("bank") {
		t.Errorf("it checked in %d times, and has the edit: %v", n, d[1].has("bank"))
	}
}
