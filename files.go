package keystead

import (
	"errors"
	"io"
	"time"

	"keystead.example/keystead/internal/device/backupfile"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/rotation"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/recovery"
)

// BackupVerdict says whether a new backup may take the place of a file.
type BackupVerdict string

const (
	// BackupCovered is a backup of which this device has all.
	BackupCovered BackupVerdict = "covered"
	// BackupFuller has edits that this device lacks. It may be their only copy.
	BackupFuller BackupVerdict = "fuller"
	// BackupUnknown is any other file: of an earlier release or another vault, damaged, unreadable, or with an attachment
	// that this device may lack. Keep it.
	BackupUnknown BackupVerdict = "unknown"
)

// CompareBackup reads a file that a new backup is about to replace. It needs no paper key, and works while locked.
// A device that was put back may know of no Doubt, so call it first.
func (v *Vault) CompareBackup(earlier io.Reader) (BackupVerdict, error) {
	var home crypt.Secret
	if err := v.driver.View(func(c *core.Core) error { home = c.Replica.Places.HomeSecret(); return nil }); err != nil {
		return BackupUnknown, err
	}
	label, found := backupfile.ReadLabel(earlier, home)
	if !found {
		return BackupUnknown, nil
	}
	v.driver.AwaitComing()
	v.driver.FindRotInTurns()
	verdict := BackupUnknown
	err := v.driver.View(func(c *core.Core) error {
		if lost := c.Replica.LostWith(label); lost.IsNone() {
			verdict = BackupCovered
		} else if lost.Changes {
			verdict = BackupFuller
		}
		return nil
	})
	return verdict, err
}

// WrittenFile is a backup or an export that was written from this device. The vault never opens it.
type WrittenFile struct {
	// Path is absolute. With Size and Modified it tells whether a file is still that one.
	Path     string    `json:"path"`
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"`
	// Backup is false for an export.
	Backup bool `json:"backup"`
	// Covered says that the device still has all that an export had, so that a new one may replace it. NoteFile ignores it.
	Covered bool `json:"covered"`
	// Kept marks an export that was in the way of a new one, and was given this path. It is never Covered.
	Kept bool `json:"kept,omitempty"`
}

// maxPath is the longest that Windows allows, which allows the most.
const maxPath = 32 << 10

// NoteFile remembers a file that has just been written, for WrittenFiles. It works while locked.
func (v *Vault) NoteFile(f WrittenFile) error {
	if f.Path == "" || len(f.Path) > maxPath {
		return errs.Also(errors.New("a file's path is empty or too long"), ErrInvalid)
	}
	return v.driver.Do(func(c *core.Core) error {
		noted := recovery.BackupFile{Path: f.Path, Size: f.Size, Modified: f.Modified.UnixNano(), Backup: f.Backup, Kept: f.Kept}
		if !f.Backup && !f.Kept {
			noted.Label = c.Replica.Inventory()
		}
		c.Replica.Auditor.NoteFile(noted)
		return nil
	})
}

// WrittenFiles lists the latest 256 that NoteFile was given, oldest first, and then by their paths alone those in the backup folder and in earlier ones.
// A device that was put back has forgotten the later ones, so replace no export that is not among them. The backups may have values that have since been purged.
func (v *Vault) WrittenFiles() (files []WrittenFile, err error) {
	v.driver.FindRotInTurns() // An export may have the last sound copy of an attachment.
	var folders recovery.Rotation
	var members []format.DeviceID
	err = v.driver.View(func(c *core.Core) error {
		own := c.Replica.Inventory()
		files = lists.Map(c.Replica.Auditor.Files(), func(f recovery.BackupFile) WrittenFile {
			covered := !f.Backup && !f.Kept && c.Replica.Auditor.Lost(f.Label, own).IsNone()
			return WrittenFile{Path: f.Path, Size: f.Size, Modified: time.Unix(0, f.Modified).UTC(), Backup: f.Backup, Covered: covered, Kept: f.Kept}
		})
		folders = c.Replica.Auditor.Rotation()
		members = lists.Map(c.Replica.Roster().Members, func(m *membership.Member) format.DeviceID { return m.ID })
		return nil
	})
	for _, path := range rotation.Written(folders, members) {
		files = append(files, WrittenFile{Path: path, Backup: true})
	}
	return files, err
}
