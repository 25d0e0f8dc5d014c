package replica_test

import "testing"

// The tablet leaves out the row of a device that a thief has removed. Its reader already knows that removal for void.
func TestAVoidRemovalFillsInAStatement(t *testing.T) {
	v, d := newVault(t, 5)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	nas.put("bank")
	meet(laptop, thief, nas, tablet)
	laptop.removes(thief.ID())
	thief.removes(nas.ID())
	thief.removes(d[4].ID()) // The row of the latest removal is never left out.
	meet(thief, tablet)
	tablet.Restate()
	stated := *tablet.Statement()
	if stated.Statement.Row(nas.ID()) != nil {
		t.Fatal("the statement leaves nothing out")
	}

	v.ok(laptop.OverruleAsEarlier(v.paper, thief.ID()))
	meet(laptop, tablet)
	if !laptop.Roster().Get(nas.ID()).Paired() || len(laptop.Roster().Acts) != len(tablet.Roster().Acts) {
		t.Fatal("the laptop does not have the thief's removal as void")
	}
	if !laptop.Complete(&stated) || stated.Row(nas.ID()) == nil {
		t.Error("the void removal does not fill in the row")
	}
}
