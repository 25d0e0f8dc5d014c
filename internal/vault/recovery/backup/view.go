package backup

import (
	"time"

	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/reports/status"
)

// View is all that the layers above the replica may call of the Auditor.
type View interface {
	BackupSigner() (signer *membership.Member, time int64, err error)
	Compare(own, earlier Label) Coverage
	Files() []File
	HasRecent(now time.Time) bool
	NoteFile(f File)
	NoteMade(m Made)
	Rotation() Rotation
	Supersedes(own, later, earlier Label) bool
	TakeLeftNote() []status.Lack
	WriterLacked() ([]status.Lack, error)
}
