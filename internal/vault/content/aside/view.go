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
	ReadAhead(turn txn.Turn) (done bool)
	Glance(turn txn.Turn, narrow records.Narrow, read func(*records.State)) (done bool)
	BeginCheckpoint()
	WriteCheckpoint()
}
