package keystead_test

import (
	"errors"
	"testing"
)

func TestALockedDeviceCountsWhatAFollowerBringsAsHeld(t *testing.T) {
	t.Parallel()
	endsWellEitherWay(t, func(locked bool) error {
		w, laptop, phone := offlinePair(t)
		w.set(phone, "bank", "new")
		w.replace(laptop)
		laptop.Connect()
		nas := w.pair(laptop, w.blank(), "nas")
		if w.converge(laptop, nas); locked {
			nas.Lock()
		}
		w.ok(w.tryToFollow(laptop, phone, "d1", true))
		w.converge(laptop, phone, nas)
		if len(w.heldTexts(laptop)) == 0 {
			t.Fatal("the phone's edit is not held")
		}
		if w.status(nas).Held == 0 {
			return errors.New("the NAS stores a held password, and counts none")
		}
		return nil
	})
}
