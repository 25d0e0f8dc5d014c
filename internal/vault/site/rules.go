package site

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A record's rules are fields, so they merge, conflict, have a history and are exported as its addresses are.
// Those that can repeat may have a number after their name.
const (
	// MatchSuffix follows the name of an address, as in "url2 match". The value is one of the ways to match.
	MatchSuffix = " match"
	// FieldPattern is a regular expression for further pages.
	FieldPattern = "url pattern"
	// FieldBlocked is an address at and under which the login is withheld, and FieldBlockedPattern a regular expression for such.
	FieldBlocked        = "never fill on"
	FieldBlockedPattern = "never fill on pattern"
	// FieldRule has words for the whole record.
	FieldRule = "fill rule"
	// FieldExpires is the time, as in RFC 3339, from which it is withheld. Any other text there is only a note.
	FieldExpires = "expires"
)

// CustomPrefix goes before the name of an imported custom field that would otherwise be an address or a rule.
const CustomPrefix = "custom "

// The ways in which an address matches a page.
const (
	MatchDomain = "domain" // its host and the subdomains of that, which is the default
	MatchHost   = "host"
	MatchPrefix = "prefix"
	MatchExact  = "exact"
)

// The words of FieldRule. Never is also a way to match.
const (
	Never        = "never"
	OnRequest    = "on-request" // only once the owner has chosen it from a list
	NoSubmit     = "no-submit"
	HTTPAuthOnly = "http-auth-only"
	FormsOnly    = "forms-only"
)

// DraftRule keeps a generated password, which the site may have refused, from git, and from any form until the owner chooses it.
const DraftRule = OnRequest + " " + FormsOnly

var (
	matches   = []string{MatchDomain, MatchHost, MatchPrefix, MatchExact, Never}
	ruleWords = []string{Never, OnRequest, NoSubmit, HTTPAuthOnly, FormsOnly}
)

func unnumbered(name string) string { return strings.TrimRight(name, "0123456789") }

func isMatch(name string) bool {
	address, ok := strings.CutSuffix(name, MatchSuffix)
	return ok && IsField(address)
}

// IsPattern reports whether a field holds a pattern for further pages.
func IsPattern(name string) bool { return unnumbered(name) == FieldPattern }

// IsRule reports whether a field is one of the rules, other than FieldExpires.
func IsRule(name string) bool {
	kind := unnumbered(name)
	return name == FieldRule || isMatch(name) || kind == FieldPattern || kind == FieldBlocked || kind == FieldBlockedPattern
}

// Governs reports whether a field has a say in which pages get a login.
func Governs(name, value string) bool {
	if name == FieldExpires {
		_, is := expiry(value)
		return is
	}
	return IsField(name) || IsRule(name) || IsPlugIn(name)
}

func expiry(value string) (time.Time, bool) {
	t, err := time.Parse(time.RFC3339, strings.TrimSpace(value))
	return t, err == nil
}

// Words splits the value of FieldRule.
func Words(value string) []string {
	return strings.Fields(strings.ToLower(strings.ReplaceAll(value, ",", " ")))
}

func matchOf(value string) string { return strings.ToLower(strings.TrimSpace(value)) }

// Check returns an error for a rule that cannot be understood. It does not quote the value.
func Check(name, value string) error {
	var wrong string
	switch kind := unnumbered(name); {
	case value == "":
	case isMatch(name) && !slices.Contains(matches, matchOf(value)):
		wrong = "one of " + strings.Join(matches, ", ")
	case name == FieldRule && slices.ContainsFunc(Words(value), func(word string) bool { return !slices.Contains(ruleWords, word) }):
		wrong = "one or more of " + strings.Join(ruleWords, ", ")
	case (kind == FieldPattern || kind == FieldBlockedPattern) && compile(value) == nil:
		wrong = fmt.Sprintf("a regular expression in RE2's syntax, of up to %d bytes", maxPattern)
	case kind == FieldBlocked:
		if _, err := Parse(value); err != nil {
			wrong = "an address, such as https://example.com/forum"
		}
	}
	if wrong == "" {
		return nil
	}
	return fmt.Errorf("%q must be %s", name, wrong)
}

// Rules has the fields of a record that govern its filling, each with all its values if it is in conflict. An empty value is none.
// Every side of a conflict must agree to a page, and a rule that cannot be understood agrees to none.
type Rules map[string][]string

