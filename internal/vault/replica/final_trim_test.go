package replica_test

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

func TestAPeersSnapshotGoesToTheAtticWithoutWhatIsFinal(t *testing.T) {
	t.Parallel()
	for _, locked := range []bool{false, true} {
		v, all := newVault(t, 3)
		v.timeout = true
		laptop := all[0]
		purge := func(d *device, path string) {
			d.edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.wall, rand.Reader, path) })
		}
		meetDaily := func(days int, some ...*device) {
			for range days {
				v.wall += (25 * time.Hour).Milliseconds()
				for _, d := range some {
					meet(some...)
					d.Aside.WriteCheckpoint()
					d.commit()
				}
				meet(some...)
			}
		}
		laptop.edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, v.wall, rand.Reader, edit.Change{Path: "secret", Set: map[string]string{"password": "must be gone"}})
		})
		meet(all...)
		purge(laptop, "secret")
		v.ok(laptop.Eraser.EmptyAttic())
		laptop.commit()
		all[1].put("scrap")
		purge(all[1], "scrap")
		meetDaily(9, all[1:]...)
		if locked {
			laptop.Lock()
		}
		meetDaily(3, all...)
		if locked {
			if !laptop.Final.StoresFinalHistory() {
				t.Error("a locked device says that it has erased what it cannot take apart")
			}
			laptop.Unlock(laptop.keys.Author)
			meetDaily(1, all...)
		}
		if laptop.Final.StoresFinalHistory() {
			t.Fatal("the laptop has not erased")
		}
		if bytes.Contains(laptop.Plaintexts(v.paper, laptop.attic), []byte("must be gone")) {
			t.Error("the paper key opens the purged password on the laptop")
		}
	}
}

// Only the peer's snapshot has the record, since the checkpoint that supersedes it follows the purge.
func TestAPurgeIsUndoneFromATrimmedSnapshot(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	v.timeout = true
	laptop := all[0]
	purge := func(d *device, path string) {
		d.edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.wall, rand.Reader, path) })
		d.Aside.WriteCheckpoint()
		d.commit()
	}
	laptop.put("secret")
	meet(all...)
	purge(laptop, "secret")
	v.ok(laptop.Eraser.EmptyAttic())
	laptop.commit()
	all[1].put("later")
	all[1].put("scrap")
	purge(all[1], "scrap")
	for range 9 {
		v.wall += (25 * time.Hour).Milliseconds()
		meet(all[1:]...)
	}
	meet(all...)
	purge(laptop, "later")
	if meet(all...); laptop.Final.StoresFinalHistory() {
		t.Fatal("the laptop has not erased")
	}
	laptop.expectUndoable("later")
}
