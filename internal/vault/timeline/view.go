package timeline

import (
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// View is all that the layers above the replica may call of the Timeline.
type View interface {
	Age() int64
	MadeAt(o records.Origin) int64
	MadeBy(o records.Origin) int64
	SeenBy(o records.Origin) int64
	Now() int64
	Readers() []transfer.Reader
}
