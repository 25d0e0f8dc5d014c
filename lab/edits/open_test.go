package edits

// The model excuses nothing. These keep a default run out of the open bugs instead, and so out of all that is like them.
// Each names its file in journal/bugs, and goes when that is fixed.

import "slices"

// past is the events of one record, on any device.
type past []*event

func (w *world) pastOf(record int) past {
	return only(w.events, func(e *event) bool { return e.record == record })
}

func (p past) has(such func(*event) bool) bool { return slices.ContainsFunc(p, such) }

func is(command string) func(*event) bool { return func(e *event) bool { return e.command == command } }

func purges(e *event) bool {
	return slices.ContainsFunc(slices.Concat(e.writes, e.accepts), func(w *write) bool { return w.key == keyPurge })
}

func deletes(e *event) bool { return slices.Contains(valuesOf(e.writes), deleted) }

func restores(e *event) bool {
	return slices.ContainsFunc(e.writes, func(w *write) bool { return len(w.spares)+len(w.sparesOld) > 0 })
}

func savesValue(e *event) bool {
	return slices.ContainsFunc(e.writes, func(w *write) bool { return isContent(w.key) && w.value != unset })
}

func removesValue(e *event) bool {
	return slices.ContainsFunc(e.writes, func(w *write) bool { return isContent(w.key) && w.value == unset })
}

func settles(e *event) bool { return e.command == "accept" || e.command == "discard" }

func isHeld(e *event) bool { return e.held }

// avoids reports whether a command is to be left out.
func (w *world) avoids(e *event, on *device) bool {
	p := w.pastOf(e.record)
	crossed := past(only(p, func(other *event) bool { return !on.knows[other] }))
	accepts := e.command == "accept"
	switch {
	case w.open:
		return false
	case crossed.has(func(other *event) bool { return purges(e) && p.copies(other, e) || purges(other) && p.copies(e, other) }):
		// a-copied-value-outlives-a-purge-that-saw-its-original
	case accepts && p.purgedHeldValue():
		// an-accepted-purge-spares-accepted-values-that-it-saw
	case accepts && p.has(restores) && p.has(purges) && (crossed.has(is("accept")) || past(only(p, isHeld)).has(savesValue) || p.has(is("purge-history")) && p.has(removesValue)):
		// an-accepted-reserve-passes-for-a-new-edit
	case e.command == "undo" && (p.has(is("discard")) && p.has(is("purge-history")) || len(only(p, is("accept"))) > 1):
		// undo-revives-a-copy-whose-original-was-replaced
	default:
		return false
	}
	return true
}

// copies reports whether an event may copy a value that a purge has seen. After a restore and another purge, any edit may.
func (p past) copies(e, purge *event) bool {
	return e.command == "accept" || e.command == "purge-history" && p.has(is("discard")) ||
		p.has(restores) && p.has(func(other *event) bool { return other != purge && purges(other) })
}

func (p past) purgedHeldValue() bool {
	i := slices.IndexFunc(p, func(e *event) bool { return e.held && savesValue(e) })
	return i >= 0 && p[i:].has(func(e *event) bool { return purges(e) && (e.held || e.command == "purge-history") })
}

// avoidsHolding is for a-held-acceptance-does-not-stand-for-its-original and purging-a-history-confirms-a-removal-that-is-held-later.
// A held discard is no bug, but is not modelled.
func (w *world) avoidsHolding(events past) bool {
	return events.has(is("discard")) || !w.open && events.has(func(e *event) bool {
		return e.command == "accept" || removesValue(e) && w.pastOf(e.record).has(func(p *event) bool { return p.command == "purge-history" && p.author != e.author })
	})
}

func (w *world) avoidsMoving(first *device) bool {
	late := func(e *event) bool { return !first.knows[e] }
	return w.avoidsHolding(only(w.events, late)) || !w.open && past(w.events).has(func(e *event) bool {
		switch p := w.pastOf(e.record); {
		case (purges(e) || settles(e)) && !late(e) && slices.ContainsFunc(w.devices[:], func(d *device) bool { return !d.knows[e] }):
			// a-follower-brings-back-what-was-settled-before-the-move
		case late(e) && p.has(func(other *event) bool { return other != e && haveEqualValues(e, other) }):
			// a-follower-leaves-behind-an-equal-value
		case restores(e) && p.has(purges):
			// a-move-does-not-carry-reserves-as-they-are
		case (late(e) || e.held) && p.has(deletes):
			// a-move-forgets-what-a-held-delete-had-seen
		default:
			return false
		}
		return true
	})
}

func haveEqualValues(a, b *event) bool {
	return slices.ContainsFunc(a.writes, func(x *write) bool {
		return isContent(x.key) && slices.ContainsFunc(b.writes, func(y *write) bool { return x.key == y.key && x.value == y.value })
	})
}

// avoidsComparing is for a-checkpoint-changes-whether-undo-deletes-again.
func (w *world) avoidsComparing() bool { return !w.open && w.undidAfterDelete }
