package autofill

import (
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// Sent is a form, and when it was sent to its site.
type Sent struct {
	Form
	At time.Time
}

// An Outdating says why a typed password may be older than a record's.
type Outdating string

const (
	// Earlier says that the record has had the password, and has another now. It rests on no clock.
	Earlier Outdating = "earlier"
	// Newer says that the record's password was saved after the form was sent.
	Newer Outdating = "newer"
)

// Outdated returns, by UUID, the choices whose password an update with the form's would set back.
func (c Chooser) Outdated(s Sent) (map[string]Outdating, error) {
	offers, err := c.offers(s.Form)
	if err != nil {
		return nil, err
	}
	found := map[string]Outdating{}
	for _, o := range offers {
		if !o.IsOwn() || o.Fields["password"] == s.Password {
			continue
		}
		history, err := ops.History.Peek(c.Ctx, c.Vault, o.Record.Path)
		if err != nil {
			return nil, err
		}
		history = slices.DeleteFunc(history, func(v keystead.Value) bool { return v.Field != "password" })
		if slices.ContainsFunc(history, func(v keystead.Value) bool { return v.Value == s.Password }) {
			found[o.UUID] = Earlier
		} else if slices.ContainsFunc(history, func(v keystead.Value) bool { return v.Time.After(s.At) }) {
			found[o.UUID] = Newer
		}
	}
	return found, nil
}
