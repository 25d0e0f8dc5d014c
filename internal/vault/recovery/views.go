package recovery

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/status"
)

// AuditorView is all that the layers above the replica may call of the Auditor.
type AuditorView interface {
	BackupSigner() (signer *membership.Member, time int64, err error)
	EditsOutside(frontier []format.Ref) int
	Files() []BackupFile
	HasRecent(now time.Time) bool
	Lost(going, staying Inventory) Loss
	NoteFile(f BackupFile)
	NoteMade(m BackupMade)
	Rotation() Rotation
	Supersedes(own, later, earlier Inventory) bool
	TakeLeftNote() []status.Lack
	WriterLacked() ([]status.Lack, error)
}

// RejoinerView is all that the layers above the replica may call of the Rejoiner.
type RejoinerView interface {
	UnnotedAttic(listed []string) []string
	NoteAtticAgain(listed []string)
	CanBequeath() error

	// earlier is that of a store which this folder had before.
	MaySucceed(earlier RejoinerView) bool
	NoteReachOf(earlier RejoinerView)
	Inherit(earlier RejoinerView, commit func([]kv.Write) error) error
	AdoptAttic(earlier RejoinerView, listed []string, commit func([]kv.Write) error) error

	rejoiner() *Rejoiner
}

func (rj *Rejoiner) rejoiner() *Rejoiner { return rj }
