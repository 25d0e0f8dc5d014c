package erase_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestALockedDeviceListsAPurgeUnderAThiefWhoWroteNoCheckpoint(t *testing.T) {
	t.Parallel()
	run := func(holdsBack bool) error {
		v, d := replicatest.NewVault(t, 3)
		thief, writer, locked := d[0], d[1], d[2]
		writer.Put("bank")
		replicatest.Meet(d...)
		locked.Lock()
		thief.Purge("bank")
		replicatest.Meet(d...)
		if !holdsBack {
			writer = thief
		}
		v.Wall += time.Hour.Milliseconds()
		replicatest.Meet(d...)
		writer.Tick()
		writer.Expect()
		writer.Background.WriteCheckpoint()
		writer.Step()
		if replicatest.Meet(d...); locked.Attic.Lasts() == 0 {
			t.Fatal("nothing was erased")
		}
		notes, err := locked.Reopened().Eraser.Purges()
		if v.OK(err); !slices.ContainsFunc(notes, func(n erase.PurgeNote) bool { return n.Author == thief.ID() }) {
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
