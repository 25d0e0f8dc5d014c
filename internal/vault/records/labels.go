package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
)

var loginFields = []string{"username", "password", "url", "totp", FieldPasskey}

// SignsIn reports whether some fields make a login.
func SignsIn(fields map[string]string) bool {
	return slices.ContainsFunc(loginFields, func(name string) bool { return fields[name] != "" })
}

// Label is what a list sorts and shelves a record by. It holds no secret.
type Label struct {
	Path, Category                       string
	SignsIn, Favorite, Archived, Trashed bool
}

// SurveyLabels labels the records that Search would give, or with no query all of them, the trash too.
func (s *State) SurveyLabels(query string) *Survey[Label] {
	keep := listed(true)
	if strings.TrimSpace(query) != "" {
		keep = matching(query)
	}
	var h Heads
	return NewSurvey(s, func(r *Merged, emit func(string, Label)) {
		if !r.visible || !keep(r) {
			return
		}
		label := Label{Path: s.ShownPath(r), Archived: r.archived, Trashed: r.trashed}
		h = r.Heads(h[:0])
		for of := range h.ByKey() {
			switch w := &of[0]; {
			case w.Key[0] != codec.TagField || w.Unset() || w.Value == "":
			case w.Key[1:] == "category":
				label.Category = strings.Clone(w.Value)
			case w.Key[1:] == "favorite":
				label.Favorite = w.Value == "true"
			case !label.SignsIn:
				label.SignsIn = slices.Contains(loginFields, w.Key[1:])
			}
		}
		emit("", label) // A list has an order of its own.
	})
}
