package fetch

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
)

// Brings reports whether all that a peer has announced, and this device lacks, is on its way from that peer or another.
func (dn *Downloader) Brings(p *peer.Peer) bool {
	return !slices.ContainsFunc(p.Known.Frontier, func(tip format.Ref) bool {
		gives := func(q *peer.Peer) bool {
			return history.TopOf(q.Known.Frontier, tip.Author) >= tip.Seq && dn.delivers(q)
		}
		return !dn.replica.Graph().Holds(tip) && !dn.peers.Any(gives)
	})
}

// delivers reports whether a peer's revisions are arriving, or have only just been offered. A try that follows a
// failure does not count until it has brought something, or whoever withholds them could keep the owner from hearing of it.
func (dn *Downloader) delivers(p *peer.Peer) bool {
	l := &dn.lanes[link.PageLane]
	asked := l.source != nil && l.source.Peer == p
	if asked && l.gave {
		return true
	}
	failed := slices.ContainsFunc(p.Sources, func(src *peer.Source) bool { return src.Fails[link.PageLane] > 0 })
	return !failed && (asked && l.source.Deposit || peer.IsHere(p) && dn.clock.Within(p.SpokeAt, tuning.LiveFor))
}
