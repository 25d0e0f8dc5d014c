package alarms_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/reports/status"
)

// A device that was put back cannot know that it never agreed, so it takes the keep.
func TestAFalseKeepThatARestoredDeviceTakesIsInDoubtEverywhere(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		laptop, nas, keep := holdLateEdit(t, func(*replicatest.Device) {})
		old := laptop.Reopened()
		laptop.Put("mail")
		if replicatest.Meet(laptop, nas); restored {
			laptop = old
			replicatest.Meet(laptop, nas)
		}
		if nas.Send(laptop, keep); laptop.HasKept() != restored {
			t.Fatalf("restored is %t, and that it has taken the keep %t", restored, laptop.HasKept())
		}
		if !restored {
			laptop.ExpectHeld("late")
			continue
		}
		tablet, _ := laptop.Invite("tablet")
		for range 3 {
			replicatest.Meet(laptop, tablet)
		}
		expectDoubt(true, laptop, tablet)
		knownbug.Shows(t, "a-late-edit-can-still-apply", replicatest.WrongIf(laptop.HasKept(), "the keep is stored"))
	}
}

func TestAFastClockOnThePaperKeyHidesNoLateEdit(t *testing.T) {
	t.Parallel()
	doubts := func(skew time.Duration) bool {
		_, nas := lateEditErasedAfter(t, func(remover, phone *replicatest.Device) {
			remover.World.At(skew, func() { remover.Overrules(phone.ID()) })
		})
		return nas.Doubts(status.PastCut)
	}
	if !doubts(0) {
		t.Fatal("there is no doubt with right clocks")
	}
	if !doubts(time.Hour) {
		t.Fatal("the late edit is a plain answer")
	}
}
