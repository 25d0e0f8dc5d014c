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

// mark stands for the value that a record has in a field, and is empty if it has none. The tab cannot test a guess against it.
func (s *Server) mark(r keystead.Record, field string) string {
	value, ok := r.Fields[field]
	if !ok {
		return ""
	}
	mac := hmac.New(sha256.New, []byte(s.markKey))
	_, _ = fmt.Fprintf(mac, "%q%q%q", r.ID, field, value)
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
	switch now, err := c.find(shownRecord{in.Path, in.ID}); {
	case err == nil && c.sawAllItReplaces(in, now):
		in.Base = now.Version
	case err != nil && !errors.Is(err, keystead.ErrNotFound):
		return "", err
	}
	return ops.Put.Call(c.ctx, c.client, []keystead.Change{in.Change})
}

func (s *Server) sawAllItReplaces(in saving, now keystead.Record) bool {
	unseen := func(field string) bool {
		return in.Seen[field] != s.mark(now, field) || slices.Contains(now.Conflicts, field)
	}
	touched := slices.Concat(in.Unset, slices.Collect(maps.Keys(in.Set)), []string{keystead.FieldState})
	for i, typed := range touched {
		if name, ok := now.FieldName(typed); ok {
			touched[i] = name
		}
	}
	return in.ID != "" && !now.Trashed && !slices.ContainsFunc(touched, unseen)
}
