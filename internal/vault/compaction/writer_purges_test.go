package compaction_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAnotherDeviceWritesTheCheckpointOfAPurgeWhoseAuthorDoesNot(t *testing.T) {
	v, d := replicatest.NewVault(t, 2)
	d[0].Put("bank")
	replicatest.Meet(d...)
	d[1].Purge("bank")
	for _, wait := range []time.Duration{0, 61 * time.Minute} {
		v.Wall += wait.Milliseconds()
		replicatest.Meet(d...)
		d[0].Tick()
		d[0].Expect()
		d[0].Background.WriteCheckpoint()
		d[0].Step()
		if replicatest.Meet(d...); (d[0].Attic.Lasts() > 0) != (wait > 0) {
			t.Errorf("after %v the attic lasts %v", wait, d[0].Attic.Lasts())
		}
	}
}

func TestAPurgeIsListedUnderItsAuthorAlsoOnceErased(t *testing.T) {
	v, d := replicatest.NewVault(t, 3)
	thief, unlocked, locked := d[0], d[1], d[2]
	expect := func(d *replicatest.Device, count int) {
		t.Helper()
		notes, err := d.Eraser.Purges()
		if v.OK(err); len(notes) != count || count > 0 && (notes[0].Author != thief.ID() || notes[0].Unsure) {
			t.Errorf("%s lists %+v", d.Keys.Identity.Name, notes)
		}
	}
	unlocked.Put("bank")
	replicatest.Meet(d...)
	expect(unlocked, 0)
	locked.Lock()
	thief.Purge("bank")
	replicatest.Meet(d...)
	expect(unlocked, 1)
	thief.Background.WriteCheckpoint()
	thief.Step()
	if replicatest.Meet(d...); unlocked.Attic.Lasts() == 0 || locked.Attic.Lasts() == 0 {
		t.Fatal("nothing was erased")
	}
	expect(unlocked.Reopened(), 1)
	// It has read neither device's edits, so either may have purged.
	notes, err := locked.Reopened().Eraser.Purges()
	v.OK(err)
	for _, author := range []*replicatest.Device{thief, unlocked} {
		if len(notes) != 2 || !slices.ContainsFunc(notes, func(n erase.PurgeNote) bool { return n.Author == author.ID() && n.Unsure }) {
			t.Errorf("the locked device lists %+v", notes)
		}
	}
	v.OK(unlocked.Eraser.EmptyAttic())
	expect(unlocked, 0)
}
