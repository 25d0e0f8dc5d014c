package cli

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/daemon"
)

// gitFolder holds the records that git has stored. Git may change no others.
const gitFolder = "git"

// credential is git's description of a login: see git-credential(1).
type credential struct{ protocol, host, path, username, password string }

func (a *app) readCredential() (credential, error) {
	attrs := map[string]string{}
	for {
		line, err := a.readLine()
		if line == "" {
			return credential{attrs["protocol"], attrs["host"], attrs["path"], attrs["username"], attrs["password"]}, err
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

func (a *app) gitGet(_ credential, records []keystead.Record) error {
	if len(records) == 0 {
		return nil
	}
	r := records[0]
	if strings.ContainsAny(r.Fields["username"]+r.Fields["password"], "\x00\r\n") {
		return fmt.Errorf("%q holds a line break, which git would take for another attribute", r.Path)
	}
	if username := r.Fields["username"]; username != "" {
		fmt.Fprintf(&a.out, "username=%s\n", username)
	}
	fmt.Fprintf(&a.out, "password=%s\n", r.Fields["password"])
	return nil
}

func (a *app) gitStore(c credential, records []keystead.Record) error {
	if c.password == "" || slices.ContainsFunc(records, func(r keystead.Record) bool { return r.Fields["password"] == c.password }) {
		return nil
	}
	site := url.URL{Scheme: c.protocol, Host: c.host, Path: c.path}
	parts := []string{gitFolder, when(c.protocol != "https", c.protocol), c.host, c.path, c.username}
	path := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
	if err := a.put(keystead.Change{Path: path, Set: map[string]string{"url": site.String(), "username": c.username, "password": c.password}}); err != nil {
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
		if inFolder(r.Path, gitFolder) && (c.password == "" || c.password == r.Fields["password"]) {
			if err := a.trash(r.Path); err != nil {
				return err
			}
		}
	}
	return nil
}
