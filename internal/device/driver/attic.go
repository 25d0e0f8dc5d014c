package driver

import (
	"cmp"
	"errors"
	"slices"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/txn"
)

// clearAttic deletes the erased history and the earlier stores whose time is up. It must be called under the lock.
func (d *Driver) clearAttic(expired []string) {
	if d.store.ReadOnly() {
		return
	}
	d.folder.Expire(d.core.Replica.Eraser.TimeKept)
	names, err := d.folder.Attic()
	if err == nil {
		err = d.folder.RemoveFromAttic(append(slices.DeleteFunc(names, d.core.Replica.Eraser.KeepsInAttic), expired...)...)
	}
	if err != nil {
		d.options.Logger.Warn("cannot delete erased history whose time is up", "error", err)
	}
}

// adoptEarlierAttic fetches the attachments of purged records from the stores that release 0.4.0 set aside, before
// retireEarlier seals those. The vault must open whatever comes of it. It needs the lock.
func (d *Driver) adoptEarlierAttic() {
	d.unadopted = nil
	stores, _ := d.options.Storage.Earlier(d.options.Dir)
	if len(stores) == 0 || d.store.ReadOnly() {
		return
	}
	files, _ := d.folder.Attic()
	for _, name := range stores {
		if len(d.core.Replica.Rejoiner.UnnotedAttic(files)) == 0 {
			return
		}
		e, err := d.loadEarlier(name)
		if err == nil {
			err = d.core.Replica.Rejoiner.AdoptAttic(e.core.Replica.Rejoiner, files, d.store.Commit)
		}
		if e.close(); err != nil && !isUseless(err) {
			d.unadopted = append(d.unadopted, name)
			d.options.Logger.Warn("cannot keep the attachments of purged records from the folder's earlier store", "error", err)
		}
	}
}

// Vanished also returns the names of the attic's damaged files. It must be called under the lock.
func (d *Driver) Vanished(paper *crypt.Device, takenBack *int) (*transfer.Vanished, []string, error) {
	if d.unadopted != nil {
		d.adoptEarlierAttic() // There may be room by now.
	}
	files, err := d.folder.Attic()
	if err != nil {
		return nil, nil, err
	}
	files = d.core.Replica.Eraser.AtticToRead(files)
	attic := func(yield func(txn.AtticFile) bool) {
		for _, name := range files {
			data, _ := d.folder.ReadAttic(name) // What cannot be read does not open, and so counts as damaged.
			if !yield(txn.AtticFile{Name: name, Data: data}) {
				return
			}
		}
	}
	// Edits that were erased too early are history that the device lacks, and no choice of the owner's.
	if *takenBack, err = d.core.Replica.Repairer.TakeBack(paper, attic); err != nil {
		return nil, nil, err
	}
	vanished, damaged, err := d.core.Replica.Past.Vanished(paper, attic)
	for i, name := range damaged {
		damaged[i] = storage.AtticFileName(name)
	}
	return vanished, damaged, err
}

// ForgetPurged makes every purge final, unless editCount is given and is out of date.
func (d *Driver) ForgetPurged(editCount *int) error {
	return d.View(func(c *core.Core) error {
		if editCount != nil && *editCount != c.Replica.Horizon.EditCount() {
			return errs.Also(errors.New("an edit has come meanwhile, and it may be a purge"), storage.ErrChanged)
		}
		if c.Replica.Joining() {
			return replica.ErrJoining // The earlier store may be the only whole copy.
		}
		c.Replica.Current.WatchRecords()
		// The files that this step makes are not in the folder yet.
		names, err := d.folder.Attic()
		if err == nil {
			err = c.Replica.Eraser.EmptyAttic(names...)
		}
		// Until the new line is durable, the old one needs its floor.
		if err = cmp.Or(d.Flush(), err); err != nil {
			return err
		}
		return errors.Join(d.folder.RemoveKept(), d.folder.RemoveFromAttic(names...))
	})
}
