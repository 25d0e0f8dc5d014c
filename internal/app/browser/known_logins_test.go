package browser

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/knownbug"
)

func TestALoginThatIsOnlyHeldGetsANotice(t *testing.T) {
	x, phone := newPair(t)
	x.stop()
	tablet := x.pair("tablet")
	x.start()
	putOn(x.rig, phone, "forum", set{"url": "forum.example", "username": "ada", "password": "too late"})
	x.carry(phone)
	x.ok(tablet.RemoveDevice("phone"))
	x.carry(tablet)
	if do(x.rig, ops.Status, ops.None{}).Held == 0 {
		t.Fatal("the phone's login is not held")
	}
	var wrong error
	if m := x.approved().lookUp("https://forum.example"); m.ErrorCode == 15 {
		wrong = errors.New("the host says that there are no logins")
	} else {
		x.want(m, 0)
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}

func TestAnUpdateOfTheNameAloneLeavesANewerPassword(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.put("bank", bankLogin)
	x := r.approved()
	uuid := x.logins(bank)[0].UUID
	r.put("bank", set{"password": "newer"})
	x.want(x.save(uuid, bank, "ann", "hunter2"), 0)
	var wrong error
	if slices.Contains(do(r, ops.Get, "bank").Conflicts, "password") {
		wrong = errors.New("the page's old password is in conflict with the newer one")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
