package peers

import "keystead.example/keystead/internal/proto/format"

// View is all that the layers above the replica may call of the List.
type View interface {
	All() []*Peer
	Vouches(p *Peer) bool
	IsAbsent(p *Peer) bool
	Confirmed(p *Peer, a *format.Revision) bool
	MemberIDs() []format.DeviceID
	NotUpgraded(p *Peer) bool
}
