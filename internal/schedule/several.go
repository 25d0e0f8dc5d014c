package schedule

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// An experiment: chunks come from several sources at once, each chunk from one. The chunk lanes are alike, and
// the one being worked on is swapped into s.lanes[chunkLane], so that all of download.go serves for each.
var (
	// ChunkSources is how many sources are used at once, up to 3.
	ChunkSources = 1
	// TakeOver lets a lane with nothing left to fetch take a chunk from one that is less than half as quick.
	TakeOver = false
)

func (s *Scheduler) swapLane(i int) {
	s.lanes[chunkLane], s.beside[i] = s.beside[i], s.lanes[chunkLane]
}

// bringForward makes the chunk lane that passes a test the one being worked on.
func (s *Scheduler) bringForward(pass func(lane) bool) {
	if i := slices.IndexFunc(s.beside[:], pass); i >= 0 && !pass(s.lanes[chunkLane]) {
		s.swapLane(i)
	}
}

func (s *Scheduler) runLanesBeside() {
	for i := range ChunkSources - 1 {
		s.swapLane(i)
		s.runLane(chunkLane, false)
		s.swapLane(i)
	}
	s.bringForward(func(l lane) bool { return l.source != nil })
}

// usedBeside reports whether another lane has a source, or the same device by another path, or the same mailbox.
func (s *Scheduler) usedBeside(src *source) bool {
	same := func(o *source) bool {
		return o != nil && o.deposit == src.deposit && (o.deposit && o.link == src.link || !o.deposit && o.peer == src.peer)
	}
	return slices.ContainsFunc(s.beside[:], func(l lane) bool { return same(l.source) || same(l.next) })
}

// unclaimed returns the items that no other lane is fetching.
func (s *Scheduler) unclaimed(items []format.Item) []format.Item {
	spansOf := func(item format.Item) func(span) bool { return func(r span) bool { return r.id == item.ID } }
	owner := func(item format.Item) int {
		return slices.IndexFunc(s.beside[:], func(l lane) bool { return slices.ContainsFunc(l.spans, spansOf(item)) })
	}
	free := slices.DeleteFunc(slices.Clone(items), func(item format.Item) bool { return owner(item) >= 0 })
	l := &s.lanes[chunkLane]
	if len(free) > 0 || !TakeOver || len(l.spans) > 0 {
		return free
	}
	for _, item := range items {
		if other := &s.beside[owner(item)]; l.source.pace.rate > 2*other.source.pace.rate {
			other.spans = slices.DeleteFunc(other.spans, spansOf(item))
			return []format.Item{item}
		}
	}
	return nil
}
