package cli

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

const (
	// gitFolder is where git stores logins. It may change no other record, there or elsewhere.
	gitFolder = "git"
	// gitRefusals is the record that lists the logins that a host has refused and git may not remove. Each of its fields
	// is named by a record's ID, perhaps with a digest of the repository, and holds the version that was tried.
	gitRefusals = gitFolder + "/refused logins"

	// These attributes of a token are kept in fields of the same names.
	gitExpiry       = "password_expiry_utc"
	gitRefreshToken = "oauth_refresh_token"
)

// credential is git's description of a login: see git-credential(1).
type credential struct{ protocol, host, path, username, password, expiry, refreshToken string }

func (a *app) readCredential() (credential, error) {
	attrs := map[string]string{}
	for {
		line, err := a.readLine()
		if line == "" {
			return credential{
				attrs["protocol"], attrs["host"], attrs["path"],
				attrs["username"], attrs["password"], attrs[gitExpiry], attrs[gitRefreshToken],
			}, err
		}
		name, value, _ := strings.Cut(line, "=")
		attrs[name] = value
	}
}

func (a *app) gitCredentialCmd() *cobra.Command {
	cmd := a.command("git-credential get|store|erase", "Act as git's credential helper", 1, 1, func(args []string) error {
		act := map[string]func(credential, []login) error{"get": a.gitGet, "store": a.gitStore, "erase": a.gitErase}[args[0]]
		c, err := a.readCredential()
		if err != nil || act == nil || c.host == "" { // git asks helpers to ignore what they do not know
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

func hasExpired(r keystead.Record) bool {
	expiry, err := strconv.ParseInt(r.Fields[gitExpiry], 10, 64)
	return err == nil && expiry > 0 && expiry < time.Now().Unix()
}

func (a *app) gitGet(c credential, logins []login) error {
	l, ok := c.offer(logins)
	if !ok {
		// The login may be in an edit that is not shown.
		if status, err := ask(a, ops.Status); err == nil && unshown(status) != nil {
			a.warn("%v", unshown(status))
		}
		return nil
	}
	a.warnOfNewer(l.Record)
	r, attrs := l.Record, []string{"username", "password", gitExpiry, gitRefreshToken}
	if hasExpired(r) { // Git before 2.40 would send it. A later helper may use the refresh token.
		attrs = []string{"username", gitRefreshToken}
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

// isIn reports whether a record holds all that git says of a login. Git stores it after every use.
func (c credential) isIn(r keystead.Record) bool {
	holds := func(field, value string) bool { return value == "" || value == r.Fields[field] }
	return !hasExpired(r) && holds("password", c.password) && holds(gitExpiry, c.expiry) && holds(gitRefreshToken, c.refreshToken)
}

func (c credential) url() string {
	return (&url.URL{Scheme: c.protocol, Host: c.host, Path: c.path}).String()
}

// recordPath is where git stores a login, if that is free.
func (c credential) recordPath() string {
	parts := []string{gitFolder, when(c.protocol != "https", c.protocol), c.host, c.path, c.username}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
}

func (a *app) gitStore(c credential, logins []login) error {
	if l, ok := c.offer(logins); c.password == "" || ok && c.isIn(l.Record) {
		return nil
	}
	r, err := a.recordFor(c, logins)
	if err != nil {
		return err
	}
	change := keystead.Change{Path: r.Path, Base: r.Version, Set: map[string]string{
		"url": c.url(), "username": c.username, "password": c.password, gitMark: gitMarkValue,
	}}
	for field, value := range map[string]string{gitExpiry: c.expiry, gitRefreshToken: c.refreshToken} {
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
func (a *app) gitErase(c credential, logins []login) error {
	for _, l := range logins {
		var err error
		switch disputed := len(l.Conflicts)+len(l.Held) > 0; {
		case !c.cameFrom(l):
		case l.exact && !disputed:
			err = a.trashRecord(l.Record)
		default:
			a.say("keystead: %s refused the password in %q. That record is unchanged, and is not offered again until it changes.", c.host, l.Path)
			a.warnOfNewer(l.Record)
			a.warnOfConflicts(l.Record, "password")
			_, err = call(a, ops.Put, []keystead.Change{{Path: gitRefusals, Set: map[string]string{l.refusal: l.Version}}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
