package records

import "slices"

// A device that has not heard of a record's return may empty its trash, and that kills all the values which it knows.
// So the edit that brings a record back writes each value once more, as a spare. A spare replaces no value, and
// yields to the value itself and to whatever replaces that, so it cannot conflict with an edit that is made meanwhile.

func (c cell) spare() bool { return c.flags&writeSpare != 0 }

// content reports whether a write is to a field or an attachment.
func (c cell) content() bool { return c.key[0] == tagField || c.key[0] == tagFile }

// inForce returns the writes to one key, less the spares that are not needed.
func (h heads) inForce() heads {
	n := slices.IndexFunc(h, write.spare)
	if n <= 0 {
		return h
	}
	return slices.DeleteFunc(slices.Clone(h), func(w write) bool { return w.spare() && slices.ContainsFunc(h[:n], w.yieldsTo) })
}

// yieldsTo reports whether another write has a spare's value, or has replaced a value of the spare's record.
// Any other was made without knowledge of it, and the two conflict.
func (w write) yieldsTo(other write) bool {
	id := w.of.header().record
	_, tied := other.of.find(tieCell(id).key)
	return other.same(w.cell) || other.prior != 0 && (tied || other.of.header().record == id)
}

// writeSpares repeats each value of a field or attachment that other writes leave as it is, in the value's own twin.
func (e *editor) writeSpares(h heads, others []staged) {
	written, spares := map[string]bool{}, map[uint64][]staged{}
	for _, w := range others {
		written[w.key] = true
	}
	for of := range h.byKey() {
		if key := of[0].key; !of[0].content() || written[key] || of[0].unset() {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(of), func(w write) bool { return !w.spare() })
		for _, w := range of.distinct() {
			spare := earlier.over(w.cell)
			spare.flags |= writeSpare
			id := w.of.header().record
			spares[id] = append(spares[id], spare)
		}
	}
	e.emitEach(spares)
}

// hideSparesOfHeld makes a spare read as unset if the value that it repeats has turned out to be held.
func (r *record) hideSparesOfHeld(h heads) {
	for of := range h.byKey() {
		if !of[0].spare() || !of[0].content() {
			continue
		}
		for i, w := range of {
			if slices.ContainsFunc(r.live, func(c *change) bool {
				first, ok := c.find(w.key)
				return ok && !c.applied() && !first.dead() && !first.spare() && first.same(w.cell) && c.header().clock < w.of.header().clock
			}) {
				of[i].cell = cell{flags: writeUnset | writeSpare, key: w.key}
			}
		}
		slices.SortFunc(of, shownFirst)
	}
}

// redundantSpares returns the spares in a record's history that only repeat another of its values.
func (r *record) redundantSpares(history []*change) map[slot]bool {
	var spares []write
	for _, c := range history {
		for w := range c.writes() {
			if w.spare() && r.remembers(w) {
				spares = append(spares, w)
			}
		}
	}
	if spares == nil {
		return nil
	}
	known, redundant := map[[2]string]bool{}, map[slot]bool{}
	for _, c := range history {
		for w := range c.writes() {
			if !w.spare() && r.remembers(w) {
				known[[2]string{w.key, w.value}] = true
			}
		}
	}
	h := r.heads(nil)
	for _, w := range spares {
		needed := slices.ContainsFunc(h.of(w.key).inForce(), func(o write) bool { return o.of == w.of })
		redundant[w.slot()], known[[2]string{w.key, w.value}] = known[[2]string{w.key, w.value}] && !needed, true
	}
	return redundant
}
