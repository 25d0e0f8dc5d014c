package replica_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAPeersSnapshotGoesToTheAtticWithoutWhatIsFinal(t *testing.T) {
	t.Parallel()
	for _, locked := range []bool{false, true} {
		v, all := replicatest.NewVault(t, 3)
		v.Timeout = true
		laptop := all[0]
		purge := func(d *replicatest.Device, path string) {
			d.Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.Wall, rand.Reader, path) })
		}
		meetDaily := func(days int, some ...*replicatest.Device) {
			for range days {
				v.Wall += (25 * time.Hour).Milliseconds()
				for _, d := range some {
					replicatest.Meet(some...)
					d.Background.WriteCheckpoint()
					d.Step()
				}
				replicatest.Meet(some...)
			}
		}
		laptop.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, v.Wall, rand.Reader, edit.Change{Path: "secret", Set: map[string]string{"password": "must be gone"}})
		})
		replicatest.Meet(all...)
		purge(laptop, "secret")
		v.OK(laptop.Eraser.EmptyAttic())
		laptop.Step()
		all[1].Put("scrap")
		purge(all[1], "scrap")
		meetDaily(9, all[1:]...)
		if locked {
			laptop.Lock()
		}
		meetDaily(3, all...)
		if locked {
			if !laptop.Horizon.StoresFinalHistory() {
				t.Error("a locked device says that it has erased what it cannot take apart")
			}
			laptop.Unlock(laptop.Keys.Author)
			meetDaily(1, all...)
		}
		if laptop.Horizon.StoresFinalHistory() {
			t.Fatal("the laptop has not erased")
		}
		if bytes.Contains(laptop.Plaintexts(v.Paper, laptop.AtticFiles), []byte("must be gone")) {
			t.Error("the paper key opens the purged password on the laptop")
		}
	}
}

// Only the peer's snapshot has the record, since the checkpoint that supersedes it follows the purge.
func TestAPurgeIsUndoneFromATrimmedSnapshot(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	v.Timeout = true
	laptop := all[0]
	purge := func(d *replicatest.Device, path string) {
		d.Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.Wall, rand.Reader, path) })
		d.Background.WriteCheckpoint()
		d.Step()
	}
	laptop.Put("secret")
	replicatest.Meet(all...)
	purge(laptop, "secret")
	v.OK(laptop.Eraser.EmptyAttic())
	laptop.Step()
	all[1].Put("later")
	all[1].Put("scrap")
	purge(all[1], "scrap")
	for range 9 {
		v.Wall += (25 * time.Hour).Milliseconds()
		replicatest.Meet(all[1:]...)
	}
	replicatest.Meet(all...)
	purge(laptop, "later")
	if replicatest.Meet(all...); laptop.Horizon.StoresFinalHistory() {
		t.Fatal("the laptop has not erased")
	}
	laptop.ExpectUndoable("later")
}
