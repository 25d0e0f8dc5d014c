package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// forEachChain runs a test for ways to change keys up to three times: n is a renewal, r a recovery, and e an earlier release's.
func forEachChain(t *testing.T, test func(t *testing.T, rekey func(*replicatest.Device))) {
	t.Helper()
	for _, chain := range []string{"n", "r", "nn", "nr", "rn", "rr", "nnr", "nrn", "nrr", "rnn", "rnr", "rrn", "rrr", "e", "ne", "en", "ee", "er", "nen", "eee"} {
		t.Run(chain, func(t *testing.T) {
			t.Parallel()
			test(t, func(d *replicatest.Device) {
				for _, step := range chain {
					map[rune]func(){'n': d.TakeNewKeys, 'r': d.Recovers, 'e': func() { recoverAsEarlier(d) }}[step]()
				}
				d.World.Wall += time.Minute.Milliseconds()
			})
		})
	}
}

func contests(d *replicatest.Device) bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Contested && !f.Resolved })
}

func TestARemovalReachesAFolderThroughAnyChainOfNewKeys(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*replicatest.Device)) {
		_, d := replicatest.NewVault(t, 2)
		phone, thief := d[0], d[1]
		old := thief.ID()
		rekey(thief)
		phone.Removes(old)
		thief.Removes(phone.ID())
		acts := append(thief.Roster().Chain(thief.Self()), thief.Roster().Of(format.Remove)...)
		thief.Send(phone, thief.Enclose(new(format.Letter), acts, nil))
		if !phone.Self().Paired() || phone.Peer(thief) != nil || !contests(phone) {
			t.Errorf("paired: the phone %v, the thief %v; alarm: %v", phone.Self().Paired(), phone.Peer(thief) != nil, contests(phone))
		}
	})
}

func TestAThiefGainsNothingByLeavingOutAnAdmission(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*replicatest.Device)) {
		_, d := replicatest.NewVault(t, 2)
		phone, thief := d[0], d[1]
		old := thief.ID()
		rekey(thief)
		phone.Removes(old)
		var admissions []*format.Revision
		for m := thief.Self(); m.ID != old; m = thief.Roster().Predecessor(m.Admission) {
			admissions = slices.Insert(admissions, 0, m.Admission)
		}
		for i := range admissions {
			some := slices.Delete(slices.Clone(admissions), i, i+1)
			thief.Send(phone, thief.Enclose(new(format.Letter), some, nil))
			page, err := phone.Envelopes.Open(thief.Envelopes.Seal(thief.Enclose(&format.Letter{Serial: 1}, some, nil), phone.Keys.Identity.LinkDH))
			if phone.World.OK(err); phone.Gate.IsChainPage(page) {
				phone.TakeChainPage(page)
			}
			if len(phone.Peers.All()) > 0 {
				t.Fatalf("he is paired without admission %d", i)
			}
		}
	})
}

func TestThePaperKeyBringsBackARemoverWithNewKeys(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*replicatest.Device)) {
		_, d := replicatest.NewVault(t, 3)
		laptop, nas, thief := d[0], d[1], d[2]
		old := laptop.ID()
		rekey(laptop)
		laptop.Removes(thief.ID())
		thief.Put("evil")
		thief.Removes(old)
		replicatest.Meet(thief, nas)
		acts := len(nas.Roster().Acts)
		if laptop.Tell(nas); !contests(nas) || nas.Peer(thief) == nil {
			t.Errorf("alarm: %v; the removed laptop's removal is heeded: %v", contests(nas), nas.Peer(thief) == nil)
		}
		// A roll is stored whoever brings it, with what it rests on.
		if stored := len(nas.Roster().Acts) - acts; stored > 0 && laptop.Roster().Rolls() == nil {
			t.Errorf("%d acts of a removed device were stored", stored)
		}
		// The NAS may know the laptop only by its earlier keys, so the owner uses the paper key on the laptop.
		laptop.Overrules(thief.ID())
		if replicatest.Meet(laptop, nas); nas.Peer(laptop) == nil || nas.Peer(thief) != nil || contests(nas) {
			t.Errorf("paired: the laptop %v, the thief %v; alarm: %v", nas.Peer(laptop) != nil, nas.Peer(thief) != nil, contests(nas))
		}
		nas.ExpectNo("evil")
	})
}

