package page

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/totp"
)

// mark stands for the value that a record has in a field and for the save that put it there, so that an equal value
// does not pass as seen. It is empty if the field never had one. The tab cannot test a guess against it.
func (s *Server) mark(r keystead.Record, history []keystead.Value, field string) string {
	var saved keystead.Value
	if i := slices.IndexFunc(history, func(v keystead.Value) bool { return v.Field == field && v.Current }); i >= 0 {
		saved = history[i]
	}
	value, ok := r.Fields[field]
	if !ok && saved.ID == "" {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(s.markKey))
	_, _ = fmt.Fprintf(mac, "%q%q%q%q%d", r.ID, field, value, saved.DeviceID, saved.Time.UnixNano())
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// saving is what the editor sends. It fetches a hidden value only when that is shown, which may be after Base.
type saving struct {
	keystead.Change
	ID string `json:"id"`
	// Seen has the mark of each field's value, as the editor last had it.
	Seen map[string]string `json:"seen"`
}

// save changes the version of a record that the owner saw. With no base it makes a record, and never changes one.
func (c *call) save(in saving) (keystead.Edit, error) {
	if key := in.Set["totp"]; key != "" { // A site shows its key once, so a slip must show while that page is open.
		if _, err := totp.Parse(key); err != nil {
			return "", fmt.Errorf("that key would give no one-time codes: %w", err)
		}
	}
	if in.Base == "" {
		return ops.Add.Call(c.ctx, c.client, ops.Adding{Path: in.Path, Fields: in.Set})
	}
	switch now, history, err := c.findWithHistory(shownRecord{in.Path, in.ID}); {
	case err == nil && c.sawAllItReplaces(in, now, history):
		in.Base = now.Version
	case err != nil && !errors.Is(err, keystead.ErrNotFound):
		return "", err
	}
	return ops.Put.Call(c.ctx, c.client, []keystead.Change{in.Change})
}

func (s *Server) sawAllItReplaces(in saving, now keystead.Record, history []keystead.Value) bool {
	unseen := func(field string) bool {
		return field != keystead.FieldState && in.Seen[field] != s.mark(now, history, field) || slices.Contains(now.Conflicts, field)
	}
	touched := slices.Concat(in.Unset, slices.Collect(maps.Keys(in.Set)), []string{keystead.FieldState})
	for i, typed := range touched {
		if name, ok := now.FieldName(typed); ok {
			touched[i] = name
		}
	}
	return in.ID != "" && !now.Trashed && !slices.ContainsFunc(touched, unseen)
}
