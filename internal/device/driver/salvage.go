package driver

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/members/keys"
	"keystead.example/keystead/internal/vault/recovery/salvage"
	"keystead.example/keystead/internal/vault/replica"
)

// ReadFolder opens the folder's vault, and salvages it first if it is damaged. The caller must close the store.
func (d *Driver) ReadFolder() (*store.Store, *core.Core, error) {
	disk, c, err := d.readFolderAsItIs()
	damaged := errors.Is(err, kv.ErrDamaged) && !errors.Is(err, keys.ErrLost) || err == nil && disk.HasBrokenTail()
	if !damaged && !store.IsDiskFault(err) {
		return disk, c, err
	}
	_ = disk.Close() // Nothing was written.
	d.options.Logger.Error("the store cannot be read whole", "error", err)
	// Without the last record of its tail a store still opens, as one that is behind.
	if failure := d.salvage(damaged); failure != nil && err != nil {
		if errors.Is(failure, keys.ErrLost) {
			return disk, nil, failure
		} else if errors.Is(failure, kv.ErrDamaged) || !damaged {
			return disk, nil, err
		}
		return disk, nil, fmt.Errorf("%w; to salvage it, open a copy of the folder where that can be written, with room for another: %w", err, failure)
	}
	return d.readFolderAsItIs()
}

func (d *Driver) readFolderAsItIs() (disk *store.Store, c *core.Core, err error) {
	if disk, err = d.folder.Open(); err == nil {
		c, err = d.readCore(disk)
	}
	return disk, c, err
}

func (d *Driver) readCore(disk *store.Store) (*core.Core, error) {
	c, err := core.Open(d.Config(disk))
	if errors.Is(err, kv.ErrNoVault) {
		return nil, fmt.Errorf("%w: it has no keys", kv.ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	if l := c.Replica.Rollback.Loss(); l != nil && !l.Raised && !l.Whole {
		_ = c.Replica.Readback.FindRot() // It notes the chunks that are to be fetched again.
	}
	c.Replica.Rollback.HeedLoss()
	return c, nil
}

// salvage puts what is left of the folder's vault in its place. It changes nothing unless that can be loaded.
// A store that is not known to be damaged is left as it is, unless it has a bad block.
func (d *Driver) salvage(damaged bool) error {
	left, err := d.folder.Salvage(salvage.TableOf)
	if err != nil {
		return err
	} else if !damaged && !left.BadBlocks {
		return left.Close()
	}
	err = replica.Salvage(replica.Remains{Disk: left.Store, Others: left.Others, Latest: left.Latest, Whole: left.Whole})
	if err == nil {
		_, err = d.readCore(left.Store)
	}
	if err == nil {
		err = left.Replace(d.options.Now())
	}
	return errors.Join(err, left.Close())
}

// keepSpares gives each act its spare. If that fails, the next start tries again. It needs the lock.
func (d *Driver) keepSpares() {
	due, err := salvage.SparesDue(d.store)
	if err == nil && due != nil {
		err = d.store.Commit(due)
	}
	if err != nil {
		d.options.Logger.Warn("cannot store a second copy of the acts", "error", err)
	}
}

// disarmDamaged comes before a passphrase or an unlock key ends, which must not go on opening a damaged store that is kept.
func (d *Driver) disarmDamaged() error {
	if err := d.folder.WipeFromDamaged(keys.SecretKeys()...); err != nil {
		return fmt.Errorf("cannot take this device's keys out of kept-*.damaged: %w", err)
	}
	return nil
}
