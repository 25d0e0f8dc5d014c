package letters

import "keystead.example/keystead/internal/vault/history"

// Sizes of what rides along in a letter.
const (
	// InlineLimit bounds revisions that ride along unasked in a greeting or a deposit.
	InlineLimit = 16 << 10
	// UrgentLimit bounds the removals that do.
	UrgentLimit = 32 << 10
	// welcomeLimit bounds the changes of membership that a welcome gives in full.
	welcomeLimit = 32 << 10
	// chainLimit bounds the admissions by which a letter introduces its sender. A mailbox slot must hold them.
	chainLimit = 48 << 10
	// fewActs takes the place of that and of UrgentLimit in a head that must leave room for many others.
	fewActs = 8 << 10
	// PartOverhead covers an envelope, at the most readers.
	PartOverhead = 4 << 10
)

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
