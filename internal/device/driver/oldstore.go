package driver

import "keystead.example/keystead/internal/sync/core"

// GiveWayTo closes both devices, and puts the next one's store in this one's place. It needs this one's lock.
func (d *Driver) GiveWayTo(next *Driver) error {
	if err := d.disarmDamaged(); err != nil {
		return err
	}
	return next.View(func(*core.Core) error {
		err := d.store.Supplant(next.store)
		_, _, _ = next.closeFiles(), d.folder.SettleMove(), d.closeFiles() // Supplant has made durable all that matters.
		return err
	})
}

// OldStore returns the folder with the vault that this device has left, if it still has that. It needs the lock.
func (d *Driver) OldStore() string {
	if !d.hasOldStore {
		return ""
	}
	return d.folder.OldDir()
}

// tendOldStore follows each step, and deletes the store of the vault that was left once no edit is on this device alone. It needs the lock.
func (d *Driver) tendOldStore() {
	r := d.core.Replica
	if !d.hasOldStore || d.store.ReadOnly() || r.Joining() || r.IsRestored() || len(r.Peers.All()) == 0 || r.Newcomers.Missing() > 0 || r.Acks.LocalOnly() > 0 {
		return
	}
	d.hasOldStore = false
	if err := d.folder.DropOld(); err != nil {
		d.options.Logger.Warn("cannot delete the store of the vault that this device has left", "error", err)
	}
}
