package local

import (
	"time"

	"io"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// Settings are what the packages below the replica need. replica.Config describes them.
type Settings struct {
	Room, AtticRoom            func() int64
	CheckpointEvery, MaxListed int
	AsideFrom                  int
	Rand                       io.Reader
	Seal                       crypt.SealFunc
	SpineSpan                  uint64
	EarlierErasing             func(k format.Hash, age time.Duration, used bool) bool
}
