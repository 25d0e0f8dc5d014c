package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/settings"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/rotation"
)

const backupFolder = "backup-folder"

// setBackupFolder saves the setting once the folder is known to work, and makes the first backup, so that the owner sees any trouble.
func (a *app) setBackupFolder(folder string) (err error) {
	if folder != "" {
		if folder, err = filepath.Abs(folder); err != nil {
			return err
		}
	}
	_, err = call(a, ops.SetBackupFolder, folder)
	noVault := errors.Is(err, keystead.ErrNoVault)
	if noVault && folder != "" {
		err = rotation.Prepare(folder, a.folder)
	}
	if err != nil && !errors.Is(err, keystead.ErrNoVault) {
		return fmt.Errorf("set the backup folder: %w", err)
	}
	err = settings.Update(a.folder, func(saved map[string]string) {
		if saved[backupFolder] = folder; folder == "" {
			delete(saved, backupFolder)
		}
	})
	if err != nil {
		return err
	}
	if folder == "" {
		console.Say("saved; no more backups are made, and those that there are stay")
		return nil
	}
	if noVault {
		console.Say("saved; the daemon keeps backups there once this folder has a vault")
		return nil
	}
	p := progress.Start("backing up")
	_, err = ask(a, ops.RotateBackups)
	if p.Stop(); err != nil {
		return fmt.Errorf("the setting is saved, but: %w", err)
	}
	console.Say("backed up in %s; the daemon keeps that up to date%s", folder, prose.When(!a.client.ViaDaemon(), " once it runs (`keystead daemon install`)"))
	return nil
}

// offerBackups follows init, which has succeeded whatever comes of this.
func (a *app) offerBackups() {
	const later = "`keystead config set backup-folder DIR` has the daemon keep backups; without one, to lose your only device is to lose the vault."
	for hasPerson() {
		folder, err := a.console.ReadAnswer("Folder for backups, best on another disk or in a cloud (Enter alone skips this):")
		if err != nil || folder == "" {
			break
		}
		if err = a.setBackupFolder(inHome(folder)); err == nil {
			return
		}
		console.Warn("%v", err)
	}
	console.Say(later)
}

// warnOfEndedBackups follows the loss of a device. The folder is one device's setting, and no other can tell who had it.
func warnOfEndedBackups(dir string) {
	if saved, err := settings.Read(dir); err == nil && saved[backupFolder] == "" {
		console.Warn("this device makes no automatic backups; if the one that made them is gone, they have ended: run `keystead config set backup-folder DIR`")
	}
}

// keepBackups has a daemon do that whenever it has the vault open. It reads the file anew each time, since `config set` applies at once.
func (a *app) keepBackups(cfg *daemon.Config) {
	before, dir := cfg.Opened, cfg.Options.Dir
	cfg.Opened = func(open context.Context, v *keystead.Vault) error {
		saved, err := settings.Read(dir)
		if err != nil {
			return err
		}
		go v.KeepBackups(open, saved[backupFolder])
		if before == nil {
			return nil
		}
		return before(open, v)
	}
	cfg.Closing = backUpLast
}

// lastBackupLimit is how long a stopping daemon waits for its backup. A restart, and any other command, waits 30 s for that daemon.
const lastBackupLimit = 15 * time.Second

// backUpLast writes what the pause between backups has put off. The machine may never start again.
func backUpLast(v *keystead.Vault) error {
	ctx, cancel := context.WithTimeout(context.Background(), lastBackupLimit)
	defer cancel()
	done := make(chan error, 1)
	go func() { // No context ends a write to a disk that hangs.
		s, err := v.Status()
		if err == nil && s.BackupDue {
			err = v.RotateBackups(ctx)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (a *app) printBackups(s keystead.Status) {
	switch {
	case s.BackupFolder == "":
		a.line("backups:    off on this device; unless another makes them, run `keystead config set backup-folder DIR`")
	case s.LastBackup == nil:
		a.line("backups:    none yet in %s", s.BackupFolder)
	default:
		a.line("backups:    last %s (%s ago) in %s%s%s", prose.Stamp(*s.LastBackup), prose.Span(time.Since(*s.LastBackup)), s.BackupFolder,
			prose.When(s.BackupLacks > 0, "; it lacks "+prose.Count(s.BackupLacks, "edit")), prose.When(!a.client.ViaDaemon(), "; only the daemon makes more"))
	}
	if s.BackupTrouble != "" {
		a.line("            failing: %s", s.BackupTrouble)
	}
}

// failingBackups is for `status --check`.
func failingBackups(s keystead.Status) error {
	if s.BackupTrouble == "" {
		return nil
	}
	return exit.WithHint(errors.New("backups are failing: "+s.BackupTrouble), "the daemon tries again by itself")
}
