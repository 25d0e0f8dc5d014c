package driver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/status"
)

// Pairing a folder again sets its store aside, and starts an empty one. Until that has the vault, reads, backups
// and recovery use the earlier store. From then on, only the paper key opens what is left of it.

// earlier is a Vault on a store that was set aside. It is never flushed.
type earlier struct {
	*Driver
	name string
}

func (d *Driver) loadEarlier(name string) (*earlier, error) {
	disk, err := d.options.Storage.OpenEarlier(d.options.Dir, name)
	if err != nil {
		return nil, err
	}
	// The loss of the keystore's key is one reason to pair again.
	e := &Driver{options: d.options, started: time.Now(), store: disk, guard: keys.LinkGuard{Keystore: d.guard.Keystore, Optional: true}}
	if e.core, err = core.Open(e.configFor(disk)); err == nil && e.core.Replica.Joining() {
		err = replica.ErrJoining
	}
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	return &earlier{e, name}, nil
}

func (e *earlier) close() {
	if e != nil {
		_ = e.store.Close() // Nothing was written.
	}
}

// isUseless reports whether an earlier store that did not load never will.
func isUseless(err error) bool {
	return slices.ContainsFunc([]error{replica.ErrJoining, kv.ErrDamaged, kv.ErrNoVault, storage.ErrNotEarlier, fs.ErrNotExist}, func(kind error) bool { return errors.Is(err, kind) })
}

// standIn opens the latest whole store that a joining device has taken over. With none, it fails with ErrJoining. It needs the lock.
func (d *Driver) standIn() (best *earlier, err error) {
	names, err := d.options.Storage.Earlier(d.options.Dir)
	if err != nil {
		return nil, err
	}
	// The times in their names are by a clock that may be wrong.
	rank := func(e *earlier) int {
		return slices.Index(d.core.Replica.Carried.Predecessors(), e.core.Replica.ID())
	}
	later := func(a, b *earlier) bool {
		if rank(a) < 0 && rank(b) < 0 && a.core.Replica.ID() != b.core.Replica.ID() {
			// Version 1 noted no order, but no store knows of its successor. The names decide if neither knows the other.
			return b.core.Replica.Roster().Get(a.core.Replica.ID()) == nil
		}
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.core.Replica.Position(), b.core.Replica.Position())) > 0
	}
	damaged := false
	for _, name := range names {
		e, err := d.loadEarlier(name)
		switch {
		case isUseless(err):
			damaged = damaged || errors.Is(err, kv.ErrDamaged)
			continue
		case err != nil:
			best.close()
			return nil, err
		case (rank(e) >= 0 || d.core.Replica.Rejoiner.MaySucceed(e.core.Replica.Rejoiner)) && (best == nil || later(e, best)):
			best, e = e, best
		}
		e.close()
	}
	// A damaged one may have been the latest, and an older one must not pass for that.
	if best == nil || damaged && rank(best) < 0 {
		best.close()
		return nil, replica.ErrJoining
	}
	return best, nil
}

// askEarlier has the core note what release 0.4.0 left out when it set a store aside. It can do without that.
func (d *Driver) askEarlier() {
	if !d.core.Replica.Carried.AsksForPredecessors() {
		return
	}
	names, _ := d.options.Storage.Earlier(d.options.Dir)
	for _, name := range names {
		if e, err := d.loadEarlier(name); err == nil {
			d.core.Replica.Rejoiner.NoteReachOf(e.core.Replica.Rejoiner)
			e.close()
		}
	}
}

// readEarlier runs f on the records of a joining device's earlier store. It needs the lock.
func (d *Driver) readEarlier(f func(*records.State) error) error {
	e, err := d.standIn()
	if err != nil {
		return err
	}
	defer e.close()
	s, err := d.core.Replica.RecordsOf(e.core.Replica)
	if err != nil {
		return err
	}
	return f(s)
}

// beginEarlierBackup is beginBackup for a joining device.
func (d *Driver) beginEarlierBackup(lacks []status.Lack) (write func(io.Writer) error, err error) {
	e, err := d.standIn()
	if err != nil {
		return nil, err
	}
	return func(w io.Writer) error {
		defer e.close()
		return e.backUp(w, lacks)
	}, nil
}

func (e *earlier) backUp(w io.Writer, lacks []status.Lack) error {
	write, err := e.beginBackup(lacks)
	if err != nil {
		return err
	}
	return write(w)
}

