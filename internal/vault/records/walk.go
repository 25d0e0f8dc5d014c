package records

import (
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A pass over all records takes too long to hold up edits for. So it goes a few families at a time, and Apply may run
// in between. A family that changes is visited again, and when none is left to visit, each has been seen as it now is.

// stride is how many families one step visits. The slowest kind of step then takes about a millisecond.
const stride = 200

// walk is a place in a State's list of families to visit.
type walk struct {
	s  *State
	at int
}

// step visits the next few families, and reports whether none is left.
func (w *walk) step(visit func(codec.Family, *Merged)) (done bool) {
	end := min(w.at+stride, len(w.s.toVisit))
	for ; w.at < end; w.at++ {
		if first := w.s.toVisit[w.at]; first.visit == w.at {
			visit(codec.FamilyOf(first.id), first)
		}
	}
	return end == len(w.s.toVisit)
}

func (w *walk) finish(visit func(codec.Family, *Merged)) {
	for done := false; !done; {
		done = w.step(visit)
	}
}

func (s *State) revisit(r *Merged) {
	first := s.families[codec.FamilyOf(r.id)]
	for m := first; m != nil; m = m.sibling {
		m.visit = len(s.toVisit)
	}
	s.toVisit = append(s.toVisit, first)
}

// revisitNeighbours has walks return to the other records whose names, rivals or held values depend on r.
func (s *State) revisitNeighbours(r *Merged) {
	if r == nil {
		return
	}
	for _, path := range append([]string{names.Normal(r.path)}, s.claims.of[r]...) {
		s.revisitClaims(path, r)
		if aside := s.bySuffix(path); aside != nil {
			s.revisitClaims(names.Normal(aside.path), r)
		}
	}
}

func (s *State) revisitClaims(path string, except *Merged) {
	for _, claim := range s.paths[path] {
		if claim != except {
			s.revisit(claim)
		}
	}
	for held := range s.claims.at[path] { // It has a name even if it is not visible.
		if held != except {
			s.revisit(held)
		}
	}
}