func TestThePaperKeyOverrulesAThiefUnderHisNewKeys(t *testing.T) {
	t.Parallel()
	forEachChain(t, func(t *testing.T, rekey func(*replicatest.Device)) {
		_, d := replicatest.NewVault(t, 3)
		phone, nas, thief := d[0], d[1], d[2]
		old := thief.ID()
		rekey(thief)
		phone.Removes(old)
		thief.Removes(phone.ID())
		replicatest.Meet(thief, nas)
		if phone.Tell(nas); !contests(nas) {
			t.Error("there is no alarm")
		}
		if nas.OverrulesKeeping(thief.ID(), phone.ID()); nas.Peer(phone) == nil || nas.Peer(thief) != nil {
			t.Errorf("paired: the phone %v, the thief %v", nas.Peer(phone) != nil, nas.Peer(thief) != nil)
		}
	})
}

func TestAnApprovalAppliesWhatADeviceWroteBeforeItsRenewals(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	for _, path := range []string{"first", "second"} {
		phone.Put(path)
		phone.TakeNewKeys()
	}
	replicatest.Meet(laptop, phone, nas)
	desktop.Removes(laptop.ID())
	replicatest.Meet(desktop, nas)
	desktop.ExpectNo("first")
	desktop.World.OK(desktop.Approve(phone.ID()))
	desktop.Step()
	replicatest.Meet(desktop, nas, phone)
	for _, on := range []*replicatest.Device{desktop, nas, phone} {
		if on.Expect("first", "second"); len(on.Peers.All()) != 2 {
			t.Errorf("%s has %d peers", on.Self().Name, len(on.Peers.All()))
		}
	}
}

func TestAnApprovalLeavesTheOriginalOfACopySuspended(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	original := phone.ID()
	phone.Keys = crypt.NewDevice(rand.Reader, "copy")
	v.OK(phone.Renew(phone.Keys, crypt.Wrapped{}, true))
	phone.Step()
	replicatest.Meet(laptop, phone, nas)
	desktop.Removes(laptop.ID())
	replicatest.Meet(desktop, nas)
	if v.OK(desktop.Approve(phone.ID())); desktop.Roster().Get(original).Paired() {
		t.Error("the original is paired too")
	}
}

func TestAFolderThatIsPairedAgainIsNoWitnessUntilItSpeaksAnew(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.Put("bank")
	replicatest.Meet(laptop, phone)
	heir := crypt.NewDevice(rand.Reader, "heir")
	v.OK(laptop.Admit(heir.Identity, heir.Consent(laptop.Vault().Hint(), format.Hash{1}), phone.ID()))
	laptop.Removes(heir.Identity.ID())
	if laptop.Reporter.Status().LocalOnly != 1 {
		t.Error("the edit is synced to a folder that is gone")
	}
	if replicatest.Meet(laptop, phone); laptop.Reporter.Status().LocalOnly != 0 {
		t.Error("only a copy was paired again, but the original's word does not count")
	}
}

func TestASecondRecoveryAnswersARemovalThatTheFirstHadMissed(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	laptop, nas := d[0], d[1]
	nas.Removes(laptop.ID())
	v.Wall += time.Minute.Milliseconds()
	laptop.Recovers()
	laptop.Put("between")
	m, err := laptop.Envelopes.Open(nas.Meeting.Dismissal(laptop.Keys.Identity.LinkDH, nas.Roster().Of(format.Remove)))
	if v.OK(err); laptop.Vet(m, true) {
		laptop.Take(m)
	}
	if !slices.ContainsFunc(laptop.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Unpaired && f.Detail == findings.Recovered }) {
		t.Error("the laptop is not told why it is out")
	}
	laptop.Recovers()
	if replicatest.Meet(laptop, nas); nas.Peer(laptop) == nil {
		t.Fatal("the second recovery does not stand")
	}
	nas.Expect("between")
}
