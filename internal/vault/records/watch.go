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
		for _, w := range r.Heads(nil) {
			all = append(all, w.Of.src.Origin)
		}
	}
	return slices.Compact(all)
}
