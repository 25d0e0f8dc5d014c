package records

import (
	"slices"
	"strings"
)

// EarlierFile is an attachment that only a record's history has.
type EarlierFile struct{ Path, Name string }

// EarlierFiles lists what Export leaves out of the records' histories, in order of path.
func (s *State) EarlierFiles() []EarlierFile { return s.SurveyEarlierFiles().atOnce() }

// SurveyEarlierFiles is EarlierFiles in steps.
func (s *State) SurveyEarlierFiles() *Survey[EarlierFile] {
	return survey(s, func(r *record, emit func(string, EarlierFile)) {
		if !r.visible || r.hollow {
			return
		}
		var listed []string
		for c := range r.all() {
			for w := range c.writes() {
				if w.key[0] != tagFile || w.unset() || !w.dead() || !r.remembers(w) || slices.Contains(listed, w.key) {
					continue
				}
				if !slices.ContainsFunc(r.heads(nil), func(now write) bool { return now.key[0] == tagFile && now.value == w.value }) {
					listed = append(listed, w.key)
					emit(s.name(r)+"\x00"+w.key, EarlierFile{s.name(r), strings.Clone(w.key[1:])})
				}
			}
		}
	})
}
