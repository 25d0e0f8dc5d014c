package fetch

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// What was asked of a peer's old connection is lost. But a connection's number is only its server's word, so it
// ends a transfer on that server alone. It takes the peer's own word to end one elsewhere.

// Restarted forgets all that a peer's last process was asked, or had offered.
func (dn *Downloader) Restarted(p *peer.Peer) {
	p.ForgetAnswers()
	p.Offers = [link.Lanes]*exchange.Offer{}
	for _, src := range p.Sources {
		if !src.Deposit {
			// It has probably connected again there too, and need not say so.
			src.Conn, src.Outlived, src.Retry = 0, src.Link.Role == wire.Relay, [link.Lanes]clock.Retry{}
		}
	}
	for kind := range link.Lanes {
		if l := &dn.lanes[kind]; l.source != nil && l.source.Peer == p && !l.source.Deposit {
			l.release()
		}
	}
}

// reconnected follows a server's word that a peer is on another connection. A transfer that it ends counts
// against that server, or a liar could keep the lane by saying so again and again.
func (dn *Downloader) reconnected(src *peer.Source) {
	for kind := range link.Lanes {
		if dn.lanes[kind].source == src {
			dn.failLane(kind)
		}
		src.Retry[kind] = clock.Retry{}
	}
	for _, other := range src.Peer.Sources {
		// It may have connected again there too. A transfer keeps its number, by which a change will show.
		if !slices.ContainsFunc(dn.lanes[:], func(l lane) bool { return l.source == other }) {
			other.Conn = 0
		}
	}
}

// Spoke notes that something which cannot be a replay has come from a peer by a live path.
func (dn *Downloader) Spoke(p *peer.Peer, from link.Contact) {
	if !dn.clock.Within(p.SpokeAt, tuning.BriefFor) {
		p.Sent[peer.InReply] = nil
	}
	relayed := p.Via != nil && p.Via.Link.Box == nil && dn.clock.Within(p.SpokeAt, tuning.LiveFor) && !dn.peers.Trails(p.Via.Link)
	slower := p.Via != nil && dn.links.Prompt(p.Via.Link) && dn.clock.Within(p.Via.Link.PromptAt, tuning.PartnerFor) && !dn.links.Prompt(from.Link) && from.Link.Role != wire.Direct
	if src := dn.HeardOn(p, from); (from.Link.Box == nil || !relayed) && !slower && !dn.peers.HoldsBack(from.Link, p) {
		p.Via = src
	}
	if p.Known.Route == "" || !dn.clock.Within(p.SpokeAt, tuning.LiveFor) || from.Link.Role == wire.Direct {
		p.Known.SetRoute(from.Link.Role.String())
	}
	if p.Presence != peer.Here {
		p.StalledAt = 0
		dn.links.ReviewUploads()
	}
	p.Presence, p.SpokeAt, p.AskedAt = peer.Here, dn.clock.Now, 0
	p.Calls.At = 0 // One that is speaking is probably just busy.
}

// HeardOn notes the connection that a peer seems to be on. It may be a replay's.
func (dn *Downloader) HeardOn(p *peer.Peer, from link.Contact) *peer.Source {
	src := p.Source(from.Link, false)
	// The statement may have come by another link first.
	if src.Conn != 0 && src.Conn != from.Conn && p.Known.Stated.Counter > src.Counter && !dn.peers.MayBeCopied(p) {
		dn.reconnected(src)
	}
	src.Conn, src.Counter, src.Heard, src.Outlived = from.Conn, p.Known.Stated.Counter, true, false
	return src
}

// PreferRelay moves a peer that has just spoken through a mailbox to a relay that has carried the same, and reports whether it did.
func (dn *Downloader) PreferRelay(p *peer.Peer, from link.Contact) bool {
	moves := from.Link.Role == wire.Relay && p.Via != nil && p.Via.Link.Box != nil && dn.clock.Within(p.SpokeAt, tuning.LiveFor) && !dn.peers.HoldsBack(from.Link, p)
	if moves {
		p.Via = dn.HeardOn(p, from)
	}
	return moves
}
