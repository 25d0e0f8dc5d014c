package driver

import (
	"time"

	"keystead.example/keystead/internal/device/marks"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/keys"
)

// OpenSnapshot returns a driver that only reads. It has no store, and so is never flushed. Forget closes it.
// seemsRolledBack says that the marks are ahead of the snapshot, and that the device did not know.
func OpenSnapshot(o Options, snapshot storage.Snapshot) (d *Driver, seemsRolledBack bool, err error) {
	d = onlyReading(o)
	if d.core, err = core.Open(d.configFor(snapshot)); err != nil {
		return nil, false, err
	}
	d.core.Replica.Rollback.HeedLoss()
	known := d.core.Replica.IsRestored()
	d.marks.Check(d.core, machine{d})
	if snapshot.Behind() {
		d.core.Replica.Rollback.FoundBehind()
	}
	return d, d.core.Replica.IsRestored() && !known, nil
}

// OpenDamaged is OpenSnapshot for what a damaged folder still has. outdated reports whether that has been written to since.
func OpenDamaged(o Options, failed storage.Snapshot) (d *Driver, outdated func() bool, err error) {
	d = onlyReading(o)
	var left storage.Remains
	if left, d.core, err = d.salvageInMemory(failed.SalvageInMemory); err != nil {
		return nil, nil, err
	}
	return d, left.Outdated, nil
}

func onlyReading(o Options) *Driver {
	return &Driver{options: o, marks: marks.New(o.Storage.Marks(o.StateDir), o.Dir, o.Logger), started: time.Now(), guard: keys.LinkGuard{Optional: true}}
}

// Forget drops the keys and records of a driver on a snapshot.
func (d *Driver) Forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed, d.core = true, nil
}
