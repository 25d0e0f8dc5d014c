package mobile

import (
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// NoteFile remembers a backup or an export that the app has just written, for WrittenFiles. path is any name by which the app knows it.
func (v *Vault) NoteFile(path string, size, modifiedMillis int64, backup bool) error {
	return coded(v.vault.NoteFile(keystead.WrittenFile{Path: path, Size: size, Modified: time.UnixMilli(modifiedMillis), Backup: backup}))
}

// WrittenFiles returns a JSON array of those. Replace an export only if it is "covered", and its size and date are as noted.
func (v *Vault) WrittenFiles() (string, error) { return show(v, ops.WrittenFiles, ops.None{}) }

// SetBackupFolder names the folder for RotateBackups, or with "" none.
func (v *Vault) SetBackupFolder(dir string) error { return coded(v.vault.SetBackupFolder(dir)) }

// RotateBackups brings the backups in that folder up to date.
func (v *Vault) RotateBackups(task *Task) error { return coded(v.vault.RotateBackups(task.context())) }

// KeepBackups does that in dir after each change, until the task ends.
func (v *Vault) KeepBackups(task *Task, dir string) { v.vault.KeepBackups(task.context(), dir) }
