package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Paginate packs acts, then revisions, into at most limit letters, or all if limit is negative.
func (lw *Writer) Paginate(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool)) {
	for {
		someActs := Page(acts, trust.ActSize, format.PageSize)
		acts = acts[len(someActs):]
		var someNodes []*history.Node
		// Acts have no cursor to resume from, so they are never cut short.
		if len(acts) == 0 && (len(someActs) == 0 || trust.ActSize(someActs[0]) <= format.PageSize) {
			someNodes = Page(nodes, NodeSize, format.PageSize)
			nodes = nodes[len(someNodes):]
			limit--
		}
		last := len(acts) == 0 && (len(nodes) == 0 || limit == 0)
		emit(lw.replica.Enclose(new(format.Letter), someActs, someNodes), last)
		if last {
			return
		}
	}
}

// Push returns an envelope of at most limit bytes for a peer. It holds this device's statement and all that
// the peer lacks, if that is only edits and fits. Otherwise it is a hint to sync, with the statement if that fits.
// Like anything signed, it must not leave before the next Commit is durable.
func (lw *Writer) Push(p *peers.Peer, limit int) []byte {
	lw.replica.Tick()
	statement := lw.replica.Statement().Raw
	letters := []*format.Letter{{Statement: statement}}
	if edits := Whole(lw.offers.RevisionsFor(p), limit); !slices.ContainsFunc(edits, func(n *history.Node) bool { return n.Kind != format.Edit }) {
		letters = slices.Insert(letters, 0, lw.replica.Enclose(&format.Letter{Statement: statement}, nil, edits))
	}
	for _, letter := range letters {
		if envelope := lw.envelopes.Seal(letter, p.LinkDH); len(envelope) <= limit {
			return envelope
		}
	}
	return lw.envelopes.Seal(new(format.Letter), p.LinkDH)
}
