package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// changeOften replaces a password more often than an earlier release's snapshot remembers, and leaves such a checkpoint to erase to.
func (d *device) changeOften(path string) {
	d.replaceOften(path)
	state, err := d.Records()
	d.vault.ok(err)
	state.KeepFormerDepth()
	d.Aside.WriteCheckpoint()
}

func (d *device) replaceOften(path string) {
	for i := range records.FormerDepth + 2 {
		d.edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, d.vault.wall, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": fmt.Sprint("new", i)}})
		})
	}
	d.purge("leaked")
}

func (d *device) conflictError() error {
	state, err := d.Records()
	d.vault.ok(err)
	if _, conflicts, _ := state.Counts(); conflicts > 0 {
		return fmt.Errorf("%d records are in conflict", conflicts)
	}
	return nil
}

func TestAValueThatItsAuthorReplacedLongAgoStaysReplaced(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, _ *device) { laptop.changeOften("mail") })
	if err := tablet.conflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatAnotherReplacedLongAgoStaysReplaced(t *testing.T) {
	t.Parallel()
	// Pairing the phone is an act, which is never erased and shows what the laptop had seen.
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *device) { tablet.put("bank") }, nil,
		func(laptop, _ *device) { laptop.changeOften("bank") })
	if err := tablet.conflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatOnlyErasedEditsHadSeenStaysReplaced(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *device) { tablet.put("bank") }, func(laptop, _ *device) { laptop.put("between") },
		func(laptop, _ *device) { laptop.replaceOften("bank"); laptop.Aside.WriteCheckpoint() })
	if err := tablet.conflictError(); err != nil {
		t.Error(err)
	}
}

func TestAValueThatOnlyErasedEditsHadSeenStaysReplacedUnderAnEarlierReleasesSnapshot(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, func(_, tablet *device) { tablet.put("bank") }, func(laptop, _ *device) { laptop.put("between") },
		func(laptop, _ *device) { laptop.changeOften("bank") })
	if err := tablet.conflictError(); err != nil {
		t.Error(err)
	}
}

// Nothing that is left tells whether the laptop had the tablet's password, so the owner is asked.
func TestALaterValueThatAnEarlierReleasesSnapshotForgotIsInConflictBehindTheNewest(t *testing.T) {
	t.Parallel()
	change := func(_, tablet *device) {
		tablet.edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, tablet.vault.wall, rand.Reader, edit.Change{Path: "bank", Set: map[string]string{"password": "later"}})
		})
	}
	tablet, _ := removeFromADrawerAfter(t, func(laptop, tablet *device) { tablet.put("bank"); change(laptop, tablet) },
		func(laptop, _ *device) { laptop.put("between") }, func(laptop, _ *device) { laptop.changeOften("bank") })
	state, err := tablet.Records()
	tablet.vault.ok(err)
	conflicts := state.Conflicts()
	if len(conflicts) != 1 || conflicts[0].Values[0].Value != fmt.Sprint("new", records.FormerDepth+1) || conflicts[0].Values[1].Value != "later" {
		t.Errorf("the conflicts are %+v", conflicts)
	}
}

func TestAValueThatWasNeverSeenStaysInConflictWithManyChanges(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawerAfter(t, nil, func(_, tablet *device) {
		tablet.edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, tablet.vault.wall, rand.Reader, edit.Change{Path: "mail", Set: map[string]string{"password": "apart"}})
		})
	},
		func(laptop, _ *device) { laptop.changeOften("mail") })
	if tablet.conflictError() == nil {
		t.Error("the tablet's password is gone")
	}
}
