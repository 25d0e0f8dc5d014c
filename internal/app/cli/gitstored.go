package cli

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/gitlogin"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
)

// The owner may keep a login under any path, with any fields, so a record's looks never say that git stored it.
// Git writes gitMark with every login, and the record is git's while it has no value that another edit wrote.
const gitMark, gitMarkValue = "stored_by", "git-credential"

var gitFields = []string{"url", "username", "password", gitlogin.FieldExpiry, gitlogin.FieldRefreshToken, gitMark}

// storedByGit reports whether git may replace or trash a record.
func (a *app) storedByGit(r keystead.Record) (bool, error) {
	if _, own := names.InFolder(r.Path, gitlogin.Folder); !own || r.Fields[gitMark] != gitMarkValue {
		return false, nil
	}
	history, err := call(a, ops.History, r.Path)
	if err != nil {
		return false, err
	}
	values := slices.DeleteFunc(slices.Clone(history), func(v keystead.Value) bool { return !v.Current })
	if len(r.Conflicts) > 0 {
		conflicts, err := ask(a, ops.Conflicts)
		if err != nil {
			return false, err
		}
		for _, c := range conflicts {
			if c.Path == r.Path {
				values = append(values, c.Values...)
			}
		}
	}
	return !slices.ContainsFunc(values, func(v keystead.Value) bool {
		if v.Unset || v.Field == "@state" || v.Field == "@archived" {
			return false
		}
		// An import is one edit, but keeps each value's time.
		marks := func(m keystead.Value) bool { return m.Field == gitMark && m.Edit == v.Edit && m.Time.Equal(v.Time) }
		return !slices.Contains(gitFields, v.Field) || !slices.ContainsFunc(history, marks)
	}), nil
}

// recordFor returns the record in which to store a login: git's own for that address and user, or else a free path and no version.
func (a *app) recordFor(c gitlogin.Credential, logins []gitlogin.Login) (keystead.Record, error) {
	if i := slices.IndexFunc(logins, func(l gitlogin.Login) bool { return l.Exact && l.Fields["username"] == c.Username }); i >= 0 {
		return logins[i].Record, nil
	}
	for n, path := 2, c.RecordPath(); ; n, path = n+1, fmt.Sprintf("%s (%d)", c.RecordPath(), n) {
		r, err := call(a, ops.Get, path)
		if errors.Is(err, keystead.ErrNotFound) {
			return keystead.Record{Path: path, Version: keystead.NoRecord}, nil
		}
		if err != nil {
			return r, err
		}
		if r.Archived && r.Fields["url"] == c.Url() && r.Fields["username"] == c.Username {
			if stored, err := a.storedByGit(r); err != nil || stored {
				return r, err
			}
		}
	}
}
