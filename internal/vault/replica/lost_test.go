package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/status"
)

func TestWhatIsTakenFromARemovedDevicesSlotIsBounded(t *testing.T) {
	for name, taken := range map[string]servers.Share{"bytes": {Bytes: 32<<20 - 1}, "revisions": {Revisions: 4095}} {
		t.Run(name, func(t *testing.T) {
			_, d := replicatest.NewVault(t, 3)
			owner, thief, lost := d[0], d[1], d[2]
			page := &replica.Mail{Letter: new(format.Letter), Sender: thief.Self()}
			for _, path := range []string{"first", "second"} {
				thief.Put(path)
				page.ParsedRevisions = append(page.ParsedRevisions, thief.LastEdit(t))
			}
			owner.Removes(thief.ID())
			lost.Put("honest")
			owner.Removes(lost.ID())
			slots := &servers.Abandoned{Lost: true, Shares: map[format.DeviceID]servers.Share{thief.ID(): taken}}
			owner.TakeAbandoned(slots, page)
			owner.Step()
			owner.ExpectHeld("first")
			owner.ExpectNo("first")

			owner.TakeAbandoned(slots, &replica.Mail{Letter: new(format.Letter), Sender: lost.Self(), ParsedRevisions: []*format.Revision{lost.LastEdit(t)}})
			owner.Step()
			owner.ExpectHeld("first", "honest")
			givesUp(t, owner, status.Sealed)
		})
	}
}

func hasDoubt(d *replicatest.Device, reason status.Reason) bool {
	return slices.ContainsFunc(d.Reporter.Lacks(), func(l status.Lack) bool { return l.Reason == reason })
}

// givesUp wants a doubt, which the owner's word then ends.
func givesUp(t *testing.T, d *replicatest.Device, reason status.Reason) {
	t.Helper()
	if !hasDoubt(d, reason) {
		t.Fatalf("the doubts are %v, without %s", d.Reporter.Lacks(), reason)
	}
	d.World.OK(d.Acknowledge(string(reason)))
	if d.Step(); hasDoubt(d, reason) {
		t.Errorf("the doubt %s stays", reason)
	}
}

// leftUnderANewKey returns the owner of a device that has made a content key, saved under it, and been removed unheard.
func leftUnderANewKey(t *testing.T) (owner, thief *replicatest.Device, grant, edit *format.Revision) {
	_, d := replicatest.NewVault(t, 3)
	owner, thief = d[0], d[1]
	thief.Removes(d[2].ID())
	thief.Put("left")
	owner.Removes(thief.ID())
	return owner, thief, newGrant(thief, owner), thief.LastEdit(t)
}

// newGrant returns the first Keys revision that one device has and another lacks.
func newGrant(has, lacks *replicatest.Device) *format.Revision {
	grants := has.Roster().Of(format.Keys)
	return grants[slices.IndexFunc(grants, func(g *format.Revision) bool { return !lacks.Graph().Holds(g.Ref()) })]
}

func takeLeft(owner, thief *replicatest.Device, pages ...*format.Revision) {
	slots := &servers.Abandoned{Writer: thief.ID(), Lost: true}
	for _, rev := range pages {
		owner.TakeAbandoned(slots, &replica.Mail{Letter: new(format.Letter), Sender: thief.Self(), ParsedRevisions: []*format.Revision{rev}})
		owner.Step()
	}
}

func TestALostDevicesKeyOpensItsEditAndIsNotKept(t *testing.T) {
	owner, thief, grant, edit := leftUnderANewKey(t)
	takeLeft(owner, thief, grant, edit)
	owner.ExpectHeld("left")
	owner.ExpectNo("left")
	owner.Put("later")
	if owner.HasContentKey(*grant.Op.Fresh) || owner.Graph().Holds(grant.Ref()) || owner.CarriedEntries() > 0 {
		t.Error("the key or its grant is kept")
	}
}

func TestALostDevicesEditWaitsForAGrantThatIsReadLater(t *testing.T) {
	owner, thief, grant, edit := leftUnderANewKey(t)
	takeLeft(owner, thief, edit)
	if !hasDoubt(owner, status.NoKey) {
		t.Error("an edit with no key raises no doubt")
	}
	takeLeft(owner, thief, grant)
	owner.ExpectHeld("left")
}

func TestAThiefsUselessGrantLeavesOnlyADoubtThatTheOwnerCanEnd(t *testing.T) {
	for name, spoil := range map[string]func(g *format.Grant, owner format.DeviceID){
		"rubbish": func(g *format.Grant, _ format.DeviceID) { g.Sealed = make([]byte, len(g.Sealed)) },
		"to the paper key alone": func(g *format.Grant, owner format.DeviceID) {
			if g.To == owner {
				g.IDs = []format.KeyID{{1}}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner, thief, grant, edit := leftUnderANewKey(t)
			for i := range grant.Op.Grants {
				spoil(&grant.Op.Grants[i], owner.ID())
			}
			givesUp(t, owner, status.Unswept) // It has no mailbox.
			if takeLeft(owner, thief, thief.Forge(grant.Header)); len(owner.Reporter.Lacks()) > 0 {
				t.Errorf("the grant alone leaves the doubts %v", owner.Reporter.Lacks())
			}
			takeLeft(owner, thief, edit)
			owner.ExpectHeld()
			if lacks := owner.Reporter.Lacks(); len(lacks) != 1 {
				t.Errorf("the edit leaves the doubts %v", lacks)
			}
			givesUp(t, owner, status.NoKey)
			if lacks := owner.Reporter.Lacks(); len(lacks) > 0 || owner.CarriedEntries() > 0 {
				t.Errorf("%d entries wait, with the doubts %v", owner.CarriedEntries(), lacks)
			}
		})
	}
}

func TestAThiefsGrantDoesNotCostAnotherLostDevicesEdit(t *testing.T) {
	_, d := replicatest.NewVault(t, 4)
	owner, lost, thief := d[0], d[1], d[2]
	lost.Removes(d[3].ID())
	lost.Put("left")
	grant := newGrant(lost, owner)
	owner.Recovers()
	owner.Removes(lost.ID())
	owner.Removes(thief.ID())
	takeLeft(owner, lost, grant, lost.LastEdit(t))
	rubbish := format.Grant{To: owner.ID(), IDs: []format.KeyID{*grant.Op.Fresh}, Sealed: grant.Op.Grants[0].Sealed}
	forged := thief.Forge(format.Header{Kind: format.Keys, Op: &format.Op{Grants: []format.Grant{rubbish}}})
	takeLeft(owner, thief, forged, lost.LastEdit(t))
	thief.Put("other")
	takeLeft(owner, thief, thief.LastEdit(t))
	owner.Recovers()
	owner.ExpectHeld("left", "other")
}
