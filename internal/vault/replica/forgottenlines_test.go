package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAValueThatItsAuthorReplacedLongAgoStaysReplaced(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, _ *replicatest.Device) { laptop.ChangeOften("mail") })
	if err := tablet.ConflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatAnotherReplacedLongAgoStaysReplaced(t *testing.T) {
	t.Parallel()
	// Pairing the phone is an act, which is never erased and shows what the laptop had seen.
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *replicatest.Device) { tablet.Put("bank") }, nil,
		func(laptop, _ *replicatest.Device) { laptop.ChangeOften("bank") })
	if err := tablet.ConflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatOnlyErasedEditsHadSeenStaysReplaced(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *replicatest.Device) { tablet.Put("bank") }, func(laptop, _ *replicatest.Device) { laptop.Put("between") },
		func(laptop, _ *replicatest.Device) { laptop.ReplaceOften("bank"); laptop.Background.WriteCheckpoint() })
	if err := tablet.ConflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatOnlyErasedEditsHadSeenStaysReplacedUnderAnEarlierReleasesSnapshot(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *replicatest.Device) { tablet.Put("bank") }, func(laptop, _ *replicatest.Device) { laptop.Put("between") },
		func(laptop, _ *replicatest.Device) { laptop.ChangeOften("bank") })
	if err := tablet.ConflictError(); err != nil {
		t.Error(err)
	}
}

// Nothing that is left tells whether the laptop had the tablet's password, so the owner is asked.
func TestALaterValueThatAnEarlierReleasesSnapshotForgotIsInConflictBehindTheNewest(t *testing.T) {
	t.Parallel()
	change := func(_, tablet *replicatest.Device) {
		tablet.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, tablet.World.Wall, rand.Reader, edit.Change{Path: "bank", Set: map[string]string{"password": "later"}})
		})
	}
	tablet, _ := removeFromADrawerAfter(t, func(laptop, tablet *replicatest.Device) { tablet.Put("bank"); change(laptop, tablet) },
		func(laptop, _ *replicatest.Device) { laptop.Put("between") }, func(laptop, _ *replicatest.Device) { laptop.ChangeOften("bank") })
	state, err := tablet.Records()
	tablet.World.OK(err)
	conflicts := state.Conflicts()
	if len(conflicts) != 1 || conflicts[0].Values[0].Value != fmt.Sprint("new", records.FormerDepth+1) || conflicts[0].Values[1].Value != "later" {
		t.Errorf("the conflicts are %+v", conflicts)
	}
}

func TestAValueThatWasNeverSeenStaysInConflictWithManyChanges(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, nil, func(_, tablet *replicatest.Device) {
		tablet.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, tablet.World.Wall, rand.Reader, edit.Change{Path: "mail", Set: map[string]string{"password": "apart"}})
		})
	},
		func(laptop, _ *replicatest.Device) { laptop.ChangeOften("mail") })
	if tablet.ConflictError() == nil {
		t.Error("the tablet's password is gone")
	}
}
