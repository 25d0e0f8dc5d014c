package alarms

import "keystead.example/keystead/internal/vault/peering/peers"

// View is all that the layers above the replica may call of the Raiser.
type View interface {
	ShowsBranch(p *peers.Peer) bool
	UnreportedBranch(p *peers.Peer) bool
	ReportBranch(p *peers.Peer)
}