// RulesOf returns the rules among some fields.
func RulesOf(fields map[string]string) Rules {
	r := Rules{}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		r.Add(name, fields[name])
	}
	return r
}

// Add takes one value of any field.
func (r Rules) Add(name, value string) {
	if IsPlugIn(name) { // Releases up to 0.7.0 imported these as plain fields. Only what withholds a login is taken from them.
		p := ReadPlugIn(value)
		r[FieldRule], r[anyMatch] = append(r[FieldRule], p.Words...), append(r[anyMatch], p.Match)
		r[FieldBlocked], r[FieldBlockedPattern] = append(r[FieldBlocked], p.Blocked...), append(r[FieldBlockedPattern], p.BlockedPatterns...)
	} else if Governs(name, value) {
		r[name] = append(r[name], value)
	}
}

// anyMatch has the ways to match that hold for all of a record's addresses. It is no field's name.
const anyMatch = ""

// Says reports whether FieldRule has a word.
func (r Rules) Says(word string) bool {
	return slices.ContainsFunc(r[FieldRule], func(value string) bool { return slices.Contains(Words(value), word) })
}

// HasAddress reports whether any address or pattern can bring a page.
func (r Rules) HasAddress() bool {
	for name, values := range r {
		if (IsField(name) || IsPattern(name)) && strings.Join(values, "") != "" {
			return true
		}
	}
	return false
}

// Blocked lists the addresses at and under which the login is withheld.
func (r Rules) Blocked() (addresses []string) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if unnumbered(name) == FieldBlocked {
			addresses = append(addresses, r[name]...)
		}
	}
	return addresses
}

// NarrowsAddresses reports whether a way to match or a pattern keeps the login from some page that its addresses would fit.
func (r Rules) NarrowsAddresses() bool {
	for name, values := range r {
		for _, value := range values {
			way := isMatch(name) || name == anyMatch
			if value != "" && (way && matchOf(value) != MatchDomain || unnumbered(name) == FieldBlockedPattern) {
				return true
			}
		}
	}
	return false
}

// Page is a place that asks for a login.
type Page struct {
	Site
	rest string // from the "/" after the host to the end
	// HTTPAuth says that HTTP's own authentication asks, and no form.
	HTTPAuth bool
	Now      time.Time
}

// ParsePage is Parse that keeps the rest of the address.
func ParsePage(address string) (Page, error) {
	s, err := Parse(address)
	_, rest := cutScheme(strings.TrimSpace(address))
	rest = rest[strings.IndexAny(rest+"?", hostEnds):]
	return Page{Site: s, rest: "/" + strings.TrimPrefix(rest, "/")}, err
}

func (p Page) address() string { return p.String() + p.rest }

// Allow reports whether a page may have the login, and how near the address is that lets it: an index in the page's Hosts, or
// past them for a pattern. This is the one place that decides it.
func (r Rules) Allow(p Page) (distance int, ok bool) {
	if r.Says(Never) || r.Says(HTTPAuthOnly) && !p.HTTPAuth || r.Says(FormsOnly) && p.HTTPAuth {
		return 0, false
	}
	hosts := p.Hosts()
	distance = len(hosts)
	for name, values := range r {
		for _, value := range values {
			switch {
			case value == "":
			case withholds(name, value, p):
				return 0, false
			case IsPattern(name):
				ok = ok || p.fitsPattern(value)
			case IsField(name):
				if saved, err := ParsePage(value); err == nil && p.fitsAll(saved, slices.Concat(r[name+MatchSuffix], r[anyMatch])) {
					distance, ok = min(distance, slices.Index(hosts, saved.host)), true
				}
			}
		}
	}
	return distance, ok
}

// withholds reports whether a rule for the whole record keeps it from a page.
func withholds(name, value string, p Page) bool {
	switch unnumbered(name) {
	case FieldRule:
		return Check(name, value) != nil
	case FieldExpires:
		end, _ := expiry(value)
		return !p.Now.Before(end)
	case FieldBlocked:
		blocked, err := ParsePage(value)
		return err != nil || p.isAtOrUnder(blocked)
	case FieldBlockedPattern:
		pattern := compile(value)
		return pattern == nil || pattern.MatchString(p.address()) || pattern.MatchString(strings.TrimSuffix(p.address(), ".git"))
	}
	return false
}
