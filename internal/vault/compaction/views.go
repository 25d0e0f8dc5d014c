package compaction

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// WriterView is all that the layers above the replica may call of the Writer.
type WriterView interface {
	TooLargeSince() int64
	AwaitsPurgeCheckpoint() bool
}

// BackgroundView is all that the layers above the replica may call of the Background.
type BackgroundView interface {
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
