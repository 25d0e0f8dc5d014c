package records

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A logical clock counts edits, so of two concurrent ones it puts the busier device's last. Lists for people go by
// time instead. A clock may be wrong, so nothing counts as older than what its author is known to have seen.

// ByDate sorts some changes of one record, which must be in the order of NewestFirst, with the latest first.
func ByDate(changes []*Change) []*Change {
	if len(changes) < 2 {
		return changes
	}
	dates, moved := make(map[codec.ChangeID]int64, len(changes)), int64(math.MinInt64)
	for _, c := range slices.Backward(changes) {
		h := c.Header()
		for id := range h.ParentIDs() {
			if seen, ok := dates[id]; ok {
				h.Time = max(h.Time, seen)
			}
		}
		if h.Flags&codec.ChangeMoved != 0 { // A move keeps the order in the clocks alone.
			h.Time = max(h.Time, moved)
			moved = h.Time
		}
		dates[c.id] = h.Time
	}
	slices.SortStableFunc(changes, func(a, b *Change) int { return cmp.Compare(dates[b.id], dates[a.id]) })
	return changes
}

// loggedEdit is what places an edit in the log.
type loggedEdit struct {
	last     *Source
	highest  uint64 // of its clocks
	date     int64
	written  int64    // see LogEntry
	replaces []uint64 // edits
}

func (e *loggedEdit) add(part loggedEdit) {
	if part.last.Compare(e.last) > 0 {
		e.last = part.last
	}
	e.highest, e.date = max(e.highest, part.highest), max(e.date, part.date)
	e.written = max(e.written, part.written)
	e.replaces = append(e.replaces, part.replaces...)
}

func (e *loggedEdit) compareClocks(o *loggedEdit) int {
	return cmp.Or(cmp.Compare(e.highest, o.highest), cmp.Compare(e.last.Time, o.last.Time), cmp.Compare(o.last.Edit, e.last.Edit))
}

// dateAfterSeen makes each edit as late as those that it replaces, and as its author's earlier ones.
func dateAfterSeen(edits map[uint64]*loggedEdit) {
	byAuthor := map[format.DeviceID]*loggedEdit{}
	for _, e := range slices.SortedFunc(maps.Values(edits), (*loggedEdit).compareClocks) {
		follow := func(seen *loggedEdit) {
			if seen != nil {
				e.date = max(e.date, seen.date)
			}
		}
		follow(byAuthor[e.last.Author])
		for _, edit := range e.replaces {
			follow(edits[edit])
		}
		byAuthor[e.last.Author] = e
	}
}
