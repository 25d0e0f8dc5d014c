package letters_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestARemovalReachesAFolderThatWasPairedAgain(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.Removes(phone.ID())
	heir := nas.AdmitsAgain(phone.ID())
	replicatest.Meet(laptop, nas)
	for _, each := range []*replicatest.Device{laptop, nas} {
		if each.Roster().Get(heir).Standing() != membership.Suspended {
			t.Fatalf("%s has not suspended the removed folder", each.Self().Name)
		}
	}
	laptop.World.OK(laptop.Approve(heir))
	if replicatest.Meet(laptop, nas); !nas.Roster().Get(heir).Paired() {
		t.Error("the approval has not paired it")
	}
}

func TestARemovalReachesAFolderThatWasPairedAgainAfterARoll(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.Recovers()
	replicatest.Meet(d...)
	laptop.Removes(phone.ID())
	heir := nas.AdmitsAgain(phone.ID())
	if replicatest.Meet(laptop, nas); nas.Roster().Get(heir).Paired() {
		t.Error("the removed folder is paired")
	}
}

func TestARemovalReachesAFolderThatWasRenewedAndPairedAgain(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		_, d := replicatest.NewVault(t, 3)
		laptop, phone, nas := d[0], d[1], d[2]
		laptop.Removes(phone.ID())
		phone.TakeNewKeys()
		if replicatest.Meet(phone, nas); heard {
			replicatest.Meet(laptop, nas)
		}
		heir := nas.AdmitsAgain(phone.ID())
		if replicatest.Meet(laptop, nas); laptop.Roster().Get(heir).Paired() != heard {
			t.Errorf("the sponsor had heard: %v, and the folder is paired: %v", heard, !heard)
		}
	}
}

func TestARemovalReachesAFolderThatWasPairedAgainTwice(t *testing.T) {
	t.Parallel()
	for _, approved := range []bool{false, true} {
		v, d := replicatest.NewVault(t, 3)
		laptop, phone, nas := d[0], d[1], d[2]
		laptop.Removes(phone.ID())
		first := nas.AdmitsAgain(phone.ID())
		if approved {
			replicatest.Meet(laptop, nas)
			v.OK(nas.Approve(first))
		}
		second := crypt.NewDevice(rand.Reader, "second")
		v.OK(nas.Admit(second.Identity, second.Consent(nas.Vault().Hint(), format.Hash{1}), first))
		if replicatest.Meet(laptop, nas); laptop.Roster().Get(second.Identity.ID()).Paired() != approved {
			t.Errorf("the first pairing was approved: %v, and the folder is paired: %v", approved, !approved)
		}
	}
}

func TestARemovalSuspendsAFolderPairedAgainBesideAnEarlierRelease(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	nas.Envelopes.SetRelease("keystead 0.6.0")
	replicatest.Meet(laptop, nas)
	laptop.Removes(phone.ID())
	heir := nas.AdmitsAgain(phone.ID())
	if replicatest.Meet(laptop, nas); laptop.Roster().Get(heir).Paired() {
		t.Error("the removed folder is paired")
	}
}

func TestAFolderStaysPairedAgainIfItsSponsorOrRemoverKnew(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 4)
	laptop, phone, nas, tablet := d[0], d[1], d[2], d[3]
	first := nas.AdmitsAgain(phone.ID())
	replicatest.Meet(laptop, nas)
	laptop.Removes(phone.ID())
	laptop.Removes(tablet.ID())
	if replicatest.Meet(laptop, nas); !nas.Roster().Get(first).Paired() {
		t.Fatal("removing its earlier identity has suspended a folder")
	}
	nas.Removes(first)
	second := nas.AdmitsAgain(tablet.ID())
	if replicatest.Meet(laptop, nas); !laptop.Roster().Get(second).Paired() {
		t.Error("a removed folder cannot be paired again")
	}
}

func TestARecoveredDevicesEarlierEditsOutliveItsSponsorAndItsPairingsDoNot(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	desktop, laptop, nas := d[0], d[1], d[2]
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	phone.Put("bank")
	watch, _ := phone.Invite("watch")
	replicatest.Meet(phone, watch)
	thief := phone.Reopened()
	thief.Put("evil")
	thief.Tell(nas)
	phone.Recovers()
	replicatest.Meet(laptop, phone, nas)
	desktop.Removes(laptop.ID())
	if replicatest.Meet(desktop, nas, phone); desktop.Peer(phone) == nil || desktop.Peer(watch) != nil {
		t.Fatal("the recovered phone is not paired, or the watch is")
	}
	desktop.Expect("bank")
	desktop.ExpectHeld("evil")
	_, err := desktop.Overrule(v.Paper, laptop.ID())
	v.OK(err)
	desktop.Expect("bank")
	desktop.ExpectHeld("evil")
}

func TestADismissalReachesBackOverALongChainToItsSigner(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	for range 70 {
		laptop.TakeNewKeys()
	}
	laptop.Removes(tablet.ID())
	laptop.SendDismissal(tablet)
	for range 2 {
		request, err := laptop.Envelopes.Open(tablet.Meeting.AskForChain(laptop.Self().LinkDH))
		laptop.World.OK(err)
		m, err := tablet.Envelopes.Open(laptop.Meeting.NextChainPage(request))
		laptop.World.OK(err)
		for _, a := range m.ParsedActs {
			if a.Kind == format.Remove && a.Whole() {
				t.Fatal("a removed device is given an address")
			}
		}
		if tablet.Gate.IsChainPage(m) {
			tablet.TakeChainPage(m)
		} else if tablet.Vet(m, true) {
			tablet.Take(m)
		}
		tablet.Step()
	}
	if tablet.Self().Paired() {
		t.Error("the tablet takes itself for paired")
	}
}
