package compaction

import (
	"slices"

	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/old/repair"
)

// A snapshot that has part of a large edit cannot be shown without it. So a checkpoint leaves out the parts that are
// hidden, which stay stored and merge like any concurrent edit. One that has a part all the same says so.

// scopeWithoutParts is scopeWithout for the hidden parts too. It returns nil if there are none, or they cannot be left out.
func (sw *Writer) scopeWithoutParts(seals, unread []*history.Node, found repair.Recovered) *Scope {
	parts, _ := sw.unfinished.Hidden()
	// A checkpoint must follow all of its own author's revisions.
	parts = slices.DeleteFunc(parts, func(n *history.Node) bool { return n.Author == sw.local.ID })
	if len(parts) == 0 {
		return nil
	}
	return sw.scopeWithout(seals, slices.Concat(unread, parts), found)
}
