package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// A record splits when writers who have not seen each other give it the addresses of different sites. One rule then holds
// for good: a value belongs to the sides that it was saved with, an address to the sides that it comes from, and an address
// gets a value only if that belongs to all of its sides. Choosing, moving, removing and adding addresses all follow from it.

// siteSplit is some rival addresses.
type siteSplit struct {
	branches
	sides Heads
	keys  []string // of their fields
	// within says that an earlier split tells these sides apart already, so that this one matters only while it is open.
	within bool
}

// findSplits returns those that a record has had, in the order of their fields.
func (b branches) findSplits(h Heads) (all []siteSplit) {
	rivalries := b.twinsAddresses(h)
	for _, key := range slices.Sorted(maps.Keys(b.writes)) {
		if site.IsField(key[1:]) {
			for _, w := range slices.Backward(b.writes[key]) {
				rivalries = append(rivalries, b.replacedBy(w, key))
			}
			rivalries = append(rivalries, h.Of(key))
		}
	}
	for _, rivals := range rivalries {
		s := siteSplit{branches: b}
		for _, w := range rivals {
			if w.isAddress() {
				s.sides, s.keys = append(s.sides, b.first(w)), append(s.keys, w.Key)
			}
		}
		if s.keys = slices.Compact(s.keys); ofSeveralSites(s.sides) {
			s.within = slices.ContainsFunc(all, s.repeats)
			all = append(all, s)
		}
	}
	return all
}

// twinsAddresses returns the first address of each twin, as it was before they met, for each two that share no site.
// They are rivals even if they are in different fields, and so in no conflict.
func (b branches) twinsAddresses(h Heads) (pairs []Heads) {
	byTwin := map[uint64]Heads{}
	for _, key := range slices.Sorted(maps.Keys(b.writes)) {
		for _, w := range b.writes[key] {
			if id := w.Of.Header().Record; w.isAddress() && !w.IsRival() {
				byTwin[id] = append(byTwin[id], w)
			}
		}
	}
	apart := func(own, others Heads) Heads {
		return slices.DeleteFunc(slices.Clone(own), func(w Write) bool {
			return slices.ContainsFunc(others, func(o Write) bool { return b.saw(w, o) || h.mayHaveMet(w.Of, o.Of) })
		})
	}
	ids := slices.Sorted(maps.Keys(byTwin))
	for i, one := range ids {
		for _, other := range ids[:i] {
			x, y := apart(byTwin[one], byTwin[other]), apart(byTwin[other], byTwin[one])
			if len(x) > 0 && len(y) > 0 && x[0].Key != y[0].Key && !slices.ContainsFunc(x, func(w Write) bool { return len(ofSite(w, y)) > 0 }) {
				pairs = append(pairs, slices.SortedFunc(slices.Values(Heads{x[0], y[0]}), byKey))
			}
		}
	}
	return pairs
}

// mayHaveMet reports whether c's author may have seen o, although their parents no longer show it. A move and a purge of the
// history forget parents, and neither leaves a split that it knew of.
func (h Heads) mayHaveMet(c, o *Change) bool {
	_, tied := c.Find(codec.TieCell(o.Header().Record).Key)
	return c.isMoved() && o.isMoved() || tied && (o.isMoved() || o.PastErased()) || h.purgedTogether(c, o)
}

// purgedTogether reports whether one purge of the history has seen two changes. Two purges, made apart, say nothing of a meeting.
func (h Heads) purgedTogether(c, o *Change) bool {
	seenBy := func(c *Change) (edits []uint64) {
		for _, list := range h.Of(codec.KeyErased) {
			for m := range list.Mentions() {
				if m.ID == c.id || c.alias != nil && m.ID == *c.alias {
					edits = append(edits, list.Of.src.Edit)
				}
			}
		}
		return edits
	}
	others := seenBy(o)
	return slices.ContainsFunc(seenBy(c), func(edit uint64) bool { return slices.Contains(others, edit) })
}

// repeats reports whether an earlier split already has each of these addresses on a side of its own.
func (s siteSplit) repeats(earlier siteSplit) bool {
	var theirs Heads
	for _, w := range s.sides {
		with := earlier.relatedTo(w)
		if len(with) == 0 || ofSeveralSites(with) || len(ofSite(with[0], theirs)) > 0 {
			return false
		}
		theirs = append(theirs, with[0])
	}
	return !earlier.within && !slices.Equal(s.keys, earlier.keys)
}

// relatedTo returns the sides that w's writer had seen, or whose writers had seen w.
func (s siteSplit) relatedTo(w Write) Heads {
	return slices.DeleteFunc(slices.Clone(s.sides), func(side Write) bool { return !s.saw(w, side) && !s.saw(side, w) })
}

