package browser

import (
	"testing"

	"keystead.example/keystead/internal/app/ops"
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
	approved := x.approved()
	if got := approved.logins("https://forum.example"); len(got) != 1 || got[0].Name != unsure || got[0].Password != "" {
		t.Errorf("the page is given %+v", got)
	}
	x.put("generated/forum.example", set{"url": "forum.example", "password": "unused", "fill rule": "on-request forms-only"})
	if got := approved.logins("https://forum.example"); got[0].Name != unsure {
		t.Errorf("beside a draft the page is given %+v", got)
	}
}
