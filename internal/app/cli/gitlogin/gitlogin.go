// Package gitlogin says which records fit a login that git asks for, and notes what git was given.
package gitlogin

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/site"
)

const (
	// Folder is where git stores logins. It may change no other record, there or elsewhere.
	Folder = "git"
	// Refusals is the record that lists the logins that a host has refused and git may not remove. Each of its fields
	// is named by a record's ID, perhaps with a digest of the repository and the IDs of a side's values, and holds the version that was tried.
	Refusals = Folder + "/refused logins"

	// FieldMark is written with every login that git stores.
	FieldMark = edit.FieldStoredBy

	// These attributes of a token are kept in fields of the same names.
	FieldExpiry       = "password_expiry_utc"
	FieldRefreshToken = "oauth_refresh_token"
)

// Credential is git's description of a login: see git-credential(1).
type Credential struct {
	Site                                           site.Site
	Path, Username, Password, Expiry, RefreshToken string
	// Blank says that git has tried an empty password, or another helper's token in its place. With neither, it speaks of any.
	Blank bool
	// Ephemeral says that the helper which made the password has asked that none keep it.
	Ephemeral bool
}

// agrees reports whether an attribute is absent or has a value. Git before 2.40 drops a token's.
func agrees(said, value string) bool { return said == "" || said == value }

// IsIn reports whether a login holds all that git says of one.
func (c Credential) IsIn(l Login) bool {
	return c.CameFrom(l) && agrees(c.Expiry, l.Fields[FieldExpiry]) && agrees(c.RefreshToken, l.Fields[FieldRefreshToken])
}

// URL is the address under which git stores a login.
func (c Credential) URL() string {
	return c.Site.String() + (&url.URL{Path: prose.When(c.Path != "", "/"+strings.TrimPrefix(c.Path, "/"))}).EscapedPath()
}

// Addresses returns those under which the vault may have a login. Outside the web, as in smtp://ann@host, a user is part of one.
func (c Credential) Addresses() []string {
	address := c.URL()
	named, err := site.Parse(strings.Replace(address, "://", "://"+url.User(c.Username).String()+"@", 1))
	if err != nil || named == c.Site {
		return []string{address}
	}
	return []string{named.String(), address}
}

// RecordPath is where git stores a login, if that is free. A path is no secret, so it has no token.
func (c Credential) RecordPath() string {
	parts := []string{Folder, c.Site.Folder(), c.Path, prose.When(!site.IsToken(c.Username), c.Username)}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
}

// Login is a record for the address that git has named, with one side of any conflict as its Fields.
// Getting, storing and erasing all start from the same list of them.
type Login struct {
	keystead.Record
	History []keystead.Value
	// Scope is the path in its url: a repository, a folder of them, or "" for the whole host.
	Scope string
	// Own says that it is in git's folder, where the owner may keep logins too. Stored says that git wrote all of it,
	// and Exact adds that it did so for this very address.
	Own, Stored, Exact bool
	// Refusal is its field in Refusals, and Refused says that the record has not changed since that was set.
	Refusal string
	Refused bool
}

// Match returns the logins that a record has for c's address. Scheme, host and port must be
// equal, so that no password goes to a lookalike or over plain HTTP.
func (c Credential) Match(r keystead.Record, history []keystead.Value, stored bool) (all []Login) {
	sides, path := r.Sides, site.Repository(c.Path)
	if len(sides) == 0 {
		sides = []keystead.Side{{Fields: r.Fields}}
	}
	for _, side := range sides {
		saved, err := site.Parse(side.Fields["url"])
		l := Login{Record: r, History: history, Scope: site.Repository(site.Path(side.Fields["url"])), Refusal: r.ID}
		if err != nil || saved.Server() != c.Site || side.Fields["password"] == "" || path != "" && l.Scope != "" && !names.AtOrUnder(path, l.Scope) {
			continue
		}
		if l.Fields = maps.Clone(side.Fields); l.Fields["username"] == "" && l.Fields["email"] != "" {
			l.Fields["username"] = l.Fields["email"] // as a browser is given
		}
		maps.DeleteFunc(l.Fields, func(field, _ string) bool {
			return (field == FieldExpiry || field == FieldRefreshToken) && l.isAnotherTokens(field)
		})
		_, l.Own = names.InFolder(r.Path, Folder)
		l.Stored, l.Exact = stored, stored && l.Scope == path && !r.Mixed
		// One repository's refusal says nothing of the others, except of a web password.
		if path != "" && (l.Own || l.Scope != "") {
			l.Refusal += fmt.Sprintf(" %.8x", sha256.Sum256([]byte(strings.Trim(c.Path, "/"))))
		}
		if len(r.Sides) > 0 { // The host may yet take one side, and not the others.
			for _, field := range []string{"username", "password"} {
				v, _ := l.Wrote(field, l.Fields[field])
				l.Refusal += "/" + v.ID
			}
		}
		all = append(all, l)
	}
	return all
}

