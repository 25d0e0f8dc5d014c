package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/trust"
)

// Enclose puts acts and revisions in a letter, and signs for those of other authors.
func (r *Replica) Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter {
	hashes := make([]format.Hash, 0, len(acts)+len(nodes))
	foreign := false
	for _, a := range acts {
		letter.Acts, hashes = append(letter.Acts, a.Raw), append(hashes, a.Hash)
		foreign = foreign || a.Author != r.local.ID
	}
	for _, n := range nodes {
		letter.Revisions, hashes = append(letter.Revisions, r.trust.Signed(n)), append(hashes, n.Hash)
		foreign = foreign || n.Author != r.local.ID
	}
	if foreign {
		letter.Pin = new(r.link.Sign(format.PinHash(r.self.Vault, hashes)))
	}
	return letter
}

func (r *Replica) EncloseChunk(letter *format.Letter, h format.Hash) *format.Letter {
	if data := r.ChunkData(h); data != nil {
		letter.Chunks = append(letter.Chunks, data)
	}
	return letter
}

func NodeSize(n *history.Node) int { return n.Size }

// Page returns the longest prefix of items within limit bytes, but at least one.
func Page[T any](items []T, size func(T) int, limit int) []T {
	total := 0
	for i, item := range items {
		if total += size(item); total > limit && i > 0 {
			return items[:i]
		}
	}
	return items
}

// Within returns the longest prefix of items within limit bytes.
func Within[T any](items []T, size func(T) int, limit int) []T {
	if len(items) == 0 || size(items[0]) > limit {
		return nil
	}
	return Page(items, size, limit)
}

// Whole returns the nodes if all of them fit in limit bytes, and otherwise none.
func Whole(nodes []*history.Node, limit int) []*history.Node {
	if fit := Within(nodes, NodeSize, limit); len(fit) == len(nodes) {
		return fit
	}
	return nil
}

// Paginate packs acts, then revisions, into at most limit letters, or all if limit is negative.
func (r *Replica) Paginate(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool)) {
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
		emit(r.Enclose(new(format.Letter), someActs, someNodes), last)
		if last {
			return
		}
	}
}
