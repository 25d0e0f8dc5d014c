package edit

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// settlement is what some choices do to the parts of a record of which a file has another version.
type settlement struct {
	cells []codec.Cell
	parts map[records.Part]bool
}

// settle takes out of some chosen writes the sides of disputes. An offer itself, as the history lists it, is taken whole.
func settle(r *records.Merged, h records.Heads, chosen []records.Write) (rest []records.Write, s settlement, err error) {
	s.parts, rest = map[records.Part]bool{}, slices.Clone(chosen)
	for _, d := range r.Disputes(h) {
		for n, side := range d.Sides {
			i := slices.IndexFunc(rest, func(w records.Write) bool { return w.Of == side.Of && w.Index == side.Index })
			if i < 0 {
				continue
			}
			if s.parts[d.Part] {
				return nil, s, fmt.Errorf("%w choice: the %s of %q is chosen whole, from one side", records.ErrInvalid, d.Part, r.Path())
			}
			s.parts[d.Part], s.cells, rest = true, append(s.cells, side.Cells...), slices.Delete(rest, i, i+1)
			if n == 0 {
				s.cells = append(s.cells, d.Kept(h)...)
			}
		}
	}
	for i, w := range rest {
		if offer, is := w.Plain().Offer(); is {
			s.cells, rest[i].Cell = append(s.cells, offer.Cells(h)...), codec.UnsetCell(records.KeyOffer)
		}
	}
	return rest, s, nil
}

// withdraw stages what is left of some offers once the owner has settled some parts of their record.
func withdraw(offers, h records.Heads, parts map[records.Part]bool) (writes []Staged) {
	for _, w := range offers {
		offer, _ := w.Offer()
		rest := offer.Without(parts)
		if len(rest.Changed) == len(offer.Changed) {
			continue
		}
		left := codec.UnsetCell(records.KeyOffer)
		if slices.ContainsFunc(rest.Cells(h), h.Differs) {
			left = codec.FieldCell(records.FieldOffer, rest.Encode())
		}
		writes = append(writes, Over(records.Heads{w}, left))
	}
	return writes
}

// answeredBy returns the parts of which some cells set a field that one of some offers has changed.
// To set a field again ends its conflict, and a part's conflicts end together.
func answeredBy(cells map[string]codec.Cell, offers records.Heads) map[records.Part]bool {
	parts := map[records.Part]bool{}
	for _, w := range offers {
		offer, _ := w.Offer()
		for name, theirs := range offer.Changed {
			if _, isSet := cells[theirs.Key]; isSet {
				parts[records.PartOf(name)] = true
			}
		}
	}
	return parts
}

// ownAccount returns what else to write if some cells end a conflict that release 0.8.0 stored, whose shown values may be of
// two accounts. The record keeps its own, unless the owner has typed the file's value.
func ownAccount(r *records.Merged, h records.Heads, cells map[string]codec.Cell) (rest []codec.Cell) {
	for _, d := range r.Disputes(h) {
		answers := func(own codec.Cell) bool {
			set, isSet := cells[own.Key]
			return isSet && h.Of(own.Key).Conflicting() && !slices.ContainsFunc(h.Of(own.Key), func(w records.Write) bool { return w.IsRival() && w.Same(set) })
		}
		if own := d.Sides[0].Cells; slices.ContainsFunc(own, answers) {
			rest = append(rest, slices.DeleteFunc(own, func(c codec.Cell) bool { return cells[c.Key].Key != "" })...)
		}
	}
	return rest
}
