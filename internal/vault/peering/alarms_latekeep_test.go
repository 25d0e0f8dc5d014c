package peering_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/trust"
)

// Neither can know that it never agreed, but the keep would have the remover's word.
func TestARestoredDeviceAndANewcomerRefuseAKeepWithoutProof(t *testing.T) {
	t.Parallel()
	laptop, nas, keep := holdLateEdit(t, func(*replicatest.Device) {})
	restored := putBack(laptop, nas)
	tablet, _ := restored.Invite("tablet")
	for range 3 {
		replicatest.Meet(restored, tablet)
	}
	nas.ShowsChain(tablet)
	for _, d := range []*replicatest.Device{laptop, restored, tablet} {
		if nas.Send(d, keep); d.HasKept() || d.OpenFinding(findings.FalseKeep) == "" {
			t.Errorf("the %s has stored the keep, or has no alarm", d.Self().Name)
		}
		d.ExpectHeld("late")
	}
}

// putBack returns a device as it is now, after a peer has seen a later edit of it and has refilled it.
func putBack(d, peer *replicatest.Device) *replicatest.Device {
	old := d.Reopened()
	d.Put("mail")
	replicatest.Meet(d, peer)
	replicatest.Meet(old, peer)
	return old
}

func TestAKeepIsProvedOnlyByTheRemoversWordOnItsCheckpoint(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 4)
	laptop, nas, phone, tablet := all[0], all[1], all[2], all[3]
	laptop.Overrules(phone.ID())
	phone.Put("late")
	phone.Put("junk")
	phone.Purge("junk")
	phone.Background.WriteCheckpoint()
	phone.Step()
	replicatest.Meet(phone, nas, tablet) // They use the thief's checkpoint, since they have not heard.
	unaware := tablet.Statement()
	if len(unaware.Uses) == 0 {
		t.Fatal("the tablet does not use the checkpoint")
	}
	replicatest.Meet(laptop, nas, tablet)
	inItsName := unaware.Statement
	inItsName.Device = laptop.ID()
	forged := format.NewStatement(laptop.Vault(), inItsName, func(format.Hash) format.Signature { return format.Signature{} })
	cut := format.Cut{Device: phone.ID(), Tips: nas.Graph().Tips(phone.ID())}
	for name, proof := range map[string][]byte{"another's": unaware.Raw, "a forged": forged.Raw, "an unrelated": laptop.Statement().Raw, "no": {1}} {
		op := &format.Op{Cuts: []format.Cut{cut}, After: trust.HashesOf(nas.Roster().Get(phone.ID()).Removals), Exact: true, Agreed: [][]byte{proof}}
		keep := nas.Forge(format.Header{Kind: format.Keep, Parents: nas.Graph().Frontier(), Op: op})
		victim := tablet.Reopened()
		if nas.Send(victim, nas.Enclose(new(format.Letter), []*format.Revision{keep}, nil)); victim.HasKept() {
			v.Errorf("%s statement has proved the keep", name)
		}
	}
}

// New keys were never asked, and nor was a newcomer, so no keep can have the word of either.
func TestAFalseKeepPastARenewalIsRefusedOrInDoubtEverywhere(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	replicatest.Meet(all...)
	thief := phone.Reopened()
	v.OK(phone.Renew(crypt.NewDevice(rand.Reader, "phone"), crypt.Wrapped{}, false))
	phone.Step()
	thief.Put("late")
	replicatest.Meet(thief, nas)
	replicatest.Meet(phone, laptop)
	replicatest.Meet(laptop, nas)
	laptop = putBack(laptop, nas)
	laptop.ExpectHeld("late")
	cut := format.Cut{Device: thief.ID(), Tips: nas.Graph().Tips(thief.ID())}
	op := &format.Op{Cuts: []format.Cut{cut}, After: trust.HashesOf(nas.Roster().Get(thief.ID()).Removals), Exact: true}
	keep := nas.Forge(format.Header{Kind: format.Keep, Parents: nas.Graph().Frontier(), Op: op})
	letter := nas.Enclose(new(format.Letter), []*format.Revision{keep}, nil)
	if nas.Send(laptop, letter); laptop.HasKept() {
		t.Fatal("the restored device has stored the keep")
	}
	tablet, _ := laptop.Invite("tablet")
	for range 3 {
		replicatest.Meet(laptop, tablet)
	}
	nas.Send(tablet, letter)
	replicatest.Meet(laptop, tablet)
	expectDoubt(tablet.HasKept(), laptop, tablet)
	knownbug.Shows(t, "a-late-edit-can-still-apply", replicatest.WrongIf(tablet.HasKept(), "the keep is stored"))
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
