package driver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/status"
)

// ReadFolder opens the folder's vault, and salvages it first if it is damaged. The caller must close the store.
func (d *Driver) ReadFolder() (storage.Store, *core.Core, error) {
	disk, c, err := d.readFolderAsItIs()
	damaged := errors.Is(err, kv.ErrDamaged) && !errors.Is(err, keys.ErrLost) || err == nil && disk.HasBrokenTail()
	lostBase := err == nil && d.baseIsLost(c)
	if damaged = damaged || lostBase; !damaged && !storage.IsDiskFault(err) {
		return disk, c, err
	}
	_ = disk.Close() // Nothing was written.
	d.options.Logger.Error("the store cannot be read whole", "error", err)
	// Without the last record of its tail a store still opens, as one that is behind.
	if failure := d.salvage(damaged, lostBase); failure != nil && (err != nil || lostBase && !errors.Is(failure, kv.ErrDamaged)) {
		if errors.Is(failure, keys.ErrLost) {
			return disk, nil, failure
		} else if errors.Is(failure, kv.ErrDamaged) || !damaged {
			return disk, nil, err
		}
		d.options.Logger.Error("the store cannot be rebuilt, and is only read", "error", failure)
		left, c, err := d.salvageInMemory(d.folder.SalvageInMemory)
		return cmp.Or[storage.Store](left, disk), c, err
	}
	return d.readFolderAsItIs()
}

func (d *Driver) readFolderAsItIs() (disk storage.Store, c *core.Core, err error) {
	if disk, err = d.folder.Open(); err == nil {
		c, err = d.readCore(disk)
	}
	return disk, c, err
}

func (d *Driver) readCore(disk storage.Store) (*core.Core, error) {
	config := d.configFor(disk)
	if !disk.InMemory() {
		config = d.Config(disk)
	}
	c, err := core.Open(config)
	if errors.Is(err, kv.ErrNoVault) {
		return nil, fmt.Errorf("%w: it has no keys", kv.ErrDamaged)
	} else if err != nil {
		return nil, err
	}
	if l := c.Replica.Rollback.Loss(); l != nil && !l.Raised && !l.Whole {
		_ = c.Replica.Readback.FindRot() // It notes the chunks that are to be fetched again.
		if !disk.InMemory() {
			files, _ := d.folder.Attic() // The vault must open all the same.
			c.Replica.Rejoiner.NoteAtticAgain(files)
		}
	}
	c.Replica.Rollback.HeedLoss()
	if slices.ContainsFunc(c.Replica.Auditor.TakeLeftNote(), func(l status.Lack) bool { return l.Reason.Scope() != status.OfFiles }) {
		c.Replica.Rollback.ReportShort(findings.RecoveredShort)
	}
	return c, nil
}

// salvage puts what is left of the folder's vault in its place. It changes nothing unless that can be loaded.
// A store that is not known to be damaged is left as it is, unless it has a bad block.
func (d *Driver) salvage(damaged, lostBase bool) error {
	left, _, err := d.mend(lostBase, func(tableOf storage.TableOf) (storage.Remains, error) {
		left, err := d.folder.Salvage(tableOf)
		if err == nil && !damaged && !left.Found().BadBlocks {
			return nil, left.Close()
		}
		return left, err
	})
	if left == nil {
		return err
	}
	return errors.Join(left.Replace(d.options.Now()), left.Close())
}

// salvager reads the remains of a vault. It may return none.
type salvager func(storage.TableOf) (storage.Remains, error)

// salvageInMemory is for a folder that cannot be written to, or has no room.
func (d *Driver) salvageInMemory(read salvager) (storage.Remains, *core.Core, error) {
	left, c, err := d.mend(false, read)
	if err != nil {
		return nil, nil, err
	}
	left.Seal()
	return left, c, nil
}

// leaveMemory rebuilds a store that was salvaged in memory, once its folder has room. It needs the lock.
func (d *Driver) leaveMemory() {
	if !d.store.InMemory() || !d.folder.HasRoomToSalvage() || time.Since(d.salvageTried) < time.Minute {
		return
	}
	d.salvageTried = time.Now()
	if disk, _, err := d.ReadFolder(); err == nil {
		d.store = disk
	} else {
		_ = disk.Close() // Nothing was written.
	}
}

// mend makes some remains into a store that loads. It strands a base only if told to, or if there is no other way.
func (d *Driver) mend(strandBases bool, read salvager) (left storage.Remains, c *core.Core, err error) {
	if left, err = read(recovery.TableOf); left == nil {
		return nil, nil, err
	}
	found := left.Found()
	err = replica.Salvage(replica.Remains{Disk: left, Others: found.Others, Latest: found.Latest, Whole: found.Whole, StrandBases: strandBases})
	if err == nil {
		c, err = d.readCore(left)
	}
	if err == nil && (strandBases || !d.baseIsLost(c)) {
		return left, c, nil
	}
	_ = left.Close() // The next Stage or Open clears it away.
	if !strandBases && (err == nil || errors.Is(err, kv.ErrDamaged) && !errors.Is(err, keys.ErrLost)) {
		return d.mend(true, read)
	}
	return nil, nil, err
}

// baseIsLost reports whether a base has to be stranded. Without its spine the history can answer nothing. A piece of
// its snapshot is waited for while there is a peer, though not by a recovery.
func (d *Driver) baseIsLost(c *core.Core) bool {
	if d.recovering {
		_ = c.Replica.Readback.FindRot()
	}
	spine, snapshot := c.Replica.Basis.RotInBases()
	return spine || snapshot && (d.recovering || len(c.Replica.Peers.All()) == 0)
}

// keepSpares gives each act and base its spare. If that fails, the next start tries again. It needs the lock.
func (d *Driver) keepSpares() {
	due, err := recovery.SparesDue(d.store)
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
