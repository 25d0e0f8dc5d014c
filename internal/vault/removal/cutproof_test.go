package removal_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func putMany(d *replicatest.Device, prefix string, count int) {
	for i := range count {
		d.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, d.World.Wall, rand.Reader, edit.Change{Path: prefix, Set: map[string]string{"password": fmt.Sprint(i)}})
		})
	}
}

// The tablet is 5,000 edits behind, and the nas a few more than it has said. Neither ever gets the tip.
func TestARemovalAloneProvesItsCut(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	_, d := replicatest.NewVault(t, 4)
	laptop, phone, tablet, nas := d[0], d[1], d[2], d[3]
	phone.Put("bank")
	replicatest.Meet(d...)
	putMany(phone, "busy", 4900)
	replicatest.Meet(laptop, phone, nas)
	phone.Put("mail")
	phone.Tell(nas)
	thief := phone.Reopened()
	thief.Put("evil")
	thief.Tell(nas)
	putMany(phone, "busy", 100)
	replicatest.Meet(laptop, phone)
	laptop.Removes(phone.ID())
	for _, behind := range []*replicatest.Device{tablet, nas} {
		laptop.TellRemovals(behind)
		if behind.Peer(phone) != nil || behind.Removals.Provisional() != nil {
			t.Fatalf("%s has not heard of the removal, or waits for more", behind.Keys.Identity.Name)
		}
	}
	tablet.Reopened().Expect("bank")
	tablet.ExpectHeld()
	nas.Reopened().Expect("bank", "mail")
}

func TestLinksDoNotCrowdRemovalsOutOfALetter(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	_, d := replicatest.NewVault(t, 5)
	laptop, sleeper, stolen := d[0], d[1], d[2:]
	for _, s := range stolen {
		putMany(s, s.Keys.Identity.Name, format.MaxCutLinks)
		replicatest.Meet(laptop, s)
		laptop.Removes(s.ID())
	}
	laptop.TellRemovals(sleeper)
	if len(sleeper.Peers.All()) != 1 {
		t.Errorf("one letter has left %d peers", len(sleeper.Peers.All()))
	}
}

func TestARenewalHoldsNoneOfItsFoldersEdits(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, nas, tablet := d[0], d[1], d[2]
	laptop.Put("synced")
	replicatest.Meet(d...)
	laptop.Put("on the nas")
	laptop.Tell(nas)
	putMany(laptop, "local-only", format.MaxCutLinks+1)
	laptop.TakeNewKeys()
	laptop.Put("between")
	laptop.TakeNewKeys()
	laptop.TellRemovals(tablet)
	tablet.Expect("synced")
	replicatest.Meet(d...)
	for _, each := range d {
		each.Expect("synced", "on the nas", "local-only", "between")
		each.ExpectHeld()
	}
}

func TestARemovalProvesEditsFarBelowItsLinksThatNoPeerHadStated(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	unstated := []string{"bank", "mail", "shop", "work"}
	for _, path := range unstated {
		phone.Put(path)
	}
	phone.Tell(nas)
	thief := phone.Reopened()
	thief.Put("evil")
	thief.Tell(nas)
	putMany(phone, "busy", format.MaxCutLinks+100)
	replicatest.Meet(laptop, phone)
	laptop.Removes(phone.ID())
	laptop.TellRemovals(nas)
	nas = nas.Reopened()
	nas.Expect(unstated...)
	nas.ExpectHeld("evil")
}
