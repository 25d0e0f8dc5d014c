package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// offeredAt leaves out an import's rivals, unless the record would fit the page if the owner chose them.
// Where ours is that a field has no value, the page gets none.
func (h Heads) offeredAt(page site.Page) Heads {
	if !slices.ContainsFunc(h, Write.IsRival) {
		return h
	}
	theirs := site.Rules{}
	for _, w := range h {
		if w.Key[0] == codec.TagField && w.IsRival() == slices.ContainsFunc(h.Of(w.Key), Write.IsRival) {
			theirs.Add(w.Key[1:], w.Value)
		}
	}
	_, fits := theirs.Allow(page)
	return slices.DeleteFunc(slices.Clone(h), func(w Write) bool {
		// Their addresses stay, since those show which site each value was saved for.
		return w.IsRival() && !w.isAddress() && (!fits || !h.Has(w.Key))
	})
}

// meantFor is savedFor, of a write or of an import's rival with its value. An import that brings a new address repeats
// beside it the values that both sides have, and that still counts for ours once a later import has replaced the repeat.
func (b branches) meantFor(page site.Site, w Write) (here, anywhere bool) {
	here, anywhere = b.savedFor(page, w)
	for _, rival := range b.writes[w.Key] {
		if !here && rival.IsRival() && rival.Same(w.Cell) {
			here, _ = b.savedFor(page, rival)
		}
	}
	return here, anywhere
}
