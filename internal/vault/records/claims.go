package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A path gives one record, but others may claim it too, and any of them may have the newer password.
// Every read of the record says so.

// RivalCount counts the records outside the trash whose path gives another.
func (s *State) RivalCount() int { return int(s.total.records) - s.owned }

// rivals returns the shown paths of the other records outside the trash that claim r's path.
func (s *State) rivals(r *Merged) (paths []string) {
	if !r.Active() || s.RivalCount() == 0 {
		return nil
	}
	for _, other := range s.paths[names.Normal(r.path)] {
		if other != r && other.Active() {
			paths = append(paths, s.ShownPath(other))
		}
	}
	return paths
}

// heldClaims finds the records that have a held value for a path, so that a read need not look at any other.
type heldClaims struct {
	// at has, by path in its normal spelling, the records with held values that have it or would be moved there.
	at map[string]map[*Merged]struct{}
	// of has the paths under which each record is entered.
	of map[*Merged][]string
}

func (c *heldClaims) add(r *Merged) {
	if r.tally.Held == 0 {
		return
	}
	if c.at == nil {
		c.at, c.of = map[string]map[*Merged]struct{}{}, map[*Merged][]string{}
	}
	paths := []string{names.Normal(r.path)}
	for _, w := range r.Held(r.Heads(nil)) {
		if w.Key == codec.KeyPath {
			paths = append(paths, names.Normal(w.Value))
		}
	}
	for _, path := range paths {
		if c.at[path] == nil {
			c.at[path] = map[*Merged]struct{}{}
		}
		c.at[path][r] = struct{}{}
	}
	c.of[r] = paths
}

func (c *heldClaims) remove(r *Merged) {
	for _, path := range c.of[r] {
		if delete(c.at[path], r); len(c.at[path]) == 0 {
			delete(c.at, path)
		}
	}
	delete(c.of, r)
}

// on returns, in order, the fields for which a read of a path may not give the latest value.
func (c *heldClaims) on(path string) (fields []string) {
	if len(c.at) == 0 {
		return nil
	}
	path = names.Normal(path)
	for r := range c.at[path] {
		if c.of[r][0] != path {
			fields = append(fields, FieldPath)
			continue
		}
		for _, w := range r.Held(r.Heads(nil)) {
			fields = append(fields, strings.Clone(codec.Label(w.Plain().Key)))
		}
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// HeldAt reports whether a held write belongs to a record with this path, or would move one there.
func (s *State) HeldAt(path string) bool { return len(s.claims.at[names.Normal(path)]) > 0 }
