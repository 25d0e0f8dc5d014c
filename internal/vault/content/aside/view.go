package aside

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// View is all that the layers above the replica may call of the Work.
type View interface {
	Hurry()
	Busy() bool
	NextWork() func(txn.Turn)
	AwaitsRecords() bool
	FinishChecks()
	Glanced() *records.State
	Glance(turn txn.Turn, path string, read func(*records.State)) (done bool)
	BeginCheckpoint()
	WriteCheckpoint()
}
