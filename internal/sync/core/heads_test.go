package core_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
)

// firstHeads connects a device to empty mailboxes, and returns the check-ins that follow.
func (m *member) firstHeads() (checkIns []*wire.CheckIn) {
	m.Scheduler.SetOnline(true)
	for _, path := range m.flush().Want {
		m.Scheduler.Up(path, &wire.Welcome{Quota: mailbox.DefaultQuota})
	}
	for _, s := range m.flush().Sends {
		if _, ok := s.Message.(*wire.ReadBox); ok {
			m.Scheduler.Receive(s.Path, m.rig.answer(m.rig.boxes(s.Path), s.Path, s.Message))
		}
	}
	for _, s := range m.flush().Sends {
		if request, ok := s.Message.(*wire.CheckIn); ok {
			checkIns = append(checkIns, request)
		}
	}
	return checkIns
}

// No peer has answered, so the head has as many admissions and removals as it may.
func TestAHeadLeavesRoomForEveryPeers(t *testing.T) {
	r, d := newRig(t, 1)
	old := d[0]
	for range 40 {
		old.keys = crypt.NewDevice(rand.Reader, "old")
		r.ok(old.Replica.Renew(old.keys, crypt.Wrapped{}, false))
	}
	for i := range 16 {
		keys := crypt.NewDevice(rand.Reader, fmt.Sprint("new", i))
		r.ok(old.Replica.Admit(keys.Identity, keys.Consent(old.Replica.Vault().Hint(), format.Hash{})))
	}
	checkIns := old.firstHeads()
	if len(checkIns) == 0 {
		t.Fatal("no check-in was sent")
	}
	for _, c := range checkIns {
		if size := len(c.Slot.Head); size*wire.MaxSlots > wire.MaxBoxHeads {
			t.Fatalf("a box has no room for heads of %d bytes", size)
		}
	}
}
