package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A Dispute is a part of a record of which a file has another version. It is listed as a conflict of each field that differs.
// A side has one ID in all of those, and so is chosen whole.
type Dispute struct {
	Part  Part
	Sides []DisputeSide // the record's own first
}

// DisputeSide is one version of a part.
type DisputeSide struct {
	// Write gives the side its author, date and ID. Its index lies beyond those of real writes.
	Write
	// Cells are written if the side is chosen.
	Cells []codec.Cell
}

func sideOf(p Part, w Write, cells []codec.Cell) DisputeSide {
	w.Index += codec.MaxWrites * (1 + int(codec.Derive("keystead part 1", []byte(p))>>40))
	return DisputeSide{w, cells}
}

// Disputes returns those that are open in a record, whose heads are h, in order of part.
func (r *Merged) Disputes(h Heads) (all []Dispute) {
	if !slices.ContainsFunc(h, Write.IsRival) {
		return nil
	}
	byPart := map[Part][]DisputeSide{}
	for _, w := range h.Offers().Distinct() {
		offer, _ := w.Offer()
		cells := map[Part][]codec.Cell{}
		for _, c := range offer.Cells(h) {
			cells[PartOf(c.Key[1:])] = append(cells[PartOf(c.Key[1:])], c)
		}
		for p, theirs := range cells {
			isListed := slices.ContainsFunc(byPart[p], func(s DisputeSide) bool { return slices.EqualFunc(s.Cells, theirs, sameWrite) })
			if isListed || !slices.ContainsFunc(theirs, h.Differs) {
				continue
			}
			if byPart[p] == nil {
				byPart[p] = []DisputeSide{sideOf(p, h.Of(KeyOffer)[0], nil)}
			}
			byPart[p] = append(byPart[p], sideOf(p, w, theirs))
		}
	}
	for _, p := range []Part{loginPart, passkeyPart} {
		if former := r.formerSides(h, p); former != nil && byPart[p] == nil {
			byPart[p] = former
		} else if former != nil { // The offer is of a later file.
			byPart[p][0].Cells = former[0].Cells
		}
	}
	for _, p := range slices.Sorted(maps.Keys(byPart)) {
		all = append(all, Dispute{p, byPart[p]})
	}
	return all
}

func sameWrite(a, b codec.Cell) bool { return a.Key == b.Key && a.Same(b) }

// rows returns the sides' values in each field in which they differ.
func (d Dispute) rows(h Heads) (rows []Heads) {
	keys := map[string]bool{}
	for _, side := range d.Sides {
		for _, c := range side.Cells {
			keys[c.Key] = keys[c.Key] || h.Differs(c)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		var row Heads
		for _, side := range d.Sides {
			w := side.Write
			if i := slices.IndexFunc(side.Cells, func(c codec.Cell) bool { return c.Key == key }); i >= 0 {
				w.Cell = side.Cells[i]
			} else if w.Cell = codec.UnsetCell(key); h.Has(key) {
				w.Cell = h.Of(key)[0].Cell
			}
			row = append(row, w)
		}
		if keys[key] {
			rows = append(rows, row)
		}
	}
	return rows
}

// Kept returns the record's own values that a file would have replaced, and that its own side does not write already.
// Keeping them writes them again, so that the opposite choice on another device is a conflict.
func (d Dispute) Kept(h Heads) (cells []codec.Cell) {
	for _, row := range d.rows(h) {
		own := row[0].Cell
		if !h.Of(own.Key).Conflicting() && !slices.ContainsFunc(d.Sides[0].Cells, func(c codec.Cell) bool { return c.Key == own.Key }) {
			cells = append(cells, plainCells(map[string]codec.Cell{own.Key: own})...)
		}
	}
	return cells
}

// choice is one line of the list of conflicts: the values of a key, the record's own first.
type choice struct {
	values Heads
	// ofDispute says that the other values are a file's.
	ofDispute bool
}

// choices returns what the owner has to choose between in the keys of a record, in their order.
func (r *Merged) choices(h Heads) (all []choice) {
	listed := map[string]bool{}
	for _, d := range r.Disputes(h) {
		for _, row := range d.rows(h) {
			all = append(all, choice{row, true})
		}
		for _, c := range d.Sides[0].Cells {
			listed[c.Key] = true
		}
		listed[d.Sides[0].Key] = true
	}
	for of := range h.ByKey() {
		if of.Conflicting() && !listed[of[0].Key] {
			all = append(all, choice{values: of.Distinct()})
		}
	}
	slices.SortStableFunc(all, func(a, b choice) int { return byKey(a.values[0], b.values[0]) })
	return all
}
