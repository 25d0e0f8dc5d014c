package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/daemon"
)

const (
	// gitFolder holds the records that git has stored. Git may change no others.
	gitFolder = "git"
	// gitRefusals is the record that lists which of those others a host has refused. Each of its
	// fields is named by a record's ID, and holds the version of it that was tried.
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

// fits reports whether a record is a login for c. Scheme, host and port must be
// equal, so that no password goes to a lookalike or over plain HTTP.
func (c credential) fits(r keystead.Record) bool {
	u, err := url.Parse(r.Fields["url"])
	if err != nil || u.Scheme != c.protocol || !strings.EqualFold(u.Host, c.host) || r.Fields["password"] == "" {
		return false
	}
	if path := strings.Trim(u.Path, "/"); c.path != "" && path != "" && !inFolder(c.path, path) {
		return false
	}
	return c.username == "" || c.username == r.Fields["username"]
}

// logins returns the records that fit c: git's own first, then the most specific.
func (a *app) logins(c credential) ([]keystead.Record, error) {
	found, err := call(a, daemon.Search, c.host)
	if err != nil {
		return nil, err
	}
	var own, others []keystead.Record
	for _, r := range found {
		if r, err = call(a, daemon.Get, r.Path); err != nil {
			return nil, err
		}
		switch {
		case r.Archived || !c.fits(r):
		case inFolder(r.Path, gitFolder):
			own = append(own, r)
		default:
			others = append(others, r)
		}
	}
	slices.SortStableFunc(own, func(x, y keystead.Record) int { return cmp.Compare(len(y.Fields["url"]), len(x.Fields["url"])) })
	// Git asks the owner only if no helper answers. A host that refuses one web password
	// is likely to refuse them all, so none is offered until that record changes.
	refusals, err := call(a, daemon.Get, gitRefusals)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return nil, err
	}
	if slices.ContainsFunc(others, func(r keystead.Record) bool { return refusals.Fields[r.ID] == r.Version }) {
		return own, nil
	}
	return append(own, others...), nil
}

func (a *app) gitCredentialCmd() *cobra.Command {
	cmd := a.command("git-credential get|store|erase", "Act as git's credential helper", 1, 1, func(args []string) error {
		act := map[string]func(credential, []keystead.Record) error{"get": a.gitGet, "store": a.gitStore, "erase": a.gitErase}[args[0]]
		c, err := a.readCredential()
		if err != nil || act == nil || c.host == "" { // git asks helpers to ignore what they do not know
			return err
		}
		records, err := a.logins(c)
		if err != nil {
			return err
		}
		return act(c, records)
	})
	cmd.Example = "  git config --global credential.helper '!keystead git-credential'"
	return cmd
}

func hasExpired(r keystead.Record) bool {
	expiry, err := strconv.ParseInt(r.Fields[gitExpiry], 10, 64)
	return err == nil && expiry > 0 && expiry < time.Now().Unix()
}

func (a *app) gitGet(_ credential, records []keystead.Record) error {
	if len(records) == 0 {
		// The login may be in an edit that is not shown.
		if status, err := ask(a, daemon.Status); err == nil && unshown(status) != nil {
			a.warn("%v", unshown(status))
		}
		return nil
	}
	a.warnOfNewer(records[0])
	r, attrs := records[0], []string{"username", "password", gitExpiry, gitRefreshToken}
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

func (a *app) gitStore(c credential, records []keystead.Record) error {
	if c.password == "" || slices.ContainsFunc(records, c.isIn) {
		return nil
	}
	site := url.URL{Scheme: c.protocol, Host: c.host, Path: c.path}
	parts := []string{gitFolder, when(c.protocol != "https", c.protocol), c.host, c.path, c.username}
	path := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
	change := keystead.Change{Path: path, Set: map[string]string{"url": site.String(), "username": c.username, "password": c.password}}
	for field, value := range map[string]string{gitExpiry: c.expiry, gitRefreshToken: c.refreshToken} {
		if value == "" { // what the record has belongs to the last password
			change.Unset = append(change.Unset, field)
		} else {
			change.Set[field] = value
		}
	}
	if err := a.put(change); err != nil {
		return err
	}
	r, err := call(a, daemon.Get, path)
	if err == nil && r.Archived { // or git would never be given it
		_, err = call(a, daemon.Archive, daemon.Archiving{Path: path})
	}
	return err
}

func (a *app) gitErase(c credential, records []keystead.Record) error {
	for _, r := range records {
		var err error
		switch {
		case c.password != "" && c.password != r.Fields["password"]:
		case inFolder(r.Path, gitFolder):
			err = a.trash(r.Path)
		default:
			a.say("keystead: %s refused the password in %q. That record is unchanged, and git will ask you next time.", c.host, r.Path)
			_, err = call(a, daemon.Put, []keystead.Change{{Path: gitRefusals, Set: map[string]string{r.ID: r.Version}}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
