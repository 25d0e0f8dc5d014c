package core_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAFalseNoticeIsRejectedThoughTheAnswerIsToo(t *testing.T) {
	r, d := newRig(t, 2)
	s := newSharedBox(r, d[0], d[1])
	writer := newPostbox(d[1])
	writer.Boxes = s.box.Boxes
	d[1].put("mail")
	writer.open()
	for range 100 {
		writer.serve()
	}

	s.readers.Notice(wire.Position{Slot: wire.SlotID{1}, Counter: 1})
	reply := s.answer(s.box.Boxes, s.box.path, s.readers.Read(false, true)).(*wire.CheckedIn)
	reply.Slots[0].Head = []byte("altered")
	if a := s.readers.TakeAnswer(reply); a.Err == nil || len(a.FalseNotices) != 1 {
		t.Errorf("the answer is rejected as %v, and the notice as %v", a.Err, a.FalseNotices)
	}
}
