package keystead

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/site"
)

// Logins returns, each as Get would, the records that may be filled in at an address, those for the nearest host first.
// Use it, and never Search, to decide which site gets a password.
//
// A record fits if "url", "url2" or a later such field has the same port, and the same host or one of which the address is a
// subdomain, short of a public suffix such as co.uk or github.io. An address with no scheme means https. A login for https is
// never given to http; one for http is given to https. Other schemes, such as androidapp, need the same scheme, user and host.
// The trash and the archive are left out. Text that is no address is an ErrInvalid.
func (v *Vault) Logins(address string) ([]Record, error) {
	page, err := site.Parse(address)
	if err != nil {
		return nil, kindError{err, ErrInvalid}
	}
	if err := v.survey(func(s *records.State) []stepper { return []stepper{stepFunc(s.IndexSites)} }, nil); err != nil {
		return nil, err
	}
	return query(v, func(s *records.State) ([]Record, error) {
		return mapped(s.Logins(page), func(r records.Record) Record { return v.wholeRecord(s, r) }), nil
	})
}

// NearPaths returns up to three paths for which this one may be a slip of case or of the fingers, the likeliest first.
// Show them when a save has made a record: the one that was meant goes on giving the old password.
func (v *Vault) NearPaths(path string) ([]string, error) {
	return query(v, func(s *records.State) ([]string, error) { return append([]string{}, s.NearPaths(path)...), nil })
}

// FieldValue is the value that one record shows in one field.
type FieldValue struct {
	Path  string `json:"path"`
	Value string `json:"value"`
	// Since is when the record first had this value.
	Since time.Time `json:"since"`
	// KnownTo names the removed devices that could read it: one who had not heard of their removal saved it in this record.
	// Once the history after a removal has been erased, that is judged by the dates of the two.
	KnownTo []string `json:"known_to,omitempty"`
}

// FieldValues lists, by path, what the records outside the trash and the archive have in one field, such as "password".
func (v *Vault) FieldValues(field string) ([]FieldValue, error) {
	all, err := surveyed(v, func(s *records.State) *records.Survey[records.FieldValue] { return records.SurveyField(s, field) })
	var removed []formerReader
	if err == nil {
		err = v.view(func(c *core.Core) error { removed = formerReaders(c); return nil })
	}
	return mappedInTurns(v, all, err, func(f records.FieldValue) FieldValue {
		out := FieldValue{Path: f.Path, Value: f.Value, Since: recordTime(f.Since)}
		for _, device := range removed {
			if slices.ContainsFunc(f.Origins, device.couldRead) {
				out.KnownTo = append(out.KnownTo, device.name)
			}
		}
		return out
	})
}

type formerReader struct {
	name      string
	couldRead func(records.Origin) bool // needs the lock
}

func formerReaders(c *core.Core) (all []formerReader) {
	for _, m := range c.Replica.Strangers.Listed() {
		if len(m.Removals) == 0 || onlyRenewed(c.Replica.Roster(), m) {
			continue
		}
		after, exact := c.Replica.Graph().After(m.Removals)
		var removedAt int64
		for _, removal := range m.Removals {
			removedAt = max(removedAt, removal.Time)
		}
		all = append(all, formerReader{m.Name, func(o records.Origin) bool {
			return o.Author == m.ID || !after[o.Rev] && (exact || c.Replica.Timeline.MadeAt(o) <= removedAt)
		}})
	}
	return all
}
