package peering

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peers"
)

// ContactView is all that the layers above the replica may call of the Contact.
type ContactView interface {
	InTouch() bool
	Compare(p *peers.Peer) *peers.Compared
	MustFetchFrom(p *peers.Peer) bool
	AwaitsOvertaken(p *peers.Peer) bool
	Awaits(id format.DeviceID) bool
	MayLackActsOf(s *format.SignedStatement) bool
	LacksOnlyLostAttachments() bool
	Silence(p *peers.Peer) time.Duration
	Overdue(p *peers.Peer) bool
	HasOnlyOldWord(p *peers.Peer) bool
	NeverSpoke(p *peers.Peer) bool
}

// JoiningView is all that the layers above the replica may call of the Joining.
type JoiningView interface {
	HoldsHandOver(id format.DeviceID) bool
	SponsorHoldsHandOver() bool
	SponsorWaitLeft() time.Duration
	Missing() int
	Reached(id format.DeviceID, frontier []format.Ref) bool
	LacksParts(id format.DeviceID) bool
	AwaitsSponsor() bool
}

// AlarmsView is all that the layers above the replica may call of the Alarms.
type AlarmsView interface {
	ShowsBranch(p *peers.Peer) bool
	UnreportedBranch(p *peers.Peer) bool
	ReportBranch(p *peers.Peer)
}

// RollbackView is all that the layers above the replica may call of the Rollback.
type RollbackView interface {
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
	HasPassedOthers() bool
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

// StatementsView is all that the layers above the replica may call of the Statements.
type StatementsView interface {
	Draft() format.Statement
	AlwaysOn() bool
	Outdate()
	Last() *format.SignedStatement
	Reach() uint8
	SetReach(reach uint8)
	AskPersistent(persistent func() bool)
}

// ListenerView is all that the layers above the replica may call of the Listener.
type ListenerView interface {
	Unchanged(p *peers.Peer, heard Issued)
}

// AcksView is all that the layers above the replica may call of the Acks.
type AcksView interface {
	LocalOnly() int
	Unchecked() (count int)
	Synced(edit format.Hash) bool
	LocalOnlyTest() func(path string) bool
	IsLocalOnly(path string) bool
	UncheckedTest() func(path string) bool
	WithoutBrowsers() AcksView
}
