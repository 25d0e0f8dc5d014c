package mailbox

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// Every device that a vault ever has may write at its first address.
func TestAFullBoxMakesRoomByForgettingDevicesLongGone(t *testing.T) {
	store := &MemStore{}
	b := newTestBoxes(t, store, 100)
	for device := range wire.MaxSlots {
		accepted(t, b.CheckIn(epoch, testBox, deposit(testBox, device, 1, 10, newPart(1, 10)), Ample()).Reply)
	}
	later := epoch.Add(wire.Retention - day)
	before := accepted(t, b.CheckIn(later, testBox, deposit(testBox, 0, 2, 10), Ample()).Reply).Receipt
	refused(t, b.CheckIn(later, testBox, deposit(testBox, wire.MaxSlots, 1, 10), Ample()).Reply, wire.RefusedFull)

	after := accepted(t, b.CheckIn(later.Add(2*day), testBox, deposit(testBox, wire.MaxSlots, 1, 10), Ample()).Reply).Receipt
	if len(after.Marks) != wire.MaxSlots || after.Find(deposit(testBox, 0, 2, 10).Slot.ID()).Counter != 2 {
		t.Errorf("the box has %+v", after.Marks)
	}
	if after.Contradicts(&before) {
		t.Error("an honest mailbox has signed its own conviction")
	}
	if keys := len(store.values); keys != 2+wire.MaxSlots { // the version, the index and the slots
		t.Errorf("%d keys are left", keys)
	}
}
