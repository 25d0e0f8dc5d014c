package keystead

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/exposure"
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
	// KnownTo names the removed devices that could read this text, in any record or its history: it was saved
	// by one who had not heard of their removal, or was imported or brought back with a date before that.
	KnownTo []string `json:"known_to,omitempty"`
}

// FieldValues lists, by path, what the records outside the trash and the archive have in one field, such as "password".
func (v *Vault) FieldValues(field string) ([]FieldValue, error) {
	all, err := surveyed(v, func(s *records.State) *records.Survey[records.FieldValue] { return records.SurveyField(s, field) })
	var knownTo map[string][]string
	if err == nil {
		knownTo, err = v.knownTo(all)
	}
	if err != nil {
		return nil, err
	}
	return orEmpty(mapped(all, func(f records.FieldValue) FieldValue {
		return FieldValue{Path: f.Path, Value: f.Value, Since: recordTime(f.Since), KnownTo: slices.Clone(knownTo[f.Value])}
	})), nil
}

// knownTo names, for each of some values, the removed devices that could read it.
func (v *Vault) knownTo(values []records.FieldValue) (map[string][]string, error) {
	readers, err := query(v, func(s *records.State) ([]exposure.Reader, error) {
		return append(exposure.Noted(s), v.core.Replica.Timeline.Readers()...), nil
	})
	if len(readers) == 0 {
		return nil, err
	}
	texts, devices := map[string]bool{}, map[string][]string{}
	for _, f := range values {
		texts[f.Value] = true
	}
	known, err := surveyed(v, func(s *records.State) *records.Survey[exposure.Known] { return exposure.Survey(s, readers, texts) })
	for _, k := range known {
		devices[k.Text] = slices.Compact(append(devices[k.Text], k.Device))
	}
	return devices, err
}
