// Package kv is what the sync logic asks of a device's disk: tables of keys and values,
// changed in transactions, and a second copy of the head that is kept outside them.
package kv

import (
	"errors"

	"keystead.example/keystead/internal/proto/format"
)

// Errors that callers can tell apart.
var (
	ErrNoVault = errors.New("no vault in this folder")
	ErrDamaged = errors.New("the vault's store is damaged")
)

// Table is one keyspace of a device's store.
type Table uint8

// The tables. docs/spec/storage.md says what each holds.
const (
	Meta Table = iota
	Log
	Bodies
	Acts
	Chunks
	Findings
	CarriedEdits
	Checkpoints
	NumTables
)

// Disk reads what earlier Writes have stored. Returned bytes belong to the caller.
type Disk interface {
	// Get returns nil for a key that is absent. Calls of it may overlap.
	Get(t Table, key []byte) ([]byte, error)
	// Scan and Sizes visit a table in the order of its keys.
	Scan(t Table, visit func(key, value []byte) error) error
	Sizes(t Table, visit func(key []byte, size int)) error
}

// Write sets a key, or deletes it if Value is nil.
type Write struct {
	_          struct{} `cbor:",toarray"`
	Table      Table
	Key, Value []byte
}

// MarkVersion is the version of a Mark's layout.
const MarkVersion = 1

// Mark is the second copy of the head. A store that is behind it has been rolled back.
type Mark struct {
	_            struct{} `cbor:",toarray"`
	Version      uint8
	Device       format.DeviceID
	Counter, Pos uint64
	Head         format.Hash
}

// ErrReadOnly says that a store takes no writes.
var ErrReadOnly = errors.New("the vault's folder is read-only")
