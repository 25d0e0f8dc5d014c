package erase

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/membership"
)

// HorizonView is all that the layers above the replica may call of the Horizon.
type HorizonView interface {
	EditCount() (count int)
	StoresFinalHistory() bool
	IsErasedForGood(author format.DeviceID, seq uint64) bool
}

// EraserView is all that the layers above the replica may call of the Eraser.
type EraserView interface {
	Unconfirmed() []agreement.Removal
	ConfirmRemoval(removal format.Hash) error
	IsConfirmed(act *format.Revision) bool
	IsRetired(m *membership.Member) bool
	ConfirmRetirement(m *membership.Member) error
	NamesInDoubt(m *membership.Member) []string
	ErasingWait() agreement.Wait
	KeepsInAttic(name string) bool
	TimeKept(names []string) (expired []string)
	AtticToRead(listed []string) []string
	EmptyAttic(files ...string) error
	Purges() ([]PurgeNote, error)
}
