package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// The tablet leaves out the row of a device that a thief has removed. Its reader already knows that removal for void.
func TestAVoidRemovalFillsInAStatement(t *testing.T) {
	v, d := replicatest.NewVault(t, 5)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	nas.Put("bank")
	replicatest.Meet(laptop, thief, nas, tablet)
	laptop.Removes(thief.ID())
	thief.Removes(nas.ID())
	thief.Removes(d[4].ID()) // The row of the latest removal is never left out.
	replicatest.Meet(thief, tablet)
	tablet.Restate()
	stated := *tablet.Statement()
	if stated.Statement.Row(nas.ID()) != nil {
		t.Fatal("the statement leaves nothing out")
	}

	v.OK(laptop.OverruleAsEarlier(v.Paper, thief.ID()))
	replicatest.Meet(laptop, tablet)
	if !laptop.Roster().Get(nas.ID()).Paired() || len(laptop.Roster().Acts) != len(tablet.Roster().Acts) {
		t.Fatal("the laptop does not have the thief's removal as void")
	}
	if !laptop.Trust.Complete(&stated) || stated.Row(nas.ID()) == nil {
		t.Error("the void removal does not fill in the row")
	}
}
