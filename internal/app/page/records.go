package page

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/kinds"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/kit"
)

// The tab is sent a stored secret only by reveal and copy, one at a time. All else that has values goes through hide.

// text is a value as the page shows it unasked.
type text struct {
	Text   string `json:"text"`
	Hidden bool   `json:"hidden"`
	// Mark is set for a field of a record, and changes with its value.
	Mark string `json:"mark,omitempty"`
}

func hide(field, value string) text {
	masked := ops.Masked(field, value)
	return text{Text: masked, Hidden: masked != value}
}

func (s *Server) hideField(r keystead.Record, history []keystead.Value, field string) text {
	shown := hide(field, r.Fields[field])
	shown.Mark = s.mark(r, history, field)
	return shown
}

// value is a keystead.Value whose own text has been taken out.
type value struct {
	keystead.Value
	text
	// Size is that of an attachment. Its digest stays hidden, since that would confirm a guess at a short file.
	Size int64 `json:"size,omitempty"`
}

func hideValues(all []keystead.Value) (out []value) {
	for _, v := range all {
		shown := value{Value: v, text: hide(v.Field, v.Value)}
		if strings.HasPrefix(v.Field, keystead.FieldFile) {
			_, _ = fmt.Sscan(v.Value, &shown.Size) // One that was removed has none.
		}
		shown.Value.Value = ""
		out = append(out, shown)
	}
	return out
}

type record struct {
	keystead.Record
	Fields  map[string]text `json:"fields"`
	History []value         `json:"history"`
	Kind    kinds.Kind      `json:"kind"`
	Form    []kinds.Place   `json:"form"`
}

func (c *call) forms(ops.None) (map[kinds.Kind][]kinds.Place, error) { return kinds.Blank(), nil }

// shownRecord names a record by its ID, if the tab has that yet, and by the path at which it last saw it.
type shownRecord struct{ Path, ID string }

// find follows a record that has been renamed. Another that has taken its path never passes for it.
func (c *call) find(in shownRecord) (keystead.Record, error) {
	for {
		r, err := ops.Inspect.Peek(c.ctx, c.client, in.Path)
		if in.ID == "" || r.ID == in.ID || err != nil && !errors.Is(err, keystead.ErrNotFound) {
			return r, err
		}
		all, err := ops.List.Peek(c.ctx, c.client, true)
		if err != nil {
			return keystead.Record{}, err
		}
		i := slices.IndexFunc(all, func(r keystead.Record) bool { return r.ID == in.ID })
		if i < 0 || all[i].Path == in.Path {
			return keystead.Record{}, fmt.Errorf("that record: %w", keystead.ErrNotFound)
		}
		in.Path = all[i].Path
	}
}

// findWithHistory reads the history last. A restore names the record's version, so it is refused if the two differ.
func (c *call) findWithHistory(in shownRecord) (keystead.Record, []keystead.Value, error) {
	r, err := c.find(in)
	if err != nil {
		return r, nil, err
	}
	history, err := ops.History.Peek(c.ctx, c.client, r.Path)
	if errors.Is(err, keystead.ErrNotFound) { // It has just been renamed, and that news makes the tab look again.
		err = nil
	}
	return r, history, err
}

func (c *call) record(in struct {
	Path, ID string
	History  bool
}) (record, error) {
	r, history, err := c.findWithHistory(shownRecord{in.Path, in.ID})
	out := record{Fields: map[string]text{}}
	for name := range r.Fields {
		out.Fields[name] = c.hideField(r, history, name)
	}
	out.Kind = ops.KindOf(r)
	out.Form = kinds.Form(out.Kind, r.Fields)
	for _, place := range out.Form {
		if value, has := r.Fields[place.Name]; has && place.Open && utf8.ValidString(value) {
			out.Fields[place.Name] = text{Text: value, Mark: out.Fields[place.Name].Mark}
		}
	}
	r.Fields = nil
	if out.Record = r; in.History {
		out.History = hideValues(history)
	}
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
	return c.copyTyped(value)
}

// copyTyped is told of a secret that the tab has, and is about to copy.
func (c *call) copyTyped(value string) (copied, error) {
	return copied{value, int(c.ClearClipboard(value).Seconds())}, nil
}

// code is made from one reading of the record, so that it is never another's.
func (c *call) code(in shownRecord) (ops.RecordCode, error) {
	r, err := c.find(in)
	if err != nil {
		return ops.RecordCode{}, err
	}
	code, err := kit.OneTimeCode(r.Fields["totp"], time.Now())
	return ops.RecordCode{Code: code, Doubtful: r.MayBeOutdated() || slices.Contains(r.Conflicts, "totp")}, err
}

// copyCode is code for one that is about to be copied.
func (c *call) copyCode(in shownRecord) (ops.RecordCode, error) {
	made, err := c.code(in)
	if err == nil {
		c.ClearClipboard(made.Code.Code)
	}
	return made, err
}

func (c *call) undelete(in shownRecord) (keystead.Edit, error) {
	r, err := c.find(in)
	if err != nil {
		return "", err
	}
	return ops.Undelete.Call(c.ctx, c.client, r.Path)
}

func (c *call) browse(in ops.Browsing) (ops.Browsed, error) {
	return ops.Browse.Peek(c.ctx, c.client, in)
}

func (c *call) shelves(in ops.None) (ops.Shelved, error) {
	return ops.Shelves.Peek(c.ctx, c.client, in)
}

func (c *call) audit(in ops.None) ([]kit.Risk, error) { return ops.Audit.Peek(c.ctx, c.client, in) }
