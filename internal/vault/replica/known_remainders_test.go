package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/compaction/final"
)

func TestALockedDeviceListsAPurgeUnderAThiefWhoWroteNoCheckpoint(t *testing.T) {
	t.Parallel()
	run := func(holdsBack bool) error {
		v, d := newVault(t, 3)
		thief, writer, locked := d[0], d[1], d[2]
		writer.put("bank")
		meet(d...)
		locked.Lock()
		thief.purge("bank")
		meet(d...)
		if !holdsBack {
			writer = thief
		}
		v.wall += time.Hour.Milliseconds()
		meet(d...)
		writer.Tick()
		writer.expect()
		writer.Aside.WriteCheckpoint()
		writer.commit()
		if meet(d...); locked.Attic.Lasts() == 0 {
			t.Fatal("nothing was erased")
		}
		notes, err := locked.reopened().Eraser.Purges()
		if v.ok(err); !slices.ContainsFunc(notes, func(n final.PurgeNote) bool { return n.Author == thief.ID() }) {
			return errors.New("no purge is listed under the thief")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatalf("with the thief's own checkpoint: %v", err)
	}
	if err := run(true); err != nil {
		t.Error(err)
	}
}
