package keystead

import (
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
