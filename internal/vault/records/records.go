package records

import (
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// MaxChunks bounds the chunks of a vault's attachments. The rest of what a checkpoint
// can name is left for history, the snapshot itself and concurrent additions.
const MaxChunks = format.MaxChunksPerCheckpoint * 3 / 4

// Errors that callers can tell apart with errors.Is.
var (
	ErrNotFound = errors.New("not found")
	ErrExists   = errors.New("already exists")
	ErrInvalid  = codec.ErrInvalid
	ErrChanged  = errors.New("has changed since it was shown")
)

// Origin says which revision carried a write.
type Origin struct {
	Author format.DeviceID
	Seq    uint64
	Rev    format.Hash
	Time   int64 // Unix milliseconds, for people only
}

// Batch is the plaintext of one edit revision. A State keeps slices of Body.
type Batch struct {
	Origin
	Held bool
	// Repeat says that a base has seen its changes, so those that are unknown were forgotten and stay so.
	Repeat bool
	// Doubted says that a base may have seen and forgotten its changes, so they are held for good.
	Doubted bool
	// Original is the revision of which it is a copy, or zero.
	Original format.Ref
	Body     []byte

	seen bool // a base was made with knowledge of Original
	only *sieve
}

// Base is a checkpoint to start from. A State keeps slices of Snapshot.
type Base struct {
	// Author is who wrote it. Only Vanished asks.
	Author format.DeviceID
	// Saw, if not nil, reports whether Snapshot was made with knowledge of a revision.
	Saw func(Origin) bool
	// Doubts, if not nil, reports whether it may have been, where Saw cannot tell.
	Doubts func(Origin) bool
	// Old must be set with Doubts. It reports whether a revision is of format version 1.
	Old func(Origin) bool
	// MayHavePurged, if not nil, reports whether a revision's changes, where Snapshot lacks them, may have been purged.
	MayHavePurged func(Origin) bool
	// Suspect, if not nil, says that Snapshot may have applied what does not apply.
	Suspect *Suspicion
	// Lifted, if not nil, says which held revisions have come to apply since.
	Lifted   func(Origin) bool
	Snapshot []byte
	// Parts, of a merge's only base, may stand in for Snapshot, to spare joining them. The merge fails unless each has whole pieces.
	Parts [][]byte
}

func ExistsError(path string) error { return fmt.Errorf("record %q %w", path, ErrExists) }

func NotFoundError(path string) error { return fmt.Errorf("record %q %w", path, ErrNotFound) }

// RefOf names the revision that carried a write.
func RefOf(o Origin) format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }

// What callers need of the encoding.
type (
	Draft = codec.Draft
	Body  = codec.Body
	File  = codec.File
)

// The limits on what a record holds, and the names under which values other than fields are listed.
const (
	MaxPath       = codec.MaxPath
	MaxName       = codec.MaxName
	MaxValue      = codec.MaxValue
	MaxFile       = codec.MaxFile
	FieldPath     = codec.FieldPath
	FieldState    = codec.FieldState
	FieldArchived = codec.FieldArchived
	FieldPurge    = codec.FieldPurge
	FieldFile     = codec.FieldFile
)
