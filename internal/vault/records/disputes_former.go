package records

import (
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// Release 0.8.0 set each of a file's values beside the record's own, and went on updating the other fields while that conflict
// was open. So both the shown values and the rivals may mix two accounts. The history still has each account whole.

// formerSides returns the two versions of a part that has such rivals, or nil if both are of one account. Its fields are then
// chosen one by one, as they are while any has a third value.
func (r *Merged) formerSides(h Heads, p Part) []DisputeSide {
	inPart := func(w Write) bool { return w.Key[0] == codec.TagField && PartOf(w.Key[1:]) == p }
	var open []Heads
	for of := range h.ByKey() {
		if !inPart(of[0]) || !of.Conflicting() {
			continue
		}
		if of = of.Distinct(); len(of) > 2 || of[0].IsRival() || !of[1].IsRival() {
			return nil
		}
		open = append(open, of)
	}
	if open == nil {
		return nil
	}
	var writes Heads // newest first
	for _, c := range r.History() {
		for w := range c.Writes() {
			if inPart(w) && r.Remembers(w) {
				writes = append(writes, w)
			}
		}
	}
	ours, theirs := r.beforeUpdates(h, open, writes), map[string]codec.Cell{}
	for _, w := range slices.Backward(writes) {
		if theirs[w.Key] = orUnset(theirs, w.Key); w.Of.Imported() {
			theirs[w.Key] = w.Cell
		}
	}
	for _, of := range open {
		theirs[of[0].Key] = of[1].Cell
	}
	if p == loginPart && sameAccount(fieldsOf(ours), fieldsOf(theirs)) {
		return nil
	}
	if p == loginPart && isWithin(fieldsOf(ours), fieldsOf(theirs)) { // The file had its updates for this user, and for each of these sites.
		for key := range ours {
			ours[key] = h.Of(key)[0].Cell
		}
	}
	maps.DeleteFunc(theirs, func(key string, c codec.Cell) bool { return c.Unset() && !h.Differs(c) && orUnset(ours, key).Unset() })
	maps.DeleteFunc(ours, func(_ string, c codec.Cell) bool { return !h.Differs(c) })
	return []DisputeSide{sideOf(p, open[0][0], plainCells(ours)), sideOf(p, open[0][1], plainCells(theirs))}
}

// beforeUpdates returns, by key, the record's own values among some writes, without what imports have updated since they began
// some open conflicts.
func (r *Merged) beforeUpdates(h Heads, open []Heads, writes Heads) map[string]codec.Cell {
	var first *Change
	for _, of := range open {
		own, rival := r.beforeUndos(of[0], writes), r.beforeUndos(of[1], writes)
		for _, w := range append(Heads{rival}, writes...) {
			isOfConflict := w.Of == rival.Of || w.Key == own.Key && w.IsRival() && NewestFirst(w.Of, own.Of) < 0
			if isOfConflict && (first == nil || NewestFirst(first, w.Of) < 0) {
				first = w.Of
			}
		}
	}
	isUpdate := func(w Write) bool {
		// An import's updates come one tick before its rivals. Its edit says too little, since an acceptance joins several.
		// A move gives new clocks, and keeps the item's date.
		at, rivals := w.Of.Header(), first.Header()
		isBeside := w.Of.src.Edit == first.src.Edit && (first.isMoved() && at.Time == rivals.Time || !first.isMoved() && at.Clock+1 >= rivals.Clock)
		return w.Of.Imported() && !w.Of.isKept() && (isBeside || NewestFirst(w.Of, first) < 0)
	}
	ours := map[string]codec.Cell{}
	for _, w := range writes {
		of := h.Of(w.Key)
		if _, done := ours[w.Key]; done || len(of) == 0 {
			continue
		}
		shown := r.beforeUndos(of[0], writes)
		earlier := slices.IndexFunc(writes, func(o Write) bool {
			return o.Key == w.Key && NewestFirst(shown.Of, o.Of) < 0 && !o.IsRival() && !isUpdate(o)
		})
		switch {
		// A move to a new vault puts a device's edits in one, so that the first import looks like an update too.
		case !isUpdate(shown) || earlier < 0 && shown.Of.isMoved():
			ours[w.Key] = shown.Cell
		case earlier >= 0:
			ours[w.Key] = writes[earlier].Cell
		default:
			ours[w.Key] = codec.UnsetCell(w.Key)
		}
	}
	return ours
}

// beforeUndos returns the one of some writes, which are newest first, for which w only stands: because an undo has put that
// back as w, or because w's edit, which wrote the same value again, has been undone.
func (r *Merged) beforeUndos(w Write, writes Heads) Write {
	undos := map[uint64]bool{}
	for c := range r.All() {
		if _, isUndo := c.Find(codec.KeyPutBack); isUndo {
			undos[c.src.Edit] = true
		}
	}
	isRepeat := func(w Write) bool {
		return undos[w.Of.src.Edit] || slices.ContainsFunc(writes, func(by Write) bool {
			return undos[by.Of.src.Edit] && by.Of.Names(w.Of.id) && !w.Of.Imported()
		})
	}
	for _, o := range writes {
		if NewestFirst(w.Of, o.Of) < 0 && sameWrite(o.Cell, w.Cell) && o.IsRival() == w.IsRival() && isRepeat(w) {
			w = o
		}
	}
	return w
}

func (c *Change) isMoved() bool { return c.Header().Flags&codec.ChangeMoved != 0 }

func orUnset(cells map[string]codec.Cell, key string) codec.Cell {
	if c, ok := cells[key]; ok {
		return c
	}
	return codec.UnsetCell(key)
}

func fieldsOf(cells map[string]codec.Cell) map[string]string {
	fields := map[string]string{}
	for key, c := range cells {
		fields[key[1:]] = c.Value
	}
	return fields
}

// plainCells returns some fields' cells in order, with no trace of how they were written.
func plainCells(cells map[string]codec.Cell) (plain []codec.Cell) {
	for _, key := range slices.Sorted(maps.Keys(cells)) {
		if cells[key].Unset() {
			plain = append(plain, codec.UnsetCell(key))
		} else {
			plain = append(plain, codec.FieldCell(key[1:], cells[key].Value))
		}
	}
	return plain
}

// keepOwnAccount gives a page the name and secrets of the record's own side, where the shown ones may be of two accounts.
func (l *Login) keepOwnAccount(disputes []Dispute) {
	for _, d := range disputes {
		if d.Part != loginPart || d.Sides[0].Cells == nil {
			continue
		}
		l.Sides = nil
		for _, c := range d.Sides[0].Cells {
			if name := c.Key[1:]; c.Unset() {
				delete(l.Fields, name)
			} else if _, isGiven := l.Fields[name]; isGiven && !site.IsField(name) {
				l.Fields[name] = strings.Clone(c.Value)
			}
		}
	}
}
