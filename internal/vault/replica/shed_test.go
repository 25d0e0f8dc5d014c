package replica_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/lab/memdisk"
)

// storedBytes is the size of a device's history.
func storedBytes(d *replicatest.Device) (total int) {
	for _, table := range []kv.Table{kv.Log, kv.Bodies, kv.Chunks, kv.Checkpoints} {
		d.World.OK(d.Disk.Sizes(table, func(_ []byte, size int) { total += size }))
	}
	return total
}

// purgeSeparately makes and purges some records, each under a checkpoint of its own, and returns their paths.
func purgeSeparately(d *replicatest.Device, name string, count int) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf("%s%03d", name, i))
		d.Put(paths[i])
		d.Purge(paths[i])
		d.Background.WriteCheckpoint()
		d.Step()
	}
	return paths
}

func TestBesideAnAbsentDeviceEachPurgeCostsTheSame(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const purges, each = 150, 12 << 10 // Most of that is the header, which tells of the latest purges and is stored twice.
	_, d := replicatest.NewVault(t, 3)
	d[0].Put("bank")
	replicatest.Meet(d...)
	var purged []string
	for round := range 2 {
		before := []int{storedBytes(d[0]), storedBytes(d[1])}
		purged = append(purged, purgeSeparately(d[0], fmt.Sprint("junk", round), purges)...)
		replicatest.Meet(d[:2]...)
		for i, was := range before {
			if grown := storedBytes(d[i]) - was; grown > purges*each {
				t.Errorf("in round %d, d%d has grown by %d bytes a purge", round, i, grown/purges)
			}
		}
	}
	d[0] = d[0].Reopened()
	d[0].ExpectWaitFor(d[2])
	replicatest.Meet(d...)
	for i, each := range d {
		if each.StoresEdits() || storedBytes(each) > 200<<10 {
			t.Errorf("d%d stores %d bytes after all have met", i, storedBytes(each))
		}
		each.Expect("bank")
		each.ExpectQuiet()
		each.ExpectUndoable(purged...)
	}
}

func TestTheEditsStandInForShedSnapshots(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	laptop, thief := d[0], d[1]
	laptop.Put("bank")
	replicatest.Meet(d...)
	purged := purgeSeparately(laptop, "junk", 8)
	replicatest.Meet(d[:3]...)
	thief.Purge("bank")
	purgeSeparately(thief, "late", 8)
	d[2].Removes(thief.ID())
	replicatest.Meet(laptop, thief)
	replicatest.Meet(laptop, d[2])

	backup := v.Device(nil, new(memdisk.Tables))
	v.OK(laptop.DumpSigned(func(w kv.Write) error { backup.Disk.Apply(w); return nil }))
	v.OK(backup.LoadBackup())
	laptop = laptop.Reopened()
	laptop.Expect("bank")
	laptop.ExpectUndoable(purged...)
	laptop.Background.WriteCheckpoint()
	replicatest.Meet(laptop, d[2], d[3])
	for _, each := range []*replicatest.Device{laptop, d[2], d[3]} {
		each.Expect("bank")
		each.ExpectQuiet()
	}
	if d[2].StoresEdits() {
		t.Error("the remover has not erased")
	}
}

func TestTheSnapshotAtTheLineIsNotShed(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	d[0].Put("bank")
	purgeSeparately(d[0], "final", 1)
	v.OK(d[0].Eraser.EmptyAttic())
	d[0].Purge("bank")
	purged := append([]string{"bank"}, purgeSeparately(d[0], "junk", 8)...)
	d[0].ExpectUndoable(purged...)
	replicatest.Meet(d...)
	d[0].ExpectUndoable(purged...)
}
