package local

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Day is the unit of the long waits.
const Day = 24 * time.Hour

// Store is one device's. The replica keeps its fields up to date, and the packages between only read them. It has no key.
type Store struct {
	Vault format.Hash
	ID    format.DeviceID
	// Wall is the time of day in Unix milliseconds, read once for each input.
	Wall int64

	Tx     *txn.Tx
	Chunks *ChunkSet
	// Graph is replaced when history is erased.
	Graph *history.Graph
	// Changes rises whenever what the device holds changes.
	Changes uint64

	// Locked says that the device lacks its author keys. Backup says that ID is the device that wrote a backup, not this one.
	Locked, Backup bool
	// Left says that the grants to the paper key have been taken out, after a move.
	Left bool
	*Standing
	Settings

	keys map[format.DeviceID]editKey // per author, the last answer of KeyOf
}

// New returns a Store that has read nothing from its disk yet.
func New(disk kv.Disk) *Store {
	tx := txn.New(disk)
	return &Store{Tx: tx, Chunks: NewChunkSet(tx), Graph: history.New(nil), keys: map[format.DeviceID]editKey{}, Locked: true, Standing: new(Standing)}
}

func (st *Store) Recent(wall int64) bool { return wall <= st.Wall && st.Since(wall) < 10*time.Minute }

func (st *Store) ContentContext(label string, device format.DeviceID) format.Hash {
	return ContentContext(label, st.Vault, device)
}

// ContentContext is the Store's, in a given vault.
func ContentContext(label string, vault format.Hash, device format.DeviceID) format.Hash {
	return format.Sum(label, vault[:], device[:])
}

// Since returns how long ago a time of day was, and is never negative.
func (st *Store) Since(wall int64) time.Duration {
	const century = 100 * 365 * 24 * 3600 * 1000
	return time.Duration(min(max(st.Wall-wall, 0), century)) * time.Millisecond
}
