package records

import (
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
)

// NearPaths returns the few paths, outside the trash, for which a new one may be a slip.
func (s *State) NearPaths(path string) []string {
	near := slices.DeleteFunc(names.Twins(names.Normal(path), maps.Keys(s.paths)), func(other string) bool { return s.Owner(other).trashed })
	for i := range near {
		near[i] = strings.Clone(near[i])
	}
	return near
}
