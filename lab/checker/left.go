package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// checkLeft looks in each survivor's store for an edit that none of them has had, but that its author had left in the
// mailboxes. The author's loss, restore or removal excuses nothing.
func (v *vault) checkLeft(l ledger, stores []store, e *edit) {
	if !v.wasLeft(e) {
		return
	}
	v.judged[NoLoss]++
	for _, w := range e.Writes {
		if overwrittenByAuthor(l, e, w.Field) {
			continue // Only a field's latest value is listed as held.
		}
		for _, s := range stores {
			if _, listed := s.values[field{e.Record, w.Field}][w.Value]; v.settled(s.member) && !listed && !v.replaced(l, s, e, w.Field, false) {
				v.blame(NoLoss, s.member, v.end, "lost %s, which its author had left in the mailboxes: it is not shown, replaced, in conflict or held", v.describe(e.rev.Ref))
				return
			}
		}
	}
}

func overwrittenByAuthor(l ledger, e *edit, name record.Hash) bool {
	return slices.ContainsFunc(l.byRecord[e.Record], func(later *edit) bool {
		_, writes := writeTo(later, name)
		return later.by == e.by && later.returned > e.returned && (writes || later.Delete)
	})
}

// wasLeft reports whether a sync would have called an edit left, and the premises of that promise hold. The lab's devices stay
// connected and run no sync, so this goes by the time that the author had with its mailboxes while a survivor lacked the edit.
func (v *vault) wasLeft(e *edit) bool {
	author, made, limit := e.by, e.rev.made, promise+v.world.Tolerance
	left, boxes, reached := time.Duration(0), 0, 0
	for n, usable := range v.reach(author) {
		box := v.servers[n]
		if box.role != record.Mailbox {
			continue
		}
		if boxes++; v.spoils(box, made, v.end) {
			return false
		}
		for _, s := range usable.and(author.active).within(made, v.end) {
			if until := s.from + limit; until <= s.to && !author.lostDisk(made, until) && !author.swapped(made, until) {
				left, reached = max(left, until), reached+1
				break
			}
		}
	}
	awaited := func(m *member) bool {
		return m != author && v.settled(m) && m.ready+promise <= made && v.got(m, e.rev) == never &&
			v.backlog(m, left) <= carried && m.active.touches(left, v.end)
	}
	return boxes > 0 && reached == boxes && !v.blindBy(v.end) && slices.ContainsFunc(v.members, awaited)
}
