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
	_, isAddress := w.address()
	return isAddress || w.Key[0] == codec.TagField && !w.Unset() && site.IsPattern(w.Key[1:])
}

// goesOnlyWithLosers reports whether w, of another field, was saved with some of a field's rival addresses, and with none that a winner gets.
func (b branches) goesOnlyWithLosers(w Write, key string, winners []site.Site) bool {
	if w = b.first(w); w.Key == key || !w.bringsPages() {
		return false
	}
	_, lost := w.Of.Accepts() // A snapshot forgets what its author had seen.
	for _, winner := range winners {
		here, anywhere := b.savedIn(key, winner, w)
		if here || fitsOne(winner, b.had(w, key)) {
			return false
		}
		lost = lost || anywhere
	}
	return lost
}

// withoutLosers returns a record's present values, less the addresses and patterns that a choice between sites has left behind.
func (b branches) withoutLosers(h Heads) Heads {
	left := slices.Clone(h)
	for _, c := range b.choices() {
		if !ofSeveralSites(c.rivals) {
			continue
		}
		var winners []site.Site
		for _, w := range h.Of(c.Key) { // The choice may have been undone, or made anew.
			if saved, ok := w.address(); ok && fitsOne(saved, c.rivals) {
				winners = append(winners, saved)
			}
		}
		left = slices.DeleteFunc(left, func(w Write) bool {
			losesTo := func(sites ...site.Site) bool {
				return !b.saw(b.first(w), c.Write) && c.past.goesOnlyWithLosers(w, c.Key, sites)
			}
			if winners != nil {
				return losesTo(winners...)
			}
			return slices.ContainsFunc(c.sides(), func(side site.Site) bool { return losesTo(side) })
		})
	}
	return left
}

// asShown is withoutLosers, as if each conflict between sites were settled for the address that is shown, in the order of their fields.
func (b branches) asShown(h Heads) Heads {
	left := b.withoutLosers(h)
	for of := range h.ByKey() {
		key := of[0].Key
		if shown, ok := shownSites(left)[key]; ok && ofSeveralSites(left.Of(key)) {
			left = slices.DeleteFunc(left, func(w Write) bool { return b.goesOnlyWithLosers(w, key, []site.Site{shown}) })
		}
	}
	return left
}

// fillingHeads returns the present values of a record that say which pages get it.
func (s *State) fillingHeads(r *Merged) Heads {
	if !r.mayHaveChosenAddress() {
		return r.Heads(nil)
	}
	return s.branchesOf(r).withoutLosers(r.Heads(nil))
}
