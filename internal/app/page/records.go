package page

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/kit"
)

// The tab is sent a stored secret only by reveal and copy, one at a time. All else that has values goes through hide.

// text is a value as the page shows it unasked.
type text struct {
	Text   string `json:"text"`
	Hidden bool   `json:"hidden"`
}

func hide(field, value string) text {
	masked := ops.Masked(field, value)
	return text{masked, masked != value}
}

// value is a keystead.Value whose own text has been taken out.
type value struct {
	keystead.Value
	text
}

func hideValues(all []keystead.Value) (out []value) {
	for _, v := range all {
		shown := hide(v.Field, v.Value)
		v.Value = ""
		out = append(out, value{v, shown})
	}
	return out
}

type record struct {
	keystead.Record
	Fields  map[string]text `json:"fields"`
	History []value         `json:"history"`
}

// record reads the history last. A restore names the record's version, so it is refused if the two differ.
func (c *call) record(in struct {
	Path    string
	History bool
}) (record, error) {
	r, err := ops.Inspect.Peek(c.ctx, c.client, in.Path)
	out := record{Fields: map[string]text{}}
	for name, value := range r.Fields {
		out.Fields[name] = hide(name, value)
	}
	r.Fields = nil
	if out.Record = r; err != nil || !in.History {
		return out, err
	}
	history, err := ops.History.Peek(c.ctx, c.client, in.Path)
	out.History = hideValues(history)
	return out, err
}

// secret names one value: a field of the Record with this ID, or else the Value with this ID in a history, a conflict or a held edit.
type secret struct{ Path, Record, Field, Value string }

var errNotText = fmt.Errorf("%w value: it is not text, so the page would change it; `keystead get` gives its bytes", keystead.ErrInvalid)

func (c *call) reveal(in secret) (string, error) {
	find := c.listedValue
	if in.Value == "" {
		find = c.fieldValue
	}
	value, err := find(in)
	if err == nil && !utf8.ValidString(value) {
		return "", errNotText
	}
	return value, err
}

func (c *call) fieldValue(in secret) (string, error) {
	r, err := ops.Inspect.Call(c.ctx, c.client, in.Path)
	value, ok := r.Fields[in.Field]
	if err == nil && (!ok || r.ID != in.Record) {
		return "", fmt.Errorf("the record has changed, and that field was %w", keystead.ErrNotFound)
	}
	return value, err
}

func (c *call) listedValue(in secret) (string, error) {
	held, err := ops.Held.Call(c.ctx, c.client, ops.None{})
	if err != nil {
		return "", err
	}
	values, err := ops.History.Call(c.ctx, c.client, in.Path)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) { // A held edit may have made the record.
		return "", err
	}
	conflicts, err := ops.ConflictsAt.Call(c.ctx, c.client, in.Path)
	if err != nil {
		return "", err
	}
	for _, conflict := range conflicts {
		values = append(values, conflict.Values...)
	}
	for _, v := range slices.Concat(values, held) {
		if v.ID == in.Value {
			return v.Value, nil
		}
	}
	return "", fmt.Errorf("that value: %w", keystead.ErrNotFound)
}

type copied struct {
	Text string `json:"text"`
	// Seconds is when the clipboard will be cleared: never, if zero.
	Seconds int `json:"seconds"`
}

func (c *call) copy(in secret) (copied, error) {
	value, err := c.reveal(in)
	if err != nil {
		return copied{}, err
	}
	return copied{value, int(c.ClearClipboard(value).Seconds())}, nil
}

// save changes the version of a record that the owner saw. With no base it makes a record, and never changes one.
func (c *call) save(in keystead.Change) (keystead.Edit, error) {
	if key := in.Set["totp"]; key != "" { // A site shows its key once, so a slip must show while that page is open.
		if _, err := totp.Parse(key); err != nil {
			return "", fmt.Errorf("that key would give no one-time codes: %w", err)
		}
	}
	if in.Base == "" {
		return ops.Add.Call(c.ctx, c.client, ops.Adding{Path: in.Path, Fields: in.Set})
	}
	return ops.Put.Call(c.ctx, c.client, []keystead.Change{in})
}

func (c *call) browse(in ops.Browsing) (ops.Browsed, error) {
	return ops.Browse.Peek(c.ctx, c.client, in)
}

func (c *call) audit(in ops.None) ([]kit.Risk, error) { return ops.Audit.Peek(c.ctx, c.client, in) }
