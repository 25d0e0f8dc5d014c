package records

import (
	"cmp"
	"slices"
	"strings"
)

// EarlierFile is an attachment that only a record's history has.
type EarlierFile struct{ Path, Name string }

// EarlierFiles lists what Export leaves out of the records' histories, in order of path.
func (s *State) EarlierFiles() (out []EarlierFile) {
	for r := range s.allShown() {
		if !r.visible || r.hollow {
			continue
		}
		for c := range r.all() {
			for w := range c.writes() {
				if w.key[0] != tagFile || w.unset() || !w.dead() || !r.remembers(w) {
					continue
				}
				if !slices.ContainsFunc(r.heads(nil), func(now write) bool { return now.key[0] == tagFile && now.value == w.value }) {
					out = append(out, EarlierFile{s.name(r), strings.Clone(w.key[1:])})
				}
			}
		}
	}
	slices.SortFunc(out, func(a, b EarlierFile) int {
		return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Name, b.Name))
	})
	return slices.Compact(out)
}
