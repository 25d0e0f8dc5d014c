package records

import (
	"fmt"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/site"
)

// FieldValue is the value that one record shows in one field.
type FieldValue struct {
	Path, Value string
	// Since is when the record first had that value, even as a held one.
	Since int64
}

// SurveyField lists a field's values, outside the trash and the archive. Empty ones are left out.
func SurveyField(s *State, name string) *Survey[FieldValue] {
	var h Heads
	return NewSurvey(s, func(r *Merged, emit func(string, FieldValue)) {
		if !r.visible || r.trashed || r.archived {
			return
		}
		h = r.Heads(h[:0])
		key := h.KeyFor(codec.TagField, name)
		out := FieldValue{Value: h.firstOf(key)}
		if out.Value == "" {
			return
		}
		out.Path, out.Since = s.ShownPath(r), r.Since(h.Of(key)[0])
		emit(out.Path, out)
	})
}

// Since returns when the record first had a write's value under its key.
func (r *Merged) Since(shown Write) int64 {
	since := shown.Of.Header().Time
	for c := range r.All() {
		for w := range c.Writes() {
			if w.Key == shown.Key && w.Value == shown.Value && !w.Erased() {
				since = min(since, c.Header().Time)
			}
		}
	}
	return since
}

// firstOf returns the first value that is not empty.
func (h Heads) firstOf(keys ...string) string {
	for _, key := range keys {
		if of := h.Of(key); len(of) > 0 && !of[0].Unset() && of[0].Value != "" {
			return strings.Clone(of[0].Value)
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
	if shown := site.Mask(r.Address, "x"); shown != r.Address {
		if masked, _ := site.Parse(shown); masked.Host() != parsed.Host() {
			return "" // What a browser would take for the host may be part of a password.
		}
	}
	return parsed.Host()
}
