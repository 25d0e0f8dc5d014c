package edit

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/site"
)

// Git's helper writes this field, with this value, in every login that it stores.
const (
	FieldStoredBy = "stored_by"
	StoredByGit   = "git-credential"
)

// CheckGitsCopies refuses to erase the history of a record while git's own copy of its login has one of the old passwords.
// Only that history shows that the copy is out of date, so git would be given it again.
func CheckGitsCopies(s *records.State, versions ...string) error {
	for _, version := range versions {
		merged, err := s.Unchanged(version)
		if err != nil {
			return err
		}
		r, err := s.Get(s.ShownPath(merged))
		if err != nil {
			return err
		}
		history, err := s.History(r.Path)
		if err != nil {
			return err
		}
		for _, l := range gitsCopies(s, r) {
			if old := l.Fields["password"]; old != r.Fields["password"] && slices.ContainsFunc(history, func(v records.Value) bool { return v.Field == "password" && v.Value == old }) {
				return fmt.Errorf("%w purge: git's login %q has an old password of %q, and would be used again; remove it first", records.ErrInvalid, l.Path, r.Path)
			}
		}
	}
	return nil
}

// gitsCopies returns the logins that git has stored for a user and repository for which a record answers too.
func gitsCopies(s *records.State, r records.Record) []records.Login {
	saved, err := site.Parse(r.Fields["url"])
	if err != nil {
		return nil
	}
	page, err := site.ParsePage(saved.Server().String())
	if err != nil {
		return nil
	}
	page.HTTPAuth = true
	scope, user := site.Repository(site.Path(r.Fields["url"])), r.Fields["username"]
	return slices.DeleteFunc(s.Logins(page), func(l records.Login) bool {
		at, _ := site.Parse(l.Fields["url"])
		return l.Fields[FieldStoredBy] != StoredByGit || at.Server() != saved.Server() || user != "" && user != l.Fields["username"] ||
			scope != "" && !names.AtOrUnder(site.Repository(site.Path(l.Fields["url"])), scope)
	})
}
