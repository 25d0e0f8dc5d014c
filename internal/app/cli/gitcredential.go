package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/gitlogin"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) readCredential() (gitlogin.Credential, error) {
	attrs := map[string]string{}
	for {
		line, err := a.console.ReadLine()
		if line == "" {
			return gitlogin.Credential{
				Protocol: attrs["protocol"], Host: attrs["host"], Path: attrs["path"],
				Username: attrs["username"], Password: attrs["password"], Expiry: attrs[gitlogin.FieldExpiry], RefreshToken: attrs[gitlogin.FieldRefreshToken],
			}, err
		}
		name, value, _ := strings.Cut(line, "=")
		attrs[name] = value
	}
}

func (a *app) gitCredentialCmd() *cobra.Command {
	cmd := a.command("git-credential get|store|erase", "Act as git's credential helper", 1, 1, func(args []string) error {
		act := map[string]func(gitlogin.Credential, []gitlogin.Login) error{"get": a.gitGet, "store": a.gitStore, "erase": a.gitErase}[args[0]]
		c, err := a.readCredential()
		if err != nil || act == nil || c.Host == "" { // git asks helpers to ignore what they do not know
			return err
		}
		logins, err := a.logins(c)
		if err != nil {
			return err
		}
		return act(c, logins)
	})
	cmd.Example = "  git config --global credential.helper '!keystead git-credential'"
	return cmd
}

func (a *app) gitGet(c gitlogin.Credential, logins []gitlogin.Login) error {
	l, ok := c.Offer(logins)
	if !ok {
		// The login may be in an edit that is not shown.
		if status, err := ask(a, ops.Status); err == nil && describe.Unshown(status) != nil {
			console.Warn("%v", describe.Unshown(status))
		}
		return nil
	}
	a.warnOfNewer(l.Record)
	r, attrs := l.Record, []string{"username", "password", gitlogin.FieldExpiry, gitlogin.FieldRefreshToken}
	if gitlogin.HasExpired(r) { // Git before 2.40 would send it. A later helper may use the refresh token.
		attrs = []string{"username", gitlogin.FieldRefreshToken}
	}
	a.warnOfConflicts(r, attrs...)
	var answer strings.Builder
	for _, name := range attrs {
		value := r.Fields[name]
		if strings.ContainsAny(value, "\x00\r\n") {
			return fmt.Errorf("%q holds a line break, which git would take for another attribute", r.Path)
		}
		if value != "" {
			fmt.Fprintf(&answer, "%s=%s\n", name, value)
		}
	}
	a.out.WriteString(answer.String())
	return nil
}

func (a *app) gitStore(c gitlogin.Credential, logins []gitlogin.Login) error {
	if l, ok := c.Offer(logins); c.Password == "" || ok && c.IsIn(l.Record) {
		return nil
	}
	r, err := a.recordFor(c, logins)
	if err != nil {
		return err
	}
	change := keystead.Change{Path: r.Path, Base: r.Version, Set: map[string]string{
		"url": c.Url(), "username": c.Username, "password": c.Password, gitMark: gitMarkValue,
	}}
	for field, value := range map[string]string{gitlogin.FieldExpiry: c.Expiry, gitlogin.FieldRefreshToken: c.RefreshToken} {
		if value != "" {
			change.Set[field] = value
		} else if _, has := r.Fields[field]; has { // It belongs to the last password.
			change.Unset = append(change.Unset, field)
		}
	}
	if err = a.put(change); err == nil && r.Archived { // or git would never be given it
		_, err = call(a, ops.Archive, ops.Archiving{Path: r.Path})
	}
	return err
}

// gitErase trashes a login only where it was stored, and only if no other value would go with it. Any other is noted as refused.
func (a *app) gitErase(c gitlogin.Credential, logins []gitlogin.Login) error {
	for _, l := range logins {
		var err error
		switch disputed := len(l.Conflicts)+len(l.Held) > 0; {
		case !c.CameFrom(l):
		case l.Exact && !disputed:
			err = a.trashRecord(l.Record)
		default:
			console.Say("keystead: %s refused the password in %q. That record is unchanged, and is not offered again until it changes.", c.Host, l.Path)
			a.warnOfNewer(l.Record)
			a.warnOfConflicts(l.Record, "password")
			_, err = call(a, ops.Put, []keystead.Change{{Path: gitlogin.Refusals, Set: map[string]string{l.Refusal: l.Version}}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// logins returns the logins for c's address, of any user: the closest to it first, and among equals git's own.
func (a *app) logins(c gitlogin.Credential) ([]gitlogin.Login, error) {
	found, err := call(a, ops.Search, c.Host)
	if err != nil {
		return nil, err
	}
	refusals, err := call(a, ops.Get, gitlogin.Refusals)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return nil, err
	}
	var all []gitlogin.Login
	for _, r := range found {
		if r, err = call(a, ops.Get, r.Path); err != nil {
			return nil, err
		}
		if l, ok := c.Match(r); ok {
			if l.Stored, err = a.storedByGit(r); err != nil {
				return nil, err
			}
			l.Exact = l.Stored && l.Scope == strings.Trim(c.Path, "/")
			l.Refused = refusals.Fields[l.Refusal] == r.Version
			all = append(all, l)
		}
	}
	rank := func(l gitlogin.Login) (n int) {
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
	slices.SortStableFunc(all, func(x, y gitlogin.Login) int { return cmp.Compare(rank(x), rank(y)) })
	return all, nil
}
