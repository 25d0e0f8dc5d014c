package records

import (
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// SiblingLogins returns what Logins would give at the page's siblings and does not give the page, in order of host and path.
func (s *State) SiblingLogins(page site.Page) (out []Login) {
	siblings := page.Siblings(maps.Keys(s.indexedSites()))
	slices.SortFunc(siblings, func(a, b site.Page) int { return strings.Compare(a.Host(), b.Host()) })
	listed := map[*Merged]bool{}
	for _, sibling := range siblings {
		first := len(out)
		for _, r := range s.indexedSites()[sibling.Host()] {
			if h := s.fillingHeads(r); !listed[r] && h.lends(sibling, page) {
				l := s.loginAt(r, sibling, h)
				l.SavedFor, listed[r] = sibling.Host(), true
				out = append(out, l)
			}
		}
		slices.SortFunc(out[first:], func(a, b Login) int { return strings.Compare(a.Path, b.Path) })
	}
	return out
}

// lends reports whether a record was saved for a sibling's own host, and may be offered to a page that does not get it.
func (h Heads) lends(sibling, page site.Page) bool {
	rules := site.Rules{}
	for _, w := range h {
		if w.Key[0] == codec.TagField {
			rules.Add(w.Key[1:], w.Value)
		}
	}
	distance, there := h.allow(sibling)
	_, here := h.allow(page)
	return there && distance == 0 && !here && rules.Lend(page)
}
