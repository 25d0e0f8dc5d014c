package records

import (
	"maps"
	"slices"
)

// Watch starts noting which paths Apply changes, unless that has begun already.
func (s *State) Watch() {
	if s.watched == nil {
		s.watched = map[string]struct{}{}
	}
}

// TakeChanged returns, in order, the paths at which a record has come, gone or changed since the last
// call. If the state was not being watched, known is false.
func (s *State) TakeChanged() (paths []string, known bool) {
	paths = slices.Sorted(maps.Keys(s.watched))
	clear(s.watched)
	return paths, s.watched != nil
}

// noteClaims notes the shown paths of the records that claim a path, which is in its normal spelling.
func (s *State) noteClaims(path string) {
	if s.watched == nil {
		return
	}
	for _, claim := range s.paths[path] {
		s.watched[s.ShownPath(claim)] = struct{}{}
	}
	// A record that is shown with its ID moves aside for one that claims that name, and back when it is free.
	if r := s.bySuffix(path); r != nil {
		s.watched[s.ShownPath(r)] = struct{}{}
	}
}

// Origins lists the revisions that hold the current values of the record with this path.
func (s *State) Origins(path string) (all []Origin) {
	if r := s.Lookup(path); r != nil {
		if len(r.live) == 1 && r.live[0].Applied() && r.visible && !r.hollow && !r.stale { // as most are: all that it shows is from that change
			return []Origin{r.live[0].src.Origin}
		}
		for _, w := range r.Heads(make(Heads, 0, 16)) {
			if origin := w.Of.src.Origin; len(all) == 0 || all[len(all)-1] != origin {
				all = append(all, origin)
			}
		}
	}
	return all
}
