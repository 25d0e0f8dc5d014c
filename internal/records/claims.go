package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
)

// A path gives one record, but others may claim it too, and any of them may have the newer password.
// Every read of the record says so.

// rivals returns the shown paths of the other records outside the trash that claim r's path.
func (s *State) rivals(r *record) (paths []string) {
	if !r.active() || int(s.total.records) == s.owned {
		return nil
	}
	for _, other := range s.paths[names.Normal(r.path)] {
		if other != r && other.active() {
			paths = append(paths, s.name(other))
		}
	}
	return paths
}

// heldClaims lists, by path in its normal spelling, the fields of the held values that are for a record
// with that path, or would move one there.
type heldClaims map[string][]string

func (s *State) heldClaims() heldClaims {
	if s.total.held == 0 {
		return nil
	}
	claims := heldClaims{}
	for r := range s.allShown() {
		if r.tally.held == 0 {
			continue
		}
		own := names.Normal(r.path)
		for _, w := range r.held(r.heads(nil)) {
			if claims[own] = append(claims[own], label(w.plain().key)); w.key == keyPath {
				target := names.Normal(w.value)
				claims[target] = append(claims[target], FieldPath)
			}
		}
	}
	return claims
}

// on returns, in order, the fields for which a read of r may not give the latest value.
func (c heldClaims) on(r *record) (fields []string) {
	if c == nil {
		return nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(c[names.Normal(r.path)]))) {
		fields = append(fields, strings.Clone(name))
	}
	return fields
}

// HeldAt reports whether a held write belongs to a record with this path, or would move one there.
func (s *State) HeldAt(path string) bool { return len(s.heldClaims()[names.Normal(path)]) > 0 }
