package records

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A logical clock counts edits, so of two concurrent ones it puts the busier device's last. Lists for people go by
// time instead. A clock may be wrong, so nothing counts as older than what its author is known to have seen.

// ByDate sorts some changes of one record, which must be in the order of NewestFirst, with the latest first.
func ByDate(changes []*Change) []*Change {
	if len(changes) < 2 {
		return changes
	}
	dates := make(map[[ChangeIDSize]byte]int64, len(changes))
	for _, c := range slices.Backward(changes) {
		h := c.Header()
		for id := range h.ParentIDs() {
			if seen, ok := dates[id]; ok {
				h.Time = max(h.Time, seen)
			}
		}
		dates[c.id] = h.Time
	}
	slices.SortStableFunc(changes, func(a, b *Change) int { return cmp.Compare(dates[b.id], dates[a.id]) })
	return changes
}

// loggedEdit is what places an edit in the log.
type loggedEdit struct {
	last            *Source
	lowest, highest uint64 // of its clocks
	date            int64
	replaces        []uint64 // edits
}

func (e *loggedEdit) add(part loggedEdit) {
	if part.last.Compare(e.last) > 0 {
		e.last = part.last
	}
	e.lowest, e.highest, e.date = min(e.lowest, part.lowest), max(e.highest, part.highest), max(e.date, part.date)
	e.replaces = append(e.replaces, part.replaces...)
}

func (e *loggedEdit) compareClocks(o *loggedEdit) int {
	return cmp.Or(cmp.Compare(e.highest, o.highest), cmp.Compare(e.last.Time, o.last.Time), cmp.Compare(o.last.Edit, e.last.Edit))
}

// dateAfterSeen makes each edit as late as those that it replaces, its author's earlier ones, and the one that gave it its clock.
func dateAfterSeen(edits map[uint64]*loggedEdit) {
	byAuthor, earliestAt := map[format.DeviceID]*loggedEdit{}, map[uint64]*loggedEdit{}
	for _, e := range slices.SortedFunc(maps.Values(edits), (*loggedEdit).compareClocks) {
		follow := func(seen *loggedEdit) {
			if seen != nil {
				e.date = max(e.date, seen.date)
			}
		}
		follow(byAuthor[e.last.Author])
		follow(earliestAt[e.lowest-1])
		for _, edit := range e.replaces {
			follow(edits[edit])
		}
		byAuthor[e.last.Author] = e
		if other := earliestAt[e.highest]; other == nil || e.date < other.date {
			earliestAt[e.highest] = e
		}
	}
}
