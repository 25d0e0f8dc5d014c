package records

import (
	"fmt"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

// FieldValue is the value that one record shows in one field.
type FieldValue struct {
	Path, Value string
	// Since is when the record first had that value, and Origins are the edits that wrote it there, held ones too.
	Since   int64
	Origins []Origin
}

// SurveyField lists a field's values, outside the trash and the archive. Empty ones are left out.
func SurveyField(s *State, name string) *Survey[FieldValue] {
	var h heads
	return survey(s, func(r *record, emit func(string, FieldValue)) {
		if !r.visible || r.trashed || r.archived {
			return
		}
		h = r.heads(h[:0])
		key := h.keyFor(tagField, name)
		out := FieldValue{Value: h.firstOf(key)}
		if out.Value == "" {
			return
		}
		shown := h.of(key)[0].of
		out.Path, out.Since, out.Origins = s.name(r), shown.header().time, []Origin{shown.src.Origin}
		for c := range r.all() {
			for w := range c.writes() {
				if c != shown && w.key == key && w.value == out.Value {
					out.Since, out.Origins = min(out.Since, c.header().time), append(out.Origins, c.src.Origin)
				}
			}
		}
		emit(out.Path, out)
	})
}

// firstOf returns the first value that is not empty.
func (h heads) firstOf(keys ...string) string {
	for _, key := range keys {
		if of := h.of(key); len(of) > 0 && !of[0].unset() && of[0].value != "" {
			return strings.Clone(of[0].value)
		}
	}
	return ""
}

// longestLogin is in characters.
const longestLogin = 200

// Login returns User as a list shows it.
func (r Record) Login() string {
	login := strings.ToValidUTF8(Masked("username", r.User, "********"), "\ufffd")
	if len(login) <= longestLogin {
		return login
	}
	return fmt.Sprintf("%.*s", longestLogin, login)
}

// Site returns the host in Address, if it has one.
func (r Record) Site() string {
	parsed, _ := site.Parse(r.Address)
	return parsed.Host()
}
