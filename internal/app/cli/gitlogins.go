package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
)

// login is a record for the address that git has named. Getting, storing and erasing all start from the same list of them.
type login struct {
	keystead.Record
	// scope is the path in its url: a repository, a folder of them, or "" for the whole host.
	scope string
	// own says that it is in git's folder, where the owner may keep logins too. stored is what storedByGit says,
	// and exact adds that it was for this very address.
	own, stored, exact bool
	// refusal is its field in gitRefusals, and refused says that the record has not changed since that was set.
	refusal string
	refused bool
}

// match returns the login that a record is for c's address, if it is one. Scheme, host and port must be
// equal, so that no password goes to a lookalike or over plain HTTP.
func (c credential) match(r keystead.Record) (login, bool) {
	u, err := url.Parse(r.Fields["url"])
	if err != nil || u.Scheme != c.protocol || lowerASCII(u.Host) != lowerASCII(c.host) || r.Fields["password"] == "" || r.Archived {
		return login{}, false
	}
	l, path := login{Record: r, scope: strings.Trim(u.Path, "/"), refusal: r.ID}, strings.Trim(c.path, "/")
	_, l.own = names.InFolder(r.Path, gitFolder)
	// One repository's refusal says nothing of the others, except of a web password.
	if path != "" && (l.own || l.scope != "") {
		l.refusal += fmt.Sprintf(" %.8x", sha256.Sum256([]byte(path)))
	}
	return l, path == "" || l.scope == "" || inFolder(path, l.scope)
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

// logins returns the logins for c's address, of any user: the closest to it first, and among equals git's own.
func (a *app) logins(c credential) ([]login, error) {
	found, err := call(a, ops.Search, c.host)
	if err != nil {
		return nil, err
	}
	refusals, err := call(a, ops.Get, gitRefusals)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return nil, err
	}
	var all []login
	for _, r := range found {
		if r, err = call(a, ops.Get, r.Path); err != nil {
			return nil, err
		}
		if l, ok := c.match(r); ok {
			if l.stored, err = a.storedByGit(r); err != nil {
				return nil, err
			}
			l.exact = l.stored && l.scope == strings.Trim(c.path, "/")
			l.refused = refusals.Fields[l.refusal] == r.Version
			all = append(all, l)
		}
	}
	rank := func(l login) (n int) {
		if c.path != "" {
			n = -3 * len(l.scope)
		} else if l.scope != "" { // Git has not said which repository it wants, so it may be another.
			n = 3
		}
		if !l.own {
			n++
		}
		if !l.stored {
			n++
		}
		return n
	}
	slices.SortStableFunc(all, func(x, y login) int { return cmp.Compare(rank(x), rank(y)) })
	return all, nil
}

// offer returns the login to give git. Git asks the owner only if no helper answers. A host that refuses
// one web password is likely to refuse them all, so none is offered until that record changes.
func (c credential) offer(all []login) (login, bool) {
	all = slices.DeleteFunc(slices.Clone(all), func(l login) bool { return c.username != "" && c.username != l.Fields["username"] })
	noWeb := slices.ContainsFunc(all, func(l login) bool { return l.refused && !l.own })
	for _, l := range all {
		if !l.refused && (l.own || !noWeb) {
			return l, true
		}
	}
	return login{}, false
}

// cameFrom reports whether git may have got c from a login. It asks the owner for a name that the login lacks.
func (c credential) cameFrom(l login) bool {
	name := l.Fields["username"]
	if c.password == "" {
		return c.username == "" || c.username == name
	}
	return c.password == l.Fields["password"] && (c.username == "" || name == "" || c.username == name)
}