// takeBackEarlier undoes a pairing that is incomplete, so that a recovery starts from all that the folder held. It changes
// nothing unless that recovery works, which it tries in memory. It needs the lock.
func (d *Driver) takeBackEarlier(recovery func(*core.Core) error) error {
	if !d.core.Replica.Joining() {
		return nil
	}
	e, err := d.standIn()
	if errors.Is(err, replica.ErrJoining) {
		return nil // The recovery makes do with what the new store has taken over, if anything.
	} else if err != nil {
		return err
	}
	mark, undone := e.core.Replica.Rollback.Mark(), d.core.Replica.Unread.OwnLinkKeys()
	err = recovery(e.core)
	if e.close(); err != nil {
		return err
	}
	if err := d.store.Vacate(); err != nil {
		return err
	}
	// Its return is no rollback. If this fails, the recovery ends the alarm.
	_ = d.marks.NameTenant(d.core, mark)
	d.core = nil
	if err := errors.Join(d.store.Close(), d.folder.Reinstate(e.name)); err != nil {
		return err
	}
	if err := d.load(); err != nil {
		return err
	}
	d.core.Replica.Unread.NoteFormerKeys(undone) // The recovery stores them.
	return nil
}

// earlierStage is how far a process has dealt with the folder's earlier stores.
type earlierStage int

const (
	earlierGuarded earlierStage = iota + 1
	earlierRetired
)

// tendEarlier follows each step, and does its work once while the device is joining and once after. It needs the lock.
func (d *Driver) tendEarlier() {
	stage := earlierRetired
	if d.core.Replica.Joining() {
		stage = earlierGuarded
	}
	if d.tended == stage || d.store.ReadOnly() {
		return
	}
	if d.tended = stage; stage == earlierRetired {
		d.retireEarlier()
	}
	if err := d.guardEarlier(); err != nil {
		d.options.Logger.Warn("cannot take the keys out of the folder's earlier store", "error", err)
	}
}

// guardEarlier leaves in the earlier stores no key that the present one would not: the link key is wrapped by any keystore,
// and the unlock key opens nothing. Once the present one has the vault, no passphrase does either. It needs the lock.
func (d *Driver) guardEarlier() error {
	names, err := d.options.Storage.Earlier(d.options.Dir)
	for _, name := range names {
		fault := d.folder.AmendEarlier(name, func(disk kv.Disk) ([]kv.Write, error) { return d.guard.Disarm(disk, !d.core.Replica.Joining()) })
		if !isUseless(fault) {
			err = errors.Join(err, fault)
		}
	}
	return errors.Join(err, d.guardOldStore(false))
}

// endEarlierPassphrase fails if an earlier store would still open with the passphrase that is to be changed. It needs the lock.
func (d *Driver) endEarlierPassphrase() error {
	if names, err := d.options.Storage.Earlier(d.options.Dir); d.core.Replica.Joining() && (d.core.Replica.Carried.HandingOver() || names != nil || err != nil) {
		return replica.ErrJoining
	}
	if err := d.guardEarlier(); err != nil {
		return fmt.Errorf("the old passphrase would still open the folder's earlier store, kept-*.db or moved-from: %w", err)
	}
	return nil
}

// retireEarlier replaces the earlier stores with backups, once the present one has the vault. One that cannot be copied now,
// as on a full disk, waits for the next start, but no longer than its backup would last. It needs the lock.
func (d *Driver) retireEarlier() {
	names, err := d.options.Storage.Earlier(d.options.Dir)
	for _, name := range names {
		due := slices.Contains(d.folder.Expire(d.core.Replica.Eraser.TimeKept), name)
		if slices.Contains(d.unadopted, name) && !due {
			continue
		}
		e, fault := d.loadEarlier(name)
		if fault == nil {
			fault = d.folder.KeepSealed(e.store, func(w io.Writer) error { return e.backUp(w, status.OfBackup(e.core.Lacks())) })
		}
		if e.close(); fault != nil && !isUseless(fault) {
			d.options.Logger.Warn("cannot keep a backup of the folder's earlier store", "error", fault)
			if !due {
				continue
			}
		}
		err = errors.Join(err, d.folder.DropEarlier(name))
	}
	if err != nil {
		d.options.Logger.Warn("cannot delete the folder's earlier store", "error", err)
	}
}
