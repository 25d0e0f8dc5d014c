package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/replica"
)

// Push returns the envelope that carries new revisions to every peer, with their attachments if those are
// small. If the revisions are many it carries only the statement, and each peer pulls them.
func (x *Exchange) Push(fresh []*history.Node) []byte {
	fresh = letters.Whole(fresh, InlineLimit)
	letter := x.replica.Enclose(x.Letter(format.Tell), nil, fresh)
	x.encloseSmallChunks(letter, fresh, InlineLimit)
	return x.SealLive(letter, fresh, x.replica.Peers.All()...)
}

// Unacknowledged returns how many bytes Push needs for this device's revisions that a peer lacks, but for the fresh ones.
func (x *Exchange) Unacknowledged(p *replica.Peer, fresh []*history.Node) (size int) {
	lacked := x.replica.Graph().Outside(x.replica.ID(), p.Frontier, history.Likely)
	for _, n := range lacked[:max(len(lacked)-len(fresh), 0)] {
		size += n.Size
		for _, h := range n.Chunks {
			if chunk := x.replica.Readback.ChunkSize(h); n.Kind == format.Edit && chunk <= InlineLimit {
				size += chunk
			}
		}
	}
	return size
}

func (x *Exchange) encloseSmallChunks(letter *format.Letter, nodes []*history.Node, room int) {
	for _, n := range nodes {
		for _, h := range n.Chunks {
			if size := x.replica.Readback.ChunkSize(h); n.Kind == format.Edit && size > 0 && size <= room {
				x.replica.Readback.EncloseChunk(letter, h)
				room -= size
			}
		}
	}
}

// Greeting asks its readers for their statements, and carries some acts. With unsent, it also carries this
// device's revisions that no peer holds, if they are few.
func (x *Exchange) Greeting(acts []*format.Revision, unsent bool) (*format.Letter, []*history.Node) {
	var nodes []*history.Node
	if unsent {
		nodes = letters.Whole(x.replica.Offers.Unsent(), greetingLimit)
	}
	return x.replica.Enclose(x.Letter(format.Ask), acts, nodes), nodes
}

// PageLimit takes the place of InlineLimit where round trips cost more than bytes.
const PageLimit = livePage

// LongGreeting is a Greeting with up to PageLimit of this device's revisions that no peer holds.
func (x *Exchange) LongGreeting(acts []*format.Revision) (*format.Letter, []*history.Node) {
	nodes := letters.Whole(x.replica.Graph().Outside(x.replica.ID(), x.replica.Offers.PeerTips(), history.Likely), PageLimit)
	return x.replica.Enclose(x.Letter(format.Ask), acts, nodes), nodes
}

// EncloseBacklog adds some urgent acts and what an asker lacks to a letter for p, of which the asker may be a copy. A backlog
// that is too long for that is offered, and an earlier release gets none. It returns the revisions that it enclosed.
func (x *Exchange) EncloseBacklog(letter *format.Letter, urgent []*format.Revision, p, asker *replica.Peer, room int) []*history.Node {
	if asker.Stated.Outdated() {
		x.replica.Enclose(letter, urgent, nil)
		return nil
	}
	acts, nodes := x.replica.Offers.ActsFor(asker), x.replica.Offers.RevisionsFor(asker)
	if sizeOf(acts, nodes) <= room {
		x.replica.Enclose(letter, union(urgent, acts), nodes)
		x.encloseSmallChunks(letter, nodes, room)
		return nodes
	}
	x.replica.Enclose(letter, urgent, nil)
	if x.otherActs(asker) && !asker.HasListed() && letter.Purpose != format.Answer {
		return nil // It may have most of the acts, and its pull will say.
	}
	mentioned := mentions{}
	for _, a := range acts {
		mentioned[a.Hash] = a.Kind.IsAct()
	}
	for _, n := range nodes {
		if n.Kind.IsAct() && asker.Lists(n.Hash) {
			mentioned[n.Hash] = true
		}
	}
	// The peer, or a copy of it, may still be fetching an earlier offer.
	offered := x.note(p).offered
	if offered == nil || len(offered) > wire.MaxParts {
		offered = map[format.Hash]*Parcel{}
	}
	pages := actPages(acts, livePage)
	for len(nodes) > 0 && len(pages) < maxLivePages {
		page := letters.Page(nodes, mentioned.size, livePage)
		pages, nodes = append(pages, mentioned.page(nil, page)), nodes[len(page):]
	}
	for _, page := range pages[:min(len(pages), wire.MaxParts)] {
		letter.Offer, offered[page.ID] = append(letter.Offer, page.Item), page
	}
	x.note(p).offered = offered
	return nil
}