// Wrote returns the latest write of a value to a field.
func (l Login) Wrote(field, value string) (keystead.Value, bool) {
	i := slices.IndexFunc(l.History, func(v keystead.Value) bool { return v.Field == field && v.Value == value && !v.WasHeld })
	if i < 0 {
		return keystead.Value{}, false
	}
	return l.History[i], true
}

// isAnotherTokens reports whether an attribute was only ever saved together with other passwords.
func (l Login) isAnotherTokens(field string) (is bool) {
	for _, v := range l.History {
		if v.Field != field || v.Value != l.Fields[field] {
			continue
		}
		with := map[string]string{}
		for _, other := range l.History {
			if SavedTogether(other, v) {
				with[other.Field] = other.Value
			}
		}
		// Git saves a password with its mark, though that password may have been purged since.
		if is = (with["password"] != "" || with[FieldMark] != "") && with["password"] != l.Fields["password"]; !is {
			break
		}
	}
	return is
}

// SavedTogether reports whether two values come from one save. An import is one edit, but keeps each value's time.
func SavedTogether(a, b keystead.Value) bool { return a.Edit == b.Edit && a.Time.Equal(b.Time) }

// HasExpired reports whether the login's token has.
func (l Login) HasExpired() bool {
	expiry, err := strconv.ParseInt(l.Fields[FieldExpiry], 10, 64)
	return err == nil && expiry > 0 && expiry < time.Now().Unix()
}

// Answer returns what git is told of a login. Git before 2.40 would send an expired token. A later helper may use its refresh token.
func (l Login) Answer() Credential {
	c := Credential{Username: l.Fields["username"], RefreshToken: l.Fields[FieldRefreshToken]}
	if !l.HasExpired() {
		c.Password, c.Expiry = l.Fields["password"], l.Fields[FieldExpiry]
	}
	return c
}

// isOutdatedCopyOf reports whether git has stored a password that the owner has replaced since in a record of their own.
func (l Login) isOutdatedCopyOf(owners Login) bool {
	password := l.Fields["password"]
	if !l.Stored || owners.Stored || owners.Fields["password"] == password || !agrees(owners.Fields["username"], l.Fields["username"]) {
		return false
	}
	_, had := owners.Wrote("password", password)
	copied, _ := l.Wrote("password", password)
	replaced, _ := owners.Wrote("password", owners.Fields["password"])
	return had && replaced.Time.After(copied.Time)
}

// Ranked orders logins: the closest to c's address first, and among equals git's own, from its latest.
func (c Credential) Ranked(all []Login) []Login {
	rank := func(l Login) (n int) {
		if slices.ContainsFunc(all, l.isOutdatedCopyOf) {
			return math.MaxInt
		}
		if c.Path != "" {
			n = -3 * len(l.Scope)
		} else if l.Scope != "" { // Git has not said which repository it wants, so it may be another.
			n = 3
		}
		if !l.Own {
			n++
		}
		if !l.Stored {
			n++
		}
		return n
	}
	return slices.SortedStableFunc(slices.Values(all), func(x, y Login) int {
		order := cmp.Compare(rank(x), rank(y))
		if order == 0 && x.Stored && y.Stored {
			return y.Modified.Compare(x.Modified)
		}
		return order
	})
}

// Offer returns the login to give git: an expired one only if there is no other. Git asks the owner only if no helper answers.
func (c Credential) Offer(all []Login) (Login, bool) {
	all = slices.DeleteFunc(slices.Clone(all), func(l Login) bool { return l.Refused || l.Crossed || !agrees(c.Username, l.Fields["username"]) })
	if len(all) == 0 {
		return Login{}, false
	}
	return all[max(0, slices.IndexFunc(all, func(l Login) bool { return !l.HasExpired() }))], true
}

// CameFrom reports whether git may have got c from a login. It asks the owner for a name that the login lacks.
func (c Credential) CameFrom(l Login) bool {
	name := l.Fields["username"]
	if c.Password == "" {
		return !c.Blank && agrees(c.Username, name)
	}
	return c.Password == l.Fields["password"] && (name == "" || agrees(c.Username, name))
}

// WasReplacedIn reports whether the owner has replaced c's password, in a record of their own, with one that git can use.
func (c Credential) WasReplacedIn(l Login) bool {
	old, had := l.Wrote("password", c.Password)
	return had && !old.Current && !l.Stored && !l.Refused && !l.HasExpired() && agrees(l.Fields["username"], c.Username)
}
