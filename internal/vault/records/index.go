package records

import (
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// refresh brings the path index and the counts up to date with a record's changes, which may have
// replaced those of its twins.
func (s *State) refresh(r *Merged) {
	for m := range s.Members(r) {
		s.revisitNeighbours(m.shown)
		s.leave(m.shown)
	}
	for m := range s.Members(r) {
		s.heads = m.summarize(s.heads)
	}
	s.enter(r)
	s.revisit(r)
	for m := range s.Members(r) {
		s.revisitNeighbours(m.shown)
	}
}

// enter adds a summarized record, with all its family, to the path index and the counts.
func (s *State) enter(r *Merged) {
	if r.shown != nil {
		return // It came in with its family.
	}
	if codec.FamilyOf(r.id) == codec.FamilyOf(NotesRecord) {
		s.readPurgedItems()
	}
	s.noteSurvivors(r)
	if s.Alone(r) {
		s.show(r)
		return
	}
	for _, whole := range s.regroup(r) {
		s.show(whole)
	}
}

func (s *State) show(r *Merged) {
	r.setShown(r)
	if _, r.crossedPurge = s.CrossedPurge(r); r.crossedPurge {
		r.tally.Conflicts++
	}
	s.total.add(r.tally, 1)
	s.claims.add(r)
	s.bySite.add(r)
	if r.visible {
		s.reclaim(r, func(claims []*Merged, i int) []*Merged { return slices.Insert(claims, i, r) })
	}
}

// leave undoes show.
func (s *State) leave(r *Merged) {
	if r == nil {
		return
	}
	r.setShown(nil)
	s.total.add(r.tally, -1)
	s.claims.remove(r)
	s.bySite.remove(r)
	if r.visible {
		s.reclaim(r, func(claims []*Merged, i int) []*Merged { return slices.Delete(claims, i, i+1) })
	}
}

func (r *Merged) setShown(as *Merged) {
	r.shown = as
	for _, twin := range r.twins {
		twin.shown = as
	}
}

// reclaim edits the claims to r's path at r's place among them.
func (s *State) reclaim(r *Merged, edit func(claims []*Merged, i int) []*Merged) {
	path := names.Normal(r.path)
	s.noteClaims(path)
	defer s.noteClaims(path)
	claims := s.paths[path]
	if len(claims) > 0 {
		if claims[0].owns = false; !claims[0].trashed {
			s.owned--
		}
	}
	i, _ := slices.BinarySearchFunc(claims, r, ownerFirst)
	if claims = edit(claims, i); len(claims) == 0 {
		delete(s.paths, path)
		return
	}
	if s.paths[path], claims[0].owns = claims, true; !claims[0].trashed {
		s.owned++
	}
}

// Owner returns the record that has a path, of all that claim it, or nil.
func (s *State) Owner(path string) *Merged {
	if claims := s.paths[names.Normal(path)]; len(claims) > 0 {
		return claims[0]
	}
	return nil
}

// ShownPath returns the path that is shown for a record, which no other record has.
func (s *State) ShownPath(r *Merged) string {
	if r.owns || s.Owner(r.path) == nil {
		return strings.Clone(r.path)
	}
	name := r.path + "~" + HexID(r.id)
	for s.Owner(name) != nil {
		name += "~"
	}
	return name
}

// Lookup is the inverse of name, for visible records.
func (s *State) Lookup(path string) *Merged {
	if claims := s.paths[names.Normal(path)]; len(claims) > 0 {
		// Earlier releases kept two spellings of a path apart. Each still reads its own record.
		exact := slices.IndexFunc(claims, func(r *Merged) bool { return r.path == path && !r.trashed })
		return claims[max(exact, 0)]
	}
	if r := s.bySuffix(path); r != nil && names.Same(s.ShownPath(r), path) {
		return r
	}
	return nil
}

// bySuffix returns the visible record whose ID ends a path, as it does in a name, or nil.
func (s *State) bySuffix(path string) *Merged {
	trimmed := strings.TrimRight(path, "~")
	id, err := strconv.ParseUint(trimmed[strings.LastIndexByte(trimmed, '~')+1:], 16, 64)
	if r := s.Shown(id); err == nil && r != nil && r.visible {
		return r
	}
	return nil
}

// KeyFor returns the key of the field or attachment with this name: in the spelling that the record
// has, or had until it was removed, or else the normal one.
func (h Heads) KeyFor(tag byte, name string) string {
	if key := string(tag) + name; h.Has(key) {
		return key
	}
	key := string(tag) + names.Normal(name)
	for of := range h.ByKey() {
		if w := of[0]; w.Key[0] == tag && names.Same(w.Key[1:], name) {
			if !w.Unset() {
				return w.Key
			}
			key = w.Key
		}
	}
	return key
}

// ShownAge returns the date that leaves a record where it is among the claims to its path. One with only reserves is the last.
func (s *State) ShownAge(r *Merged) int64 {
	age := r.created
	for _, other := range s.paths[names.Normal(r.path)] {
		if r.hollow && other.Active() && !other.hollow {
			age = max(age, other.created+1)
		}
	}
	return codec.ClampTime(age)
}
