package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Subscription returns a device's latest Subscribe act, or nil if it has none in force.
func (of *Offers) Subscription(id format.DeviceID) (latest *format.Revision) {
	for _, a := range of.trust.Roster().Acts {
		if a.Kind == format.Subscribe && a.Author == id && (latest == nil || a.Seq > latest.Seq) {
			latest = a
		}
	}
	if latest == nil || len(latest.Raw.Body) == 0 || !of.trust.Roster().Get(id).Paired() {
		return nil
	}
	return latest
}

// Removals counts the removals in the vault. A subscription from before one is known to a removed device.
func (of *Offers) Removals() uint64 { return uint64(len(of.trust.Roster().Of(format.Remove))) }

// NewsFor names the latest revision written on this device that a peer has not acknowledged and is worth waking
// it for, or returns 0. That includes what the paper key or an earlier identity has signed here.
func (of *Offers) NewsFor(p *peers.Peer) uint64 {
	if !of.trust.Self().Paired() {
		return 0
	}
	if news := of.latestNews(p, true); news != 0 || !of.lacksOwnAttachments(p) {
		return news
	}
	return of.newsName(latestOf(of.local.Graph.Chain(of.local.ID), worthWaking))
}

// OthersNewsFor is NewsFor for what other devices have written.
func (of *Offers) OthersNewsFor(p *peers.Peer) uint64 {
	if !of.trust.Self().Paired() {
		return 0
	}
	return of.latestNews(p, false)
}

// OthersNewsIsLater reports whether the last thing worth waking a peer for was written by another device.
func (of *Offers) OthersNewsIsLater(p *peers.Peer) bool {
	n := latestOf(of.local.Graph.Log(), func(n *history.Node) bool { return worthWaking(n) && n.Author != p.ID })
	return n != nil && !n.Local && n.Author != of.local.ID
}

func (of *Offers) latestNews(p *peers.Peer, own bool) uint64 {
	if !of.contact.Compare(p).Excess {
		return 0
	}
	n := latestOf(of.local.Graph.Log(), func(n *history.Node) bool {
		return worthWaking(n) && (n.Local || n.Author == of.local.ID) == own && n.Author != p.ID
	})
	if n == nil || of.local.Graph.Covers(p.Frontier, n, history.Likely) {
		return 0
	}
	return of.newsName(n)
}

// worthWaking leaves out upkeep, or devices would wake each other in turn.
func worthWaking(n *history.Node) bool {
	return n.Kind == format.Edit || n.Kind == format.Servers || n.Kind.IsMembership()
}

func latestOf(nodes []*history.Node, pass func(*history.Node) bool) *history.Node {
	for _, n := range slices.Backward(nodes) {
		if pass(n) {
			return n
		}
	}
	return nil
}

// newsName is stored between runs, so for this device's own chain it stays the revision's number.
func (of *Offers) newsName(n *history.Node) uint64 {
	switch {
	case n == nil:
		return 0
	case n.Author == of.local.ID:
		return n.Seq
	}
	return format.MaxCount + n.Pos
}

// lacksOwnAttachments reports whether a peer has stated that it lacks an attachment of this device's edits, and could be given it.
func (of *Offers) lacksOwnAttachments(p *peers.Peer) bool {
	row := p.Stated.Row(of.local.ID)
	if row == nil || row.Gap == 0 {
		return false
	}
	for _, n := range slices.Backward(of.local.Graph.Chain(of.local.ID)) {
		if n.Seq < row.Gap {
			break
		}
		if n.Kind == format.Edit && len(n.Chunks) > 0 && of.chunks.HasAll(n.Chunks) && of.acks.MayLackChunks(p, row, n) {
			return true
		}
	}
	return false
}
