package replica_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/lab/memdisk"
)

// storedBytes is the size of a device's history.
func (d *device) storedBytes() (total int) {
	for _, table := range []kv.Table{kv.Log, kv.Bodies, kv.Chunks, kv.Checkpoints} {
		d.vault.ok(d.disk.Sizes(table, func(_ []byte, size int) { total += size }))
	}
	return total
}

// purgeSeparately makes and purges some records, each under a checkpoint of its own, and returns their paths.
func (d *device) purgeSeparately(name string, count int) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf("%s%03d", name, i))
		d.put(paths[i])
		d.purge(paths[i])
		d.Aside.WriteCheckpoint()
		d.commit()
	}
	return paths
}

func TestBesideAnAbsentDeviceEachPurgeCostsTheSame(t *testing.T) {
	t.Parallel()
	const purges, each = 150, 12 << 10 // Most of that is the header, which tells of the latest purges and is stored twice.
	_, d := newVault(t, 3)
	d[0].put("bank")
	meet(d...)
	var purged []string
	for round := range 2 {
		before := []int{d[0].storedBytes(), d[1].storedBytes()}
		purged = append(purged, d[0].purgeSeparately(fmt.Sprint("junk", round), purges)...)
		meet(d[:2]...)
		for i, was := range before {
			if grown := d[i].storedBytes() - was; grown > purges*each {
				t.Errorf("in round %d, d%d has grown by %d bytes a purge", round, i, grown/purges)
			}
		}
	}
	d[0] = d[0].reopened()
	d[0].expectWaitFor(d[2])
	meet(d...)
	for i, each := range d {
		if each.storesEdits() || each.storedBytes() > 200<<10 {
			t.Errorf("d%d stores %d bytes after all have met", i, each.storedBytes())
		}
		each.expect("bank")
		each.expectQuiet()
		each.expectUndoable(purged...)
	}
}

func TestTheEditsStandInForShedSnapshots(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	laptop, thief := d[0], d[1]
	laptop.put("bank")
	meet(d...)
	purged := laptop.purgeSeparately("junk", 8)
	meet(d[:3]...)
	thief.purge("bank")
	thief.purgeSeparately("late", 8)
	d[2].removes(thief.ID())
	meet(laptop, thief)
	meet(laptop, d[2])

	backup := v.device(nil, new(memdisk.Tables))
	v.ok(laptop.DumpSigned(func(w kv.Write) error { backup.disk.Apply(w); return nil }))
	v.ok(backup.LoadBackup())
	laptop = laptop.reopened()
	laptop.expect("bank")
	laptop.expectUndoable(purged...)
	laptop.Aside.WriteCheckpoint()
	meet(laptop, d[2], d[3])
	for _, each := range []*device{laptop, d[2], d[3]} {
		each.expect("bank")
		each.expectQuiet()
	}
	if d[2].storesEdits() {
		t.Error("the remover has not erased")
	}
}

func TestTheSnapshotAtTheLineIsNotShed(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	d[0].put("bank")
	d[0].purgeSeparately("final", 1)
	v.ok(d[0].Eraser.EmptyAttic())
	d[0].purge("bank")
	purged := append([]string{"bank"}, d[0].purgeSeparately("junk", 8)...)
	d[0].expectUndoable(purged...)
	meet(d...)
	d[0].expectUndoable(purged...)
}
