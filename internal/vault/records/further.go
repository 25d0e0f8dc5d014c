package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// A further address or a pattern belongs to the login that it was saved with. If that login's address loses to another site's,
// the further one must not go on bringing pages to the record, where they would get the other site's values.

// bringsPages reports whether a write is an address or a pattern.
func (w Write) bringsPages() bool {
	return w.isAddress() || w.Key[0] == codec.TagField && !w.Unset() && site.IsPattern(w.Key[1:])
}

// keeping returns a record's present values, less the addresses and patterns that none of some heirs gets.
func (s siteSplit) keeping(heirs, h Heads) Heads {
	open := s.isOpen(h)
	return slices.DeleteFunc(slices.Clone(h), func(w Write) bool {
		gets := func(heir Write) bool { return heir.Slot() == w.Slot() || s.gives(heir, w, open) }
		return w.bringsPages() && len(heirs) > 0 && !slices.ContainsFunc(heirs, gets)
	})
}

// withoutLosers returns a record's present values, less the addresses and patterns of the sides that it no longer has.
func (b branches) withoutLosers(h Heads) Heads {
	for _, s := range b.splits {
		if !s.within {
			h = s.keeping(heirs(s.among(h.Of)), h)
		}
	}
	return h
}

// asShown leaves out of those the addresses and patterns that would go if each open split were settled for the side that is shown.
func (b branches) asShown(h Heads) Heads {
	for _, s := range b.splits {
		if s.isOpen(h) {
			h = s.keeping(heirs(s.among(h.Of))[:1], h)
		}
	}
	return h
}

// fillingHeads returns the present values of a record that say which pages get it.
func (s *State) fillingHeads(r *Merged) Heads {
	if !r.mayHaveSplit() {
		return r.Heads(nil)
	}
	return s.branchesOf(r).withoutLosers(r.Heads(nil))
}
