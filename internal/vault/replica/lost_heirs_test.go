package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// leftByANewcomer returns the owner and a thief whom it has removed, and the admission and edit of a device that it has not heard of.
func leftByANewcomer(t *testing.T, sponsorIsThief bool) (owner, thief *replicatest.Device, admission, edit *format.Revision) {
	_, d := replicatest.NewVault(t, 3)
	owner, thief, sponsor := d[0], d[1], d[2]
	if sponsorIsThief {
		sponsor = thief
	}
	newcomer, _ := sponsor.Invite("newcomer")
	replicatest.Meet(sponsor, newcomer)
	newcomer.Put("left")
	owner.Removes(thief.ID())
	return owner, thief, newcomer.Self().Admission, newcomer.LastEdit(t)
}

func TestAnHeirsEditIsHeldAndItsAdmissionIsNotStored(t *testing.T) {
	owner, thief, admission, edit := leftByANewcomer(t, true)
	takeLeft(owner, thief, admission, edit)
	owner.ExpectHeld("left")
	owner.ExpectNo("left")
	if owner.Roster().Get(edit.Author) != nil || owner.Graph().Holds(edit.Ref()) {
		t.Error("more than a copy is stored")
	}
}

func TestASoundDevicesNewcomerIsNoHeir(t *testing.T) {
	owner, thief, admission, edit := leftByANewcomer(t, false)
	takeLeft(owner, thief, admission, edit)
	owner.ExpectHeld()
}

func TestAForgedAdmissionMakesNoHeir(t *testing.T) {
	owner, thief, admission, edit := leftByANewcomer(t, true)
	raw := admission.Raw
	raw.Sig[0] ^= 1
	forged, err := format.ParseRevision(owner.Roster().Paper.Admission.Hash, raw)
	if err != nil {
		t.Fatal(err)
	}
	takeLeft(owner, thief, forged, edit)
	owner.ExpectHeld()
}
