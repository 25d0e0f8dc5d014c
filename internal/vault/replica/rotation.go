package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/txn"
)

// SetBackupFolder notes where backups are kept, or with "" that none are.
func (r *Replica) SetBackupFolder(dir string) {
	if r.Tick(); r.auditor.Rotation().Folder == dir {
		return
	}
	r.auditor.SetRotation(r.auditor.Rotation().MovedTo(dir, r.local.ID))
	r.backupFolder = dir
	if r.tx.Mark(txn.Status); dir != "" {
		r.showSigner()
	}
}

// TrustBackupDisk takes the owner's word that the folder is now on the right disk.
func (r *Replica) TrustBackupDisk() {
	if kept := r.auditor.Rotation(); kept.Apart {
		kept.Apart = false
		r.auditor.SetRotation(kept)
	}
}

// BackupFolder is as of the last Upkeep, and cheap enough to ask at each step.
func (r *Replica) BackupFolder() string {
	return r.backupFolder
}

// NoteBackups stores what a look at the folder has shown, unless another has been set since.
func (r *Replica) NoteBackups(seen recovery.Rotation) {
	kept := r.auditor.Rotation()
	if seen.Signer = kept.Signer; seen.Folder == kept.Folder {
		r.auditor.SetRotation(seen)
		r.tx.Mark(txn.Status | txn.State) // The notes go by the store's age, which a crash must not set back.
	}
}

// followKeys tells the owner if new keys sign the backups. A recovery from one asks for their ID, and by then the device is gone.
func (r *Replica) followKeys() {
	if r.followed == r.local.ID {
		return
	}
	kept := r.auditor.Rotation()
	if r.followed, r.backupFolder = r.local.ID, kept.Folder; kept.Folder != "" && kept.Signer != r.local.ID {
		kept.Signer = r.local.ID
		r.auditor.SetRotation(kept)
		r.showSigner()
	}
}

func (r *Replica) showSigner() {
	r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{r.local.ID}, Detail: findings.BackupSigner})
}

// OnlyEditedSince reports whether this device can see that no purge or removal has followed a backup. A locked one cannot.
func (r *Replica) OnlyEditedSince(l recovery.Inventory) bool {
	notes, err := r.eraser.Purges()
	var purges []format.Hash
	for _, n := range notes {
		purges = append(purges, n.Rev)
	}
	return err == nil && len(r.status.Unread().Lacks()) == 0 && r.auditor.OnlyEditedSince(l, purges)
}