// among returns those of some writes that are in the split's fields.
func (s siteSplit) among(writes func(key string) Heads) (found Heads) {
	for _, key := range s.keys {
		found = append(found, writes(key)...)
	}
	return found
}

func (s siteSplit) hadBy(w Write) Heads {
	return s.among(func(key string) Heads { return s.had(w, key) })
}

// isOpen reports whether several sides are still among a record's present values.
func (s siteSplit) isOpen(h Heads) bool {
	return ofSeveralSites(slices.DeleteFunc(s.among(h.Of), func(w Write) bool {
		return !slices.ContainsFunc(s.sides, func(side Write) bool { return side.Slot() == s.first(w).Slot() })
	}))
}

// belongs reports whether a value was saved with a side.
func (s siteSplit) belongs(w, side Write, open bool) bool {
	saved, _ := side.address()
	with := func(w Write) bool { return s.saw(w, side) || s.saw(side, w) || fitsOne(saved, s.hadBy(w)) }
	// An import repeats beside a new address the values that both sides have, and a later one may have replaced the repeat.
	if with(w) || slices.ContainsFunc(s.writes[w.Key], func(o Write) bool { return o.IsRival() && o.Same(w.Cell) && with(o) }) {
		return true
	}
	// The history may no longer say. An import's side has only what the import wrote, so the rest is ours.
	ours := slices.DeleteFunc(slices.Clone(s.sides), Write.IsRival)
	if len(ours) < len(s.sides) && !ofSeveralSites(ours) && !w.IsRival() {
		return !side.IsRival()
	}
	_, accepted := w.Of.Accepts() // A snapshot forgets what its author had seen.
	return !open && !accepted && len(s.relatedTo(w))+len(s.hadBy(w)) == 0
}

// gives reports whether an address, or the removal of one, gets a value.
func (s siteSplit) gives(address, w Write, open bool) bool {
	w, known := s.first(w), map[Slot]bool{}
	var gets func(Write) bool
	lacks := func(at Write) bool { return !gets(at) }
	gets = func(at Write) (ok bool) {
		at = s.first(at)
		if ok, is := known[at.Slot()]; is {
			return ok
		}
		known[at.Slot()] = false
		defer func() { known[at.Slot()] = ok }()
		if !ofSeveralSites(s.seenBy(at, s.sides)) {
			sides := s.relatedTo(at)
			if len(sides) == 0 {
				sides = s.sides
			}
			return !slices.ContainsFunc(sides, func(side Write) bool { return !s.belongs(w, side, open) })
		}
		// It was written once they had met. It comes from where its site was before, or else from all that it has followed.
		if same := ofSite(at, s.addressesBefore(at)); len(same) > 0 {
			return slices.ContainsFunc(same, gets)
		}
		if slices.Contains(s.keys, at.Key) {
			return !slices.ContainsFunc(s.replacedBy(at, at.Key), lacks)
		}
		return !slices.ContainsFunc(heirs(s.among(func(key string) Heads { return s.replacedBy(at, key) })), lacks)
	}
	return gets(address)
}

// heirs leaves out the removals among some writes to addresses, unless there is nothing else.
func heirs(writes Heads) Heads {
	if !slices.ContainsFunc(writes, Write.isAddress) {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), func(w Write) bool { return !w.isAddress() })
}

// withholds reports whether the split keeps a value from a page, given the record's present values.
func (s siteSplit) withholds(page site.Site, w Write, h Heads) bool {
	open := s.isOpen(h)
	if s.within && !open {
		return false
	}
	w = s.first(w)
	had := s.hadBy(w)
	if !w.IsRival() { // The owner saves for the record's own address, whatever an import has set beside that.
		had = slices.DeleteFunc(had, func(at Write) bool { return at.IsRival() && !at.Dead() })
	}
	if some, all := allFit(page, had); some && all {
		return false
	}
	for key := range s.writes {
		if some, all := allFit(page, s.hadAddresses(w, key)); some && all && !slices.Contains(s.keys, key) {
			return false
		}
	}
	if open && ofSeveralSites(had) && !slices.ContainsFunc(s.sides, func(side Write) bool { return s.saw(side, w) }) {
		return true // It may have been meant for either.
	}
	gives := func(at Write) bool { return s.gives(at, w, open) }
	if fitting := slices.DeleteFunc(slices.Clone(h), func(at Write) bool { return !fitsOne(page, Heads{at}) }); len(fitting) > 0 {
		return !slices.ContainsFunc(fitting, gives)
	}
	// A pattern has brought the page.
	return slices.ContainsFunc(heirs(s.among(h.Of)), func(at Write) bool { return !gives(at) })
}

// withholds reports whether any of a record's splits keeps a value from a page.
func (b branches) withholds(page site.Site, w Write, h Heads) bool {
	return slices.ContainsFunc(b.splits, func(s siteSplit) bool { return s.withholds(page, w, h) })
}
