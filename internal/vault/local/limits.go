package local

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// Limits are the settings that the packages below the replica need. replica.Config describes them.
type Limits struct {
	Room, AtticRoom            func() int64
	CheckpointEvery, MaxListed int
	SpineSpan                  uint64
	EarlierErasing             func(k format.Hash, age time.Duration, used bool) bool
}
