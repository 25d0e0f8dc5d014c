package keystead_test

import (
	"errors"
	"testing"

	"keystead.example/keystead"
)

func TestALockedDeviceCountsWhatAFollowerBringsAsHeld(t *testing.T) {
	virtual(t, testALockedDeviceCountsWhatAFollowerBringsAsHeld)
}

func testALockedDeviceCountsWhatAFollowerBringsAsHeld(t *testing.T) {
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

func TestAPurgeSurvivesWhicheverDeviceFollowsFirst(t *testing.T) {
	virtual(t, testAPurgeSurvivesWhicheverDeviceFollowsFirst)
}

func testAPurgeSurvivesWhicheverDeviceFollowsFirst(t *testing.T) {
	endsWellEitherWay(t, func(purgerFirst bool) error {
		w, laptop, nas, phone := offlineTrio(t)
		w.set(phone, "mail", "secret")
		w.sendBundle(phone, nas)
		w.expect(nas, "mail", "secret")
		w.purge(phone, "mail")
		w.replace(laptop)
		laptop.Connect()
		first, second := nas, phone
		if purgerFirst {
			first, second = phone, nas
		}
		w.ok(w.tryToFollow(laptop, first, "first", true))
		w.converge(laptop, first)
		w.ok(w.tryToFollow(laptop, second, "second", true))
		w.converge(laptop, first, second)
		if w.heldTexts(laptop) != nil {
			w.acceptAll(laptop)
		}
		_, err := laptop.Get("mail")
		if err == nil {
			return errors.New("accepting all brings the purged record back")
		}
		w.is(err, keystead.ErrNotFound)
		return nil
	})
}
