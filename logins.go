package keystead

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/site"
	"keystead.example/keystead/internal/vault/status"
)

// Side is a record's fields with one side of each conflict, so that a name stays with its own password.
type Side struct {
	Fields map[string]string `json:"fields"`
	// Device and Time say who wrote that side, and when.
	Device string    `json:"device"`
	Time   time.Time `json:"time"`
}

// Logins returns, each as Get would, the records that may be filled in at an address, those for the nearest host first.
// Use it, and never Search, to decide which site gets a password.
//
// A record fits if "url", "url2" or a later such field has the same port, and the same host or one of which the address is a
// subdomain, short of a public suffix such as co.uk or github.io. An address with no scheme means https. A login for https is
// never given to http; one for http is given to https. Other schemes, such as androidapp, need the same scheme, user and host.
// The trash and the archive are left out. Text that is no address is an ErrInvalid.
//
// A record's own rules are obeyed, so give the page's whole address. They are fields, which Put changes: "url match" and so on
// for each address, "url pattern", "never fill on", "never fill on pattern", "expires" and "fill rule". Two words in the last
// are for the caller to obey: with "on-request" fill in only what the owner has chosen, and with "no-submit" send no form.
//
// A record with a conflict fits at each of its addresses, with only the values that were saved for that one. Let the owner
// choose from its Sides. ConflictsAt would give the other sites' values too. Once an address has been chosen, what was
// saved only for the other is still left out. A record that is Crossed has "on-request" added to its rule.
func (v *Vault) Logins(address string) ([]Record, error) { return v.logins(address, false) }

// HTTPLogins is Logins for HTTP's own authentication, where Logins is for a form. A record's rules may allow only one of the two.
func (v *Vault) HTTPLogins(address string) ([]Record, error) { return v.logins(address, true) }

// SiblingLogins returns the logins that a form's address does not get, but that were saved for another host under its
// registrable domain: for www.shop.example, say, at shop.example or login.shop.example. Such hosts can have different owners.
// So show each with its SavedFor, fill it in only once the owner has chosen it, and save what is then typed as a new record.
//
// The port and the scheme count as in Logins. A record that narrows any of its addresses is left out.
func (v *Vault) SiblingLogins(address string) ([]Record, error) {
	page, err := v.pageAt(address, false)
	if err != nil {
		return nil, err
	}
	return v.indexedLogins(func(s *records.State) []records.Login { return s.SiblingLogins(page) })
}

// checkRules refuses a rule that cannot be understood, which would silently keep its login from every page.
func checkRules(changes ...Change) error {
	for _, c := range changes {
		for name, value := range c.Set {
			if err := site.Check(name, value); err != nil {
				return fmt.Errorf("%w rule for %q: %w", ErrInvalid, c.Path, err)
			}
		}
	}
	return nil
}

// checkExpiries refuses to give a login an expiry that is no time, which would silently let it be filled in for good.
// In a record with no address, and in a card or the like, that field is only a note.
func checkExpiries(s *records.State, changes ...Change) error {
	for _, c := range changes {
		if value := c.Set[site.FieldExpires]; value == "" || site.Governs(site.FieldExpires, value) {
			continue
		}
		fields := map[string]string{}
		if r, err := s.Get(c.Path); err == nil && !r.Trashed {
			fields = r.Fields
		}
		isNew := fields[site.FieldExpires] != c.Set[site.FieldExpires]
		if maps.Copy(fields, c.Set); isNew && fields["category"] == "" && site.RulesOf(fields).HasAddress() {
			return fmt.Errorf("%w rule for %q: %q must be a time, such as 2030-01-02T00:00:00Z", ErrInvalid, c.Path, site.FieldExpires)
		}
	}
	return nil
}

func (v *Vault) pageAt(address string, httpAuth bool) (site.Page, error) {
	page, err := site.ParsePage(address)
	if err != nil {
		return page, errs.Also(err, ErrInvalid)
	}
	page.HTTPAuth, page.Now = httpAuth, v.driver.Now()
	return page, nil
}

func (v *Vault) logins(address string, httpAuth bool) ([]Record, error) {
	page, err := v.pageAt(address, httpAuth)
	if err != nil {
		return nil, err
	}
	var found []Record
	narrow := func(bases []records.Base, batches []records.Batch) *records.State {
		return records.LoadSite(bases, batches, page)
	}
	plain := false
	if v.driver.Glance(narrow, func(s *records.State) { found = v.publicLogins(s.Logins(page)); plain = v.arePlain(found) }) && plain {
		return found, nil
	}
	return v.indexedLogins(func(s *records.State) []records.Login { return s.Logins(page) })
}

func (v *Vault) indexedLogins(find func(*records.State) []records.Login) ([]Record, error) {
	if err := v.driver.Survey(func(s *records.State) []driver.Stepper { return []driver.Stepper{driver.StepFunc(s.IndexSites)} }, nil); err != nil {
		return nil, err
	}
	return driver.Query(v.driver, func(s *records.State) ([]Record, error) { return v.publicLogins(find(s)), nil })
}

// arePlain reports whether some logins are all there is to say. The vault's count of held values and rivals, and the
// author of a conflict's side, depend on other records, so only a merge of all gets them right. It needs the lock.
func (v *Vault) arePlain(logins []Record) bool {
	return !slices.ContainsFunc(v.driver.Core().Lacks(), func(l status.Lack) bool { return l.Reason.IsOfSomeRecords() }) &&
		!slices.ContainsFunc(logins, func(r Record) bool { return len(r.Sides)+len(r.Held)+len(r.Rivals) > 0 })
}

// publicLogins must be called under the lock.
func (v *Vault) publicLogins(logins []records.Login) []Record {
	shared := v.sharedDoubts()
	return lists.Map(logins, func(l records.Login) Record {
		r := v.wholeRecord(l.Record, shared)
		if r.Crossed = l.Crossed; r.Crossed { // An app that knows only the rules for filling must ask too.
			r.Fields[site.FieldRule] = strings.TrimSpace(r.Fields[site.FieldRule] + " " + site.OnRequest)
		}
		r.Mixed, r.SavedFor, r.Sides = l.Mixed, l.SavedFor, lists.Map(l.Sides, func(side records.Side) Side {
			of := v.publicValue(side.Of)
			return Side{side.Fields, of.Device, of.Time}
		})
		return r
	})
}
