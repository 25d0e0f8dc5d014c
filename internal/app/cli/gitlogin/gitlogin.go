// Package gitlogin says which records fit a login that git asks for.
package gitlogin

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/names"
)

const (
	// Folder is where git stores logins. It may change no other record, there or elsewhere.
	Folder = "git"
	// Refusals is the record that lists the logins that a host has refused and git may not remove. Each of its fields
	// is named by a record's ID, perhaps with a digest of the repository, and holds the version that was tried.
	Refusals = Folder + "/refused logins"

	// These attributes of a token are kept in fields of the same names.
	FieldExpiry       = "password_expiry_utc"
	FieldRefreshToken = "oauth_refresh_token"
)

// Credential is git's description of a login: see git-credential(1).
type Credential struct{ Protocol, Host, Path, Username, Password, Expiry, RefreshToken string }

func HasExpired(r keystead.Record) bool {
	expiry, err := strconv.ParseInt(r.Fields[FieldExpiry], 10, 64)
	return err == nil && expiry > 0 && expiry < time.Now().Unix()
}

// IsIn reports whether a record holds all that git says of a login. Git stores it after every use.
func (c Credential) IsIn(r keystead.Record) bool {
	holds := func(field, value string) bool { return value == "" || value == r.Fields[field] }
	return !HasExpired(r) && holds("password", c.Password) && holds(FieldExpiry, c.Expiry) && holds(FieldRefreshToken, c.RefreshToken)
}

func (c Credential) Url() string {
	return (&url.URL{Scheme: c.Protocol, Host: c.Host, Path: c.Path}).String()
}

// RecordPath is where git stores a login, if that is free.
func (c Credential) RecordPath() string {
	parts := []string{Folder, prose.When(c.Protocol != "https", c.Protocol), c.Host, c.Path, c.Username}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
}

// Login is a record for the address that git has named. Getting, storing and erasing all start from the same list of them.
type Login struct {
	keystead.Record
	// Scope is the path in its url: a repository, a folder of them, or "" for the whole host.
	Scope string
	// Own says that it is in git's folder, where the owner may keep logins too. stored is what storedByGit says,
	// and exact adds that it was for this very address.
	Own, Stored, Exact bool
	// Refusal is its field in Refusals, and refused says that the record has not changed since that was set.
	Refusal string
	Refused bool
}

// Match returns the login that a record is for c's address, if it is one. Scheme, host and port must be
// equal, so that no password goes to a lookalike or over plain HTTP.
func (c Credential) Match(r keystead.Record) (Login, bool) {
	u, err := url.Parse(r.Fields["url"])
	if err != nil || u.Scheme != c.Protocol || lowerASCII(u.Host) != lowerASCII(c.Host) || r.Fields["password"] == "" || r.Archived {
		return Login{}, false
	}
	l, path := Login{Record: r, Scope: strings.Trim(u.Path, "/"), Refusal: r.ID}, strings.Trim(c.Path, "/")
	_, l.Own = names.InFolder(r.Path, Folder)
	// One repository's refusal says nothing of the others, except of a web password.
	if path != "" && (l.Own || l.Scope != "") {
		l.Refusal += fmt.Sprintf(" %.8x", sha256.Sum256([]byte(path)))
	}
	return l, path == "" || l.Scope == "" || names.AtOrUnder(path, l.Scope)
}

// lowerASCII folds a host's name as DNS does. Unicode's folding would make two hosts one.
func lowerASCII(host string) string {
	lower := []byte(host)
	for i, b := range lower {
		if 'A' <= b && b <= 'Z' {
			lower[i] += 'a' - 'A'
		}
	}
	return string(lower)
}

// Offer returns the login to give git. Git asks the owner only if no helper answers. A host that refuses
// one web password is likely to refuse them all, so none is offered until that record changes.
func (c Credential) Offer(all []Login) (Login, bool) {
	all = slices.DeleteFunc(slices.Clone(all), func(l Login) bool { return c.Username != "" && c.Username != l.Fields["username"] })
	noWeb := slices.ContainsFunc(all, func(l Login) bool { return l.Refused && !l.Own })
	for _, l := range all {
		if !l.Refused && (l.Own || !noWeb) {
			return l, true
		}
	}
	return Login{}, false
}

// CameFrom reports whether git may have got c from a login. It asks the owner for a name that the login lacks.
func (c Credential) CameFrom(l Login) bool {
	name := l.Fields["username"]
	if c.Password == "" {
		return c.Username == "" || c.Username == name
	}
	return c.Password == l.Fields["password"] && (c.Username == "" || name == "" || c.Username == name)
}
