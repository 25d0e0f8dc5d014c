package cli

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/gitlogin"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records/edit"
)

// The owner may keep a login under any path, with any fields, so a record's looks never say that git stored it.
// Git writes gitMark with every login, and the record is git's while it has no value that another edit wrote.
const gitMark, gitMarkValue = gitlogin.FieldMark, edit.StoredByGit

var gitFields = []string{"url", "username", "password", gitlogin.FieldExpiry, gitlogin.FieldRefreshToken, gitMark}

// storedByGit reports whether git may replace or trash a record.
func (a *app) storedByGit(r keystead.Record, history []keystead.Value) (bool, error) {
	if _, own := names.InFolder(r.Path, gitlogin.Folder); !own || r.Fields[gitMark] != gitMarkValue {
		return false, nil
	}
	values := slices.DeleteFunc(slices.Clone(history), func(v keystead.Value) bool { return !v.Current })
	if len(r.Conflicts) > 0 {
		conflicts, err := call(a, ops.ConflictsAt, r.Path)
		if err != nil {
			return false, err
		}
		for _, c := range conflicts {
			values = append(values, c.Values...)
		}
	}
	return !slices.ContainsFunc(values, func(v keystead.Value) bool {
		if v.Unset || v.Field == "@state" || v.Field == "@archived" {
			return false
		}
		marks := func(m keystead.Value) bool { return m.Field == gitMark && gitlogin.SavedTogether(m, v) }
		return !slices.Contains(gitFields, v.Field) || !slices.ContainsFunc(history, marks)
	}), nil
}

// gitChange returns the edit that stores a login: in git's own record for that address and user, or else in a new one.
func (a *app) gitChange(c gitlogin.Credential, logins []gitlogin.Login, notes *gitlogin.Notes) (change keystead.Change, err error) {
	change = keystead.Change{Base: keystead.NoRecord, Set: map[string]string{
		"url": c.URL(), "username": c.Username, "password": c.Password, gitMark: gitMarkValue,
	}}
	var replaced gitlogin.Login
	if i := slices.IndexFunc(logins, func(l gitlogin.Login) bool {
		return l.Exact && l.Fields["username"] == c.Username && len(l.Doubts) == 0
	}); i >= 0 {
		replaced = logins[i]
		change.Path = replaced.Path
		// An earlier password that git has not prompted for may be from a remote's address, or the owner's wish. So both stay.
		if old, had := replaced.Wrote("password", c.Password); !had || old.Current || notes.WasTyped(c) {
			change.Base = notes.Base(replaced)
		}
	} else if change.Path, err = a.freePath(c.RecordPath()); err != nil {
		return change, err
	}
	for field, value := range map[string]string{gitlogin.FieldExpiry: c.Expiry, gitlogin.FieldRefreshToken: c.RefreshToken} {
		if value != "" {
			change.Set[field] = value
		} else if slices.ContainsFunc(replaced.History, func(v keystead.Value) bool { return v.Field == field && v.Current && !v.Unset }) {
			change.Unset = append(change.Unset, field) // It belongs to the last password.
		}
	}
	return change, nil
}

// freePath returns a path, with a number if it is taken.
func (a *app) freePath(first string) (string, error) {
	for n, path := 2, first; ; n, path = n+1, fmt.Sprintf("%s (%d)", first, n) {
		if _, err := call(a, ops.Get, path); errors.Is(err, keystead.ErrNotFound) {
			return path, nil
		} else if err != nil {
			return "", err
		}
	}
}
