package trust_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Which acts arrive first is a matter of timing in a script. Here the removals come alone.
func TestRemovalsAheadOfTheirAdmissionsFillInAStatement(t *testing.T) {
	v, all := replicatest.NewVault(t, 2)
	laptop, sleeper := all[0], all[1]
	var retired []format.DeviceID
	for _, name := range []string{"first", "second"} {
		guest, _ := laptop.Invite(name)
		replicatest.Meet(laptop, guest)
		guest.Put(name)
		replicatest.Meet(laptop, guest)
		v.OK(laptop.Remove(guest.ID()))
		laptop.Step()
		retired = append(retired, guest.ID())
	}
	laptop.Restate()
	stated := *laptop.Statement()
	if stated.Statement.Row(retired[0]) != nil || sleeper.Trust.Complete(&stated) {
		t.Fatal("the statement leaves nothing out")
	}

	removals := slices.DeleteFunc(laptop.Offers.ActsFor(laptop.Peer(sleeper)), func(a *format.Revision) bool { return a.Kind != format.Remove })
	laptop.Letters.Paginate(removals, nil, -1, func(letter *format.Letter, _ bool) { laptop.Send(sleeper, letter) })
	if sleeper.Roster().Get(retired[0]) != nil {
		t.Fatal("the admission has come too")
	}
	if !sleeper.Trust.Complete(&stated) || stated.Row(retired[0]) == nil {
		t.Error("the removals do not fill in the first guest's row")
	}
}
