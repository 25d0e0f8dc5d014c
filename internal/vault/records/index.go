package records

import (
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/names"
)

// refresh brings the path index and the counts up to date with a record's changes, which may have
// replaced those of its twins.
func (s *State) refresh(r *record) {
	for m := range s.members(r) {
		s.revisitNeighbours(m.shown)
		s.leave(m.shown)
	}
	for m := range s.members(r) {
		s.heads = m.summarize(s.heads)
	}
	s.enter(r)
	s.revisit(r)
	for m := range s.members(r) {
		s.revisitNeighbours(m.shown)
	}
}

// enter adds a summarized record, with all its family, to the path index and the counts.
func (s *State) enter(r *record) {
	if r.shown != nil {
		return // It came in with its family.
	}
	s.noteSurvivors(r)
	if s.alone(r) {
		s.show(r)
		return
	}
	for _, whole := range s.regroup(r) {
		s.show(whole)
	}
}

func (s *State) show(r *record) {
	r.setShown(r)
	s.total.add(r.tally, 1)
	s.claims.add(r)
	s.bySite.add(r)
	if r.visible {
		s.reclaim(r, func(claims []*record, i int) []*record { return slices.Insert(claims, i, r) })
	}
}

// leave undoes show.
func (s *State) leave(r *record) {
	if r == nil {
		return
	}
	r.setShown(nil)
	s.total.add(r.tally, -1)
	s.claims.remove(r)
	s.bySite.remove(r)
	if r.visible {
		s.reclaim(r, func(claims []*record, i int) []*record { return slices.Delete(claims, i, i+1) })
	}
}

func (r *record) setShown(as *record) {
	r.shown = as
	for _, twin := range r.twins {
		twin.shown = as
	}
}

// reclaim edits the claims to r's path at r's place among them.
func (s *State) reclaim(r *record, edit func(claims []*record, i int) []*record) {
	path := names.Normal(r.path)
	s.noteClaims(path)
	defer s.noteClaims(path)
	claims := s.paths[path]
	if len(claims) > 0 && !claims[0].trashed {
		s.owned--
	}
	i, _ := slices.BinarySearchFunc(claims, r, ownerFirst)
	if claims = edit(claims, i); len(claims) == 0 {
		delete(s.paths, path)
		return
	}
	if s.paths[path] = claims; !claims[0].trashed {
		s.owned++
	}
}

func (s *State) owner(path string) *record {
	if claims := s.paths[names.Normal(path)]; len(claims) > 0 {
		return claims[0]
	}
	return nil
}

// name returns the path that is shown for a record, which no other record has.
func (s *State) name(r *record) string {
	if owner := s.owner(r.path); owner == r || owner == nil {
		return strings.Clone(r.path)
	}
	name := r.path + "~" + hexID(r.id)
	for s.owner(name) != nil {
		name += "~"
	}
	return name
}

// lookup is the inverse of name, for visible records.
func (s *State) lookup(path string) *record {
	if claims := s.paths[names.Normal(path)]; len(claims) > 0 {
		// Earlier releases kept two spellings of a path apart. Each still reads its own record.
		exact := slices.IndexFunc(claims, func(r *record) bool { return r.path == path && !r.trashed })
		return claims[max(exact, 0)]
	}
	if r := s.bySuffix(path); r != nil && names.Same(s.name(r), path) {
		return r
	}
	return nil
}

// bySuffix returns the visible record whose ID ends a path, as it does in a name, or nil.
func (s *State) bySuffix(path string) *record {
	trimmed := strings.TrimRight(path, "~")
	id, err := strconv.ParseUint(trimmed[strings.LastIndexByte(trimmed, '~')+1:], 16, 64)
	if r := s.shown(id); err == nil && r != nil && r.visible {
		return r
	}
	return nil
}

// keyFor returns the key of the field or attachment with this name: in the spelling that the record
// has, or had until it was removed, or else the normal one.
func (h heads) keyFor(tag byte, name string) string {
	if key := string(tag) + name; h.has(key) {
		return key
	}
	key := string(tag) + names.Normal(name)
	for of := range h.byKey() {
		if w := of[0]; w.key[0] == tag && names.Same(w.key[1:], name) {
			if !w.unset() {
				return w.key
			}
			key = w.key
		}
	}
	return key
}
