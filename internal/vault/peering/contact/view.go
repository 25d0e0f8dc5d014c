package contact

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Contact.
type View interface {
	InTouch() bool
	MustFetchFrom(p *peers.Peer) bool
	Awaits(id format.DeviceID) bool
	MayLackActsOf(s *format.SignedStatement) bool
	LacksOnlyLostAttachments() bool
	Silence(p *peers.Peer) time.Duration
	Overdue(p *peers.Peer) bool
	NeverSpoke(p *peers.Peer) bool
}
