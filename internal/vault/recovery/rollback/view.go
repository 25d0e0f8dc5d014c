package rollback

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Watch.
type View interface {
	Counter() uint64
	Recent() []Issued
	KnowsOnlyRestoredSponsor() bool
	Outrun(counter uint64, meanwhile bool)
	Mark() kv.Mark
	Compare(m kv.Mark)
	CompareOnce(m kv.Mark)
	CompareTenant(last format.DeviceID)
	FoundBehind()
	HeedLoss()
	Loss() *Loss
	IsMadeGood(l *Loss) bool
	ReportShort(detail string)
	Twin() *peers.Peer
	MetCopy() bool
	IsAnswered() bool
	Lane() uint8
	Sources() []*peers.Peer
	Copy() uint32
	LevelWith() uint32
	Disowned() uint64
	NoteOverwritten()
	Overwrote() bool
	MayHaveTwin() bool
	OwnMarks() []format.Ref
}
