package contact

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Contact.
type View interface {
	InTouch() bool
	MustFetchFrom(p *peers.Peer) bool
	Awaits(id format.DeviceID) bool
	NoteRepeats(m *mail.Mail) (marked bool)
	MarkPeersBranches()
	Hints() []format.Ref
	DropHints()
	MayLackActsOf(s *format.SignedStatement) bool
	HoldsHandOver(id format.DeviceID) bool
	SponsorHoldsHandOver() bool
	SponsorWaitLeft() time.Duration
	Missing() int
	Reached(id format.DeviceID, frontier []format.Ref) bool
	LacksParts(id format.DeviceID) bool
	AwaitsSponsor() bool
	LacksOnlyLostAttachments() bool
	LongSilent(p *peers.Peer) bool
	Overdue(p *peers.Peer) bool
	NeverSpoke(p *peers.Peer) bool
}
