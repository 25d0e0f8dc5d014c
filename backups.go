package keystead

import (
	"context"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/rotation"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/recovery"
)

// SetBackupFolder names the folder for RotateBackups and KeepBackups, or with "" none. The path must be absolute.
// It works while locked. A new folder, and then each change of this device's keys, raises a notice with the ID that Recover asks for.
func (v *Vault) SetBackupFolder(dir string) error {
	if dir != "" {
		if err := rotation.Prepare(dir, v.options.Dir); err != nil {
			return errs.Also(err, ErrInvalid)
		}
	}
	return v.driver.Do(func(c *core.Core) error {
		c.Replica.SetBackupFolder(dir)
		c.Replica.TrustBackupDisk()
		return nil
	})
}

// RotateBackups writes a Backup in that folder and reads it back, unless the latest there is intact and up to date. It works while locked.
// Status has the outcome too. If the device lacks something, the file is named as short, and the error matches ErrPartial.
//
// It writes over no file. It deletes one only if this device and the latest backup both have all that is in it, and not
// until 30 days after the next, if a purge or a removal may have come between. The last of each day stays as long, and the latest two always.
func (v *Vault) RotateBackups(ctx context.Context) error {
	err := v.backups.Pass(ctx)
	if errors.Is(err, rotation.ErrShort) {
		return errs.Also(err, ErrPartial)
	}
	return err
}

// KeepBackups is RotateBackups now, soon after each change, and daily, until ctx ends or the vault closes. Further
// changes on one day wait longer each time, and so do those to a large vault, but never for more than a day.
// So call RotateBackups once more before Close, if Status.BackupDue says so.
//
// If dir is not the folder that was last set, it takes that one's place, even while its disk is not mounted.
// Backups go only to a folder that SetBackupFolder has once been given.
func (v *Vault) KeepBackups(ctx context.Context, dir string) {
	if err := v.driver.Do(func(c *core.Core) error { c.Replica.SetBackupFolder(dir); return nil }); err != nil && dir != "" {
		v.options.Logger.Warn("cannot set the backup folder", "error", err)
	}
	v.backups.Keep(ctx)
}

// describeBackups must be called under the lock. It returns the notes that lookAtBackups takes.
func (v *Vault) describeBackups(c *core.Core, s *Status) recovery.Rotation {
	kept := c.Replica.Auditor.Rotation()
	s.BackupFolder, s.BackupTrouble = kept.Folder, v.backups.Trouble(kept)
	if kept.Last != 0 {
		s.LastBackup = new(time.UnixMilli(kept.Last).UTC())
	}
	s.BackupDue = kept.Folder != "" && !slices.Equal(kept.Frontier, c.Replica.Graph().Frontier())
	if kept.Latest != "" {
		s.BackupLacks = c.Replica.Auditor.EditsOutside(kept.Frontier)
	}
	return kept
}

// lookAtBackups corrects what the notes say by what the folder has. It must be called without the lock, since a disk may hang.
func (v *Vault) lookAtBackups(kept recovery.Rotation, s *Status) {
	err := v.backups.Look(kept)
	if errors.Is(err, rotation.ErrGone) {
		s.LastBackup, s.BackupLacks, s.BackupDue = nil, 0, true
	}
	if err != nil && s.BackupTrouble == "" {
		s.BackupTrouble = err.Error()
	}
}