func union(first, more []*format.Revision) []*format.Revision {
	for _, a := range more {
		if !slices.Contains(first, a) {
			first = append(first, a)
		}
	}
	return first
}

// OfferChunks answers a peer's wants: small chunks ride along, and the others are offered.
func (x *Exchange) OfferChunks(letter *format.Letter, want []format.Hash, room int) {
	for _, h := range want {
		switch size := x.replica.Readback.ChunkSize(h); {
		case size == 0 || len(letter.Offer) == format.MaxWant:
		case size <= room:
			x.replica.Readback.EncloseChunk(letter, h)
			room -= size
		default:
			letter.Offer = append(letter.Offer, x.newChunk(h).Item)
		}
	}
}

// RangeRequest returns the envelope that asks a peer for part of an item.
func (x *Exchange) RangeRequest(p *replica.Peer, r format.Range) []byte {
	x.serial++
	r.Counter = x.replica.Statement().Counter
	return x.SealFull(&format.Letter{Purpose: format.PullRange, Serial: x.serial, Range: &r}, p)
}

// Piece answers a peer's request for part of a chunk, or of a page that it was offered.
func (x *Exchange) Piece(p *replica.Peer, r *format.Range) *format.Piece {
	parcel := x.note(p).offered[r.ID]
	if x.replica.Wanted.HoldsChunk(r.ID) {
		parcel = x.newChunk(r.ID)
	}
	piece := &format.Piece{ID: r.ID, Offset: r.Offset}
	if parcel == nil {
		return piece
	}
	if data := x.encode(parcel); int(r.Offset) < len(data) {
		data = data[r.Offset:]
		piece.Data = data[:min(len(data), int(min(r.Length, MaxPiece)))]
	}
	return piece
}

// Authored reports whether a chunk, or a page that a peer was offered, holds something that was written on this device.
func (x *Exchange) Authored(p *replica.Peer, id format.Hash) bool {
	if page := x.note(p).offered[id]; page != nil {
		return slices.ContainsFunc(page.nodes, func(n *history.Node) bool { return n.Local })
	}
	for _, n := range slices.Backward(x.replica.Graph().Chain(x.replica.ID())) {
		if n.Local && slices.Contains(n.Chunks, id) {
			return true
		}
	}
	return false
}

// StatementsOf returns the latest statements of the peers that pass, as many as can ride along in a letter.
func (x *Exchange) StatementsOf(pass func(*replica.Peer) bool) (statements [][]byte) {
	for _, p := range x.replica.Peers.All() {
		if p.Stated.Raw != nil && len(p.Stated.Raw) <= InlineLimit && pass(p) {
			statements = append(statements, p.Stated.Raw)
		}
	}
	return letters.Within(statements, func(s []byte) int { return len(s) }, letters.UrgentLimit)
}

// NewsTo reports whether a peer's latest statement says something that a reader has not heard.
func NewsTo(p, reader *replica.Peer) bool {
	row := reader.Stated.Row(p.ID)
	return p != reader && (row == nil || row.Echo < p.News)
}

// Echoes reports whether a reader has shown that it holds a peer's latest statement.
func Echoes(reader, p *replica.Peer) bool { return echoes(reader.Stated, p) }

func echoes(s *format.SignedStatement, p *replica.Peer) bool {
	row := s.Row(p.ID)
	return row != nil && row.Echo >= p.Stated.Counter
}

// OffServers reports whether a peer was last heard by a direct link or a bundle, so that its statement
// reaches the others only if it is passed on.
func OffServers(p *replica.Peer) bool {
	return p.Route != wire.Relay.String() && p.Route != wire.Mailbox.String()
}

// MayMisplace reports whether a reader could take a peer to be still on an earlier list, or to have nothing that this device lacks,
// having shown no statement of that peer's. A newcomer cannot open what was left in the mailboxes before it came, and goes by this device's echo.
func (x *Exchange) MayMisplace(p, reader *replica.Peer) bool {
	row := reader.Stated.Row(p.ID)
	return p != reader && (row == nil || row.Echo == 0) && (x.replica.Places.HasChangedServers() || !x.replica.Graph().HoldsAll(p.Frontier))
}
