package records

import "slices"

// A removal can come to hold an edit that the owner had seen, and has since written over. Its value is then dead, so it cannot
// be accepted, and it does not apply, so it is no old value. It may still be the password that a site takes, so it is listed.

// HeldPast returns, newest first, the held values that have been replaced and that the history does not have otherwise.
func (s *State) HeldPast(r *Merged) (past []Write) {
	for _, c := range s.heldHistory(r) {
		if !c.outdated { // Otherwise it shares the fate of its original, which may have been discarded.
			past = s.appendReplaced(past, c)
		}
	}
	return r.withoutRemembered(past)
}

// OtherPast returns the old values that WholeHistory lists beside those that the record Remembers. Whatever takes a
// record's history elsewhere must take these too.
func (s *State) OtherPast(r *Merged) []Write {
	return slices.Concat(s.HeldPast(r), s.SalvagedPast(r), []Write(r.recalledPast(r.Heads(nil))))
}

// WholeHistory is History with HeldPast, as the owner is shown it.
func (s *State) WholeHistory(path string) ([]Value, error) {
	r := s.Lookup(path)
	if r == nil {
		return nil, NotFoundError(path)
	}
	return s.history(r, path, s.HeldPast(r)), nil
}

func (s *State) appendReplaced(past []Write, c *Change) []Write {
	for w := range c.Writes() {
		if w.Dead() && w.Content() && !w.Unset() && s.keepsHeld(w) {
			past = append(past, w)
		}
	}
	return past
}

func (r *Merged) withoutRemembered(past []Write) []Write {
	if past == nil {
		return nil
	}
	listed := map[KeyedValue]bool{}
	for c := range r.All() {
		for w := range c.Writes() {
			if w.Content() && r.Remembers(w) {
				listed[w.FieldValue()] = true
			}
		}
	}
	return slices.DeleteFunc(past, func(w Write) bool { return listed[w.FieldValue()] })
}
