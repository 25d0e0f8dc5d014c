package edits

import "slices"

// purgesUnheardBy returns those of some late events that have purged a record which a device lists, and knows no purge of.
func (w *world) purgesUnheardBy(d *device, late []*event) []*event {
	isPurge := func(x *write) bool { return x.key == keyPurge && x.value == ofRecord }
	return only(late, func(e *event) bool {
		s := w.look(d.store)[e.record]
		return !e.held && slices.ContainsFunc(e.writes, isPurge) && s != nil && s.listed && !slices.ContainsFunc(d.knows.judge(e.record).all, isPurge)
	})
}

// requireHeldPurges says that a follower's purge is shown as held. None can be accepted, so nothing else would miss it.
func (w *world) requireHeldPurges(d *device, purges []*event) {
	for _, e := range purges {
		if s := w.look(d.store)[e.record]; s != nil && len(listing(s.allHeld).of(keyPurge)) == 0 {
			fail("unheld", "a follower's purge is not held, in %v", s)
		}
	}
}
