package core_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/status"
)

func (m *member) lacks(reason status.Reason) bool {
	return slices.ContainsFunc(m.Replica.Reporter.Lacks(), func(l status.Lack) bool { return l.Reason == reason })
}

func TestAnExpiredSlotOfUnknownOwnerExcusesNobodyUntilItsNextWord(t *testing.T) {
	r, d := newRig(t, 2)
	post := postOffice{}
	d[0].put("bank")
	post.turn(d[0]) // The other has never read a mailbox.
	r.elapsed += 8 * 24 * time.Hour
	if v := post.turn(d[1]); v.Reached() || len(v.Missing) != 1 || d[1].has("bank") {
		t.Errorf("reached %v, with %d unheard and %d excused", v.Reached(), len(v.Missing), len(v.Excused))
	}
	post.turn(d[0])
	if v := post.turn(d[1]); !v.Reached() || !d[1].has("bank") {
		t.Error("the author's next sync has not ended that")
	}
}

func TestASlotThatExpiredBeforeAPairingFailsNoNewcomer(t *testing.T) {
	r, d := newRig(t, 2)
	post := postOffice{}
	post.turn(d[1])
	post.turn(d[0])
	r.elapsed += 8 * 24 * time.Hour
	newcomer := d[0].pair("newcomer")
	for range 2 {
		r.elapsed += 4 * 24 * time.Hour
		post.turn(d[0])
		if v := post.turn(newcomer); !v.Reached() {
			t.Fatalf("%d are unheard", len(v.Missing))
		}
	}
}

func TestADeviceThatARestoredPeerHasForgottenKnowsThatItMayBeBehind(t *testing.T) {
	_, d := newRig(t, 2)
	post := postOffice{}
	post.turn(d[0])
	restored := d[0].copy()
	newcomer := d[1].pair("newcomer")
	meet(d[0], d[1], newcomer)
	post.turn(d[0])
	post.turn(newcomer)
	d[0].put("bank")
	post.turn(d[0])

	post.turn(restored)
	if post.turn(newcomer); !newcomer.has("bank") && !newcomer.lacks(status.Unopened) {
		t.Fatal("it lacks the left edit, and has no doubt")
	}
	for range 3 {
		post.turn(restored)
		post.turn(d[1])
		post.turn(newcomer)
	}
	if !newcomer.has("bank") || newcomer.lacks(status.Unopened) {
		t.Error("it has not caught up")
	}
}

func TestNoClockEndsTheDoubtOfAnEditThatItsOwnSlotAnnounced(t *testing.T) {
	r, d := newRig(t, 2)
	post := postOffice{}
	post.turn(d[0])
	restored, forgetful := d[0].copy(), d[1].copy()
	d[0].put("bank")
	meet(d[0], d[1])
	d[0].put("mail")
	post.turn(d[0])

	post.turn(restored) // Both are put back, so "bank" is nowhere.
	meet(restored, forgetful)
	meet(restored, forgetful)
	for _, days := range []int{0, 8} {
		r.elapsed += time.Duration(days) * 24 * time.Hour
		if post.turn(restored); !restored.lacks(status.TwinAhead) {
			t.Errorf("after %d days it lacks only %+v", days, restored.Replica.Reporter.Lacks())
		}
	}
}
