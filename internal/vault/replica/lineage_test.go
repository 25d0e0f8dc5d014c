package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// forEachChain runs a test for ways to change keys up to three times: n is a renewal, r a recovery, and e an earlier release's.
func forEachChain(t *testing.T, test func(t *testing.T, rekey func(*device))) {
	t.Helper()
	for _, chain := range []string{"n", "r", "nn", "nr", "rn", "rr", "nnr", "nrn", "nrr", "rnn", "rnr", "rrn", "rrr", "e", "ne", "en", "ee", "er", "nen", "eee"} {
		t.Run(chain, func(t *testing.T) {
			t.Parallel()
			test(t, func(d *device) {
				for _, step := range chain {
					map[rune]func(){'n': d.renew, 'r': d.recover, 'e': d.recoverAsEarlier}[step]()
				}
				d.vault.wall += time.Minute.Milliseconds()
			})
		})
	}
}

func (d *device) removes(id format.DeviceID) {
	d.vault.Helper()
	d.Tick()
	d.vault.ok(d.Remove(id))
	d.commit()
}

func (d *device) overrules(id format.DeviceID) { d.overrulesKeeping(id) }

func (d *device) overrulesKeeping(id format.DeviceID, keep ...format.DeviceID) {
	d.vault.Helper()
	_, err := d.Overrule(d.vault.paper, id, keep...)
	d.vault.ok(err)
	d.commit()
}

func (d *device) contests() bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Contested && !f.Resolved })
}

func TestARemovalReachesAFolderThroughAnyChainOfNewKeys(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*device)) {
		_, d := newVault(t, 2)
		phone, thief := d[0], d[1]
		old := thief.ID()
		rekey(thief)
		phone.removes(old)
		thief.removes(phone.ID())
		acts := append(thief.Roster().Chain(thief.Self()), thief.Roster().Of(format.Remove)...)
		thief.send(phone, thief.Enclose(new(format.Letter), acts, nil))
		if !phone.Self().Paired() || phone.peer(thief) != nil || !phone.contests() {
			t.Errorf("paired: the phone %v, the thief %v; alarm: %v", phone.Self().Paired(), phone.peer(thief) != nil, phone.contests())
		}
	})
}

func TestAThiefGainsNothingByLeavingOutAnAdmission(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*device)) {
		_, d := newVault(t, 2)
		phone, thief := d[0], d[1]
		old := thief.ID()
		rekey(thief)
		phone.removes(old)
		var admissions []*format.Revision
		for m := thief.Self(); m.ID != old; m = thief.Roster().Predecessor(m.Admission) {
			admissions = slices.Insert(admissions, 0, m.Admission)
		}
		for i := range admissions {
			some := slices.Delete(slices.Clone(admissions), i, i+1)
			thief.send(phone, thief.Enclose(new(format.Letter), some, nil))
			page, err := phone.Open(thief.Seal(thief.Enclose(&format.Letter{Serial: 1}, some, nil), phone.keys.Identity.LinkDH))
			if phone.vault.ok(err); phone.Gate.IsChainPage(page) {
				phone.TakeChainPage(page)
			}
			if len(phone.Peers()) > 0 {
				t.Fatalf("he is paired without admission %d", i)
			}
		}
	})
}

func TestThePaperKeyBringsBackARemoverWithNewKeys(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*device)) {
		_, d := newVault(t, 3)
		laptop, nas, thief := d[0], d[1], d[2]
		old := laptop.ID()
		rekey(laptop)
		laptop.removes(thief.ID())
		thief.put("evil")
		thief.removes(old)
		meet(thief, nas)
		acts := len(nas.Roster().Acts)
		if laptop.tell(nas); !nas.contests() || nas.peer(thief) == nil {
			t.Errorf("alarm: %v; the removed laptop's removal is heeded: %v", nas.contests(), nas.peer(thief) == nil)
		}
		// A roll is stored whoever brings it, with what it rests on.
		if stored := len(nas.Roster().Acts) - acts; stored > 0 && laptop.Roster().Rolls() == nil {
			t.Errorf("%d acts of a removed device were stored", stored)
		}
		// The NAS may know the laptop only by its earlier keys, so the owner uses the paper key on the laptop.
		laptop.overrules(thief.ID())
		if meet(laptop, nas); nas.peer(laptop) == nil || nas.peer(thief) != nil || nas.contests() {
			t.Errorf("paired: the laptop %v, the thief %v; alarm: %v", nas.peer(laptop) != nil, nas.peer(thief) != nil, nas.contests())
		}
		nas.expectNo("evil")
	})
}

