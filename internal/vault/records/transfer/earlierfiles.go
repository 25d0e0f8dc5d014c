package transfer

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// EarlierFile is an attachment that only a record's history has.
type EarlierFile struct{ Path, Name string }

// EarlierFiles lists what Export leaves out of the records' histories, in order of path.
func EarlierFiles(s *records.State) []EarlierFile { return SurveyEarlierFiles(s).AtOnce() }

// SurveyEarlierFiles is EarlierFiles in steps.
func SurveyEarlierFiles(s *records.State) *records.Survey[EarlierFile] {
	return records.NewSurvey(s, func(r *records.Merged, emit func(string, EarlierFile)) {
		if !r.Visible() {
			return
		}
		earlier := s.OtherPast(r)
		for c := range r.All() {
			if c.DeadWrites() == 0 {
				continue
			}
			for w := range c.Writes() {
				if w.Key[0] == codec.TagFile && !w.Unset() && w.Dead() && r.Remembers(w) {
					earlier = append(earlier, w)
				}
			}
		}
		var listed []string
		for _, w := range earlier {
			if w = w.Plain(); w.Key[0] != codec.TagFile || slices.Contains(listed, w.Key) {
				continue
			}
			if !slices.ContainsFunc(r.Heads(nil), func(now records.Write) bool { return now.Key[0] == codec.TagFile && now.Value == w.Value }) {
				listed = append(listed, w.Key)
				emit(s.ShownPath(r)+"\x00"+w.Key, EarlierFile{s.ShownPath(r), strings.Clone(w.Key[1:])})
			}
		}
	})
}
