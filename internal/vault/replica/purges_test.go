package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/compaction/final"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func (d *device) purge(path string) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, d.vault.wall, rand.Reader, path) })
}

func TestAnotherDeviceWritesTheCheckpointOfAPurgeWhoseAuthorDoesNot(t *testing.T) {
	v, d := newVault(t, 2)
	d[0].put("bank")
	meet(d...)
	d[1].purge("bank")
	for _, wait := range []time.Duration{0, 61 * time.Minute} {
		v.wall += wait.Milliseconds()
		meet(d...)
		d[0].Tick()
		d[0].expect()
		d[0].Aside.WriteCheckpoint()
		d[0].commit()
		if meet(d...); (d[0].Attic.Lasts() > 0) != (wait > 0) {
			t.Errorf("after %v the attic lasts %v", wait, d[0].Attic.Lasts())
		}
	}
}

func TestAPurgeIsListedUnderItsAuthorAlsoOnceErased(t *testing.T) {
	v, d := newVault(t, 3)
	thief, unlocked, locked := d[0], d[1], d[2]
	expect := func(d *device, count int) {
		t.Helper()
		notes, err := d.Eraser.Purges()
		if v.ok(err); len(notes) != count || count > 0 && (notes[0].Author != thief.ID() || notes[0].Unsure) {
			t.Errorf("%s lists %+v", d.keys.Identity.Name, notes)
		}
	}
	unlocked.put("bank")
	meet(d...)
	expect(unlocked, 0)
	locked.Lock()
	thief.purge("bank")
	meet(d...)
	expect(unlocked, 1)
	thief.Aside.WriteCheckpoint()
	thief.commit()
	if meet(d...); unlocked.Attic.Lasts() == 0 || locked.Attic.Lasts() == 0 {
		t.Fatal("nothing was erased")
	}
	expect(unlocked.reopened(), 1)
	// It has read neither device's edits, so either may have purged.
	notes, err := locked.reopened().Eraser.Purges()
	v.ok(err)
	for _, author := range []*device{thief, unlocked} {
		if len(notes) != 2 || !slices.ContainsFunc(notes, func(n final.PurgeNote) bool { return n.Author == author.ID() && n.Unsure }) {
			t.Errorf("the locked device lists %+v", notes)
		}
	}
	v.ok(unlocked.Eraser.EmptyAttic())
	expect(unlocked, 0)
}