func TestThePaperKeyOverrulesAThiefUnderHisNewKeys(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*device)) {
		_, d := newVault(t, 3)
		phone, nas, thief := d[0], d[1], d[2]
		old := thief.ID()
		rekey(thief)
		phone.removes(old)
		thief.removes(phone.ID())
		meet(thief, nas)
		if phone.tell(nas); !nas.contests() {
			t.Error("there is no alarm")
		}
		if nas.overrulesKeeping(thief.ID(), phone.ID()); nas.peer(phone) == nil || nas.peer(thief) != nil {
			t.Errorf("paired: the phone %v, the thief %v", nas.peer(phone) != nil, nas.peer(thief) != nil)
		}
	})
}

func TestAnApprovalAppliesWhatADeviceWroteBeforeItsRenewals(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, nas)
	for _, path := range []string{"first", "second"} {
		phone.put(path)
		phone.renew()
	}
	meet(laptop, phone, nas)
	desktop.removes(laptop.ID())
	meet(desktop, nas)
	desktop.expectNo("first")
	desktop.vault.ok(desktop.Approve(phone.ID()))
	desktop.commit()
	meet(desktop, nas, phone)
	for _, on := range []*device{desktop, nas, phone} {
		if on.expect("first", "second"); len(on.Peers()) != 2 {
			t.Errorf("%s has %d peers", on.Self().Name, len(on.Peers()))
		}
	}
}

func TestAnApprovalLeavesTheOriginalOfACopySuspended(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, nas)
	original := phone.ID()
	phone.keys = crypt.NewDevice(rand.Reader, "copy")
	v.ok(phone.Renew(phone.keys, crypt.Wrapped{}, true))
	phone.commit()
	meet(laptop, phone, nas)
	desktop.removes(laptop.ID())
	meet(desktop, nas)
	if v.ok(desktop.Approve(phone.ID())); desktop.Roster().Get(original).Paired() {
		t.Error("the original is paired too")
	}
}

func TestAFolderThatIsPairedAgainIsNoWitnessUntilItSpeaksAnew(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.put("bank")
	meet(laptop, phone)
	heir := crypt.NewDevice(rand.Reader, "heir")
	v.ok(laptop.Admit(heir.Identity, heir.Consent(laptop.Vault().Hint(), format.Hash{1}), phone.ID()))
	laptop.removes(heir.Identity.ID())
	if laptop.Reporter.Status().LocalOnly != 1 {
		t.Error("the edit is synced to a folder that is gone")
	}
	if meet(laptop, phone); laptop.Reporter.Status().LocalOnly != 0 {
		t.Error("only a copy was paired again, but the original's word does not count")
	}
}

func TestASecondRecoveryAnswersARemovalThatTheFirstHadMissed(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, nas := d[0], d[1]
	nas.removes(laptop.ID())
	v.wall += time.Minute.Milliseconds()
	laptop.recover()
	laptop.put("between")
	m, err := laptop.Open(nas.Letters.Dismissal(laptop.keys.Identity.LinkDH, nas.Roster().Of(format.Remove)))
	if v.ok(err); laptop.Vet(m, true) {
		laptop.Take(m)
	}
	if !slices.ContainsFunc(laptop.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Unpaired && f.Detail == findings.Recovered }) {
		t.Error("the laptop is not told why it is out")
	}
	laptop.recover()
	if meet(laptop, nas); nas.peer(laptop) == nil {
		t.Fatal("the second recovery does not stand")
	}
	nas.expect("between")
}
