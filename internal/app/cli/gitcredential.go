package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/gitlogin"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/vault/site"
)

// readCredential leaves the Site zero if git names none, as for a certificate's passphrase.
func (a *app) readCredential() (gitlogin.Credential, error) {
	attrs := map[string]string{}
	for {
		line, err := a.console.ReadLine()
		if line == "" {
			at, _ := site.Of(attrs["protocol"], attrs["host"])
			password, given := attrs["password"]
			_, bearer := attrs["credential"]
			return gitlogin.Credential{
				Site: at, Path: attrs["path"], Blank: password == "" && (given || bearer),
				Ephemeral: slices.Contains([]string{"1", "true"}, attrs["ephemeral"]),
				Username:  attrs["username"], Password: password, Expiry: attrs[gitlogin.FieldExpiry], RefreshToken: attrs[gitlogin.FieldRefreshToken],
			}, err
		}
		name, value, _ := strings.Cut(line, "=")
		attrs[name] = value
	}
}

func (a *app) gitCredentialCmd() *cobra.Command {
	cmd := a.command("git-credential get|store|erase", "Act as git's credential helper", 1, 1, func(args []string) error {
		act := map[string]func(gitlogin.Credential) error{"get": a.gitGet, "store": a.gitStore, "erase": a.gitErase}[args[0]]
		c, err := a.readCredential()
		if err != nil || act == nil || c.Site.Host() == "" { // git asks helpers to ignore what they do not know
			return err
		}
		return act(c)
	})
	cmd.Example = "  git config --global credential.helper '!keystead git-credential'"
	return cmd
}

func (a *app) withGitNotes(c gitlogin.Credential, use func(*gitlogin.Notes) error) error {
	key, err := call(a, ops.LocalKey, gitlogin.KeyPurpose)
	if err != nil {
		return err
	}
	return gitlogin.WithNotes(a.folder, key, c, use)
}

func (a *app) gitGet(c gitlogin.Credential) error {
	logins, err := a.logins(c)
	if err != nil {
		return err
	}
	l, ok := c.Offer(logins) // A full or read-only disk must not lock git out.
	if err := a.withGitNotes(c, func(n *gitlogin.Notes) error {
		l, ok = c.Offer(n.Unrefused(logins))
		n.Gave(c, l, logins)
		return nil
	}); err != nil {
		console.Warn("cannot note which login git was given: %v", err)
	}
	if i := slices.IndexFunc(logins, func(l gitlogin.Login) bool { return l.Crossed }); !ok && i >= 0 {
		warnIfCrossed(logins[i].Record)
	}
	if ok {
		a.warnOfNewer(l.Record)
		a.warnOfConflicts(l.Record, gitFields...)
	} else if status, err := ask(a, ops.Status); err == nil && describe.Unshown(status) != nil {
		console.Warn("%v", describe.Unshown(status)) // The login may be in an edit that is not shown.
	}
	var text strings.Builder
	answer := l.Answer()
	for _, attr := range [][2]string{
		{"username", answer.Username}, {"password", answer.Password}, {gitlogin.FieldExpiry, answer.Expiry}, {gitlogin.FieldRefreshToken, answer.RefreshToken},
	} {
		if strings.ContainsAny(attr[1], "\x00\r\n") {
			return fmt.Errorf("%q holds a line break, which git would take for another attribute", l.Path)
		}
		if attr[1] != "" {
			fmt.Fprintf(&text, "%s=%s\n", attr[0], attr[1])
		}
	}
	a.out.WriteString(text.String())
	return nil
}

func (a *app) gitStore(c gitlogin.Credential) error {
	if c.Password == "" && site.IsToken(c.Username) {
		console.Say("keystead: the login for %s has no password, so it is not saved. Give the token as the password.", c.Site)
	}
	if c.Password == "" || c.Ephemeral {
		return nil
	}
	return a.withGitNotes(c, func(notes *gitlogin.Notes) error {
		defer notes.Stored(c)
		logins, err := a.logins(c)
		if err != nil {
			return err
		}
		echo := notes.IsEcho(c, logins)
		for i, l := range logins {
			if echo || !c.IsIn(l) {
				continue
			}
			// The host takes it after all. A copy would outlive the owner's next edit.
			if delete(notes.Unlisted, l.Refusal); l.Refused {
				if _, err := call(a, ops.Put, []keystead.Change{{Path: gitlogin.Refusals, Unset: []string{l.Refusal}}}); err != nil {
					return err
				}
				logins[i].Refused = false
			}
		}
		if notes.IsSaved(c, logins) {
			return nil
		}
		// The notes miss what was given out while they could not be written.
		replaced := !notes.WasTyped(c) && slices.ContainsFunc(notes.Unrefused(logins), c.WasReplacedIn)
		if echo || replaced || notes.Has(c) && gitlogin.HelperFollows(a.ctx, c) {
			if !slices.ContainsFunc(logins, c.IsIn) {
				console.Say("keystead: the login for %s has been changed or removed since git got it, so git's is not saved. To go back to it, use `keystead set`.", c.Site)
			}
			return nil
		}
		change, err := a.gitChange(c, logins, notes)
		if err != nil {
			return err
		}
		if l, ok := c.Offer(logins); ok {
			a.warnOfNewer(l.Record)
		}
		return a.put(change)
	})
}

func (a *app) gitErase(c gitlogin.Credential) error {
	return a.withGitNotes(c, func(notes *gitlogin.Notes) error {
		defer notes.Erased(c)
		logins, err := a.logins(c)
		if err != nil || notes.ChangedSince(c, logins) { // One that has changed is tried again, and can be refused then.
			return err
		}
		for _, l := range logins {
			if !c.CameFrom(l) {
				continue
			}
			// Every side is withheld, or git would fail once for each before it prompts. The one that is typed comes back.
			refusals := map[string]string{}
			for _, side := range logins {
				if side.ID == l.ID {
					refusals[side.Refusal] = side.Version
				}
			}
			if err := a.gitRefused(c, l, refusals); err != nil && !errors.Is(err, keystead.ErrChanged) {
				console.Warn("only this device will withhold %q from git: %v", l.Path, err)
				maps.Copy(notes.Unlisted, refusals)
			}
		}
		return nil
	})
}

// gitRefused trashes a login only where it was stored, and only if no other value would go with it. Any other is noted as refused.
func (a *app) gitRefused(c gitlogin.Credential, l gitlogin.Login, refusals map[string]string) error {
	if l.Exact && len(l.Conflicts)+len(l.Doubts) == 0 {
		return save(a, ops.DeleteVersion, l.Version, fmt.Sprintf("remove %q", l.Path), fmt.Sprintf("moved %q to the trash", l.Path))
	}
	console.Say("keystead: %s refused the password in %q. That record is unchanged, and is not offered again until it changes.", c.Site.Host(), l.Path)
	a.warnOfNewer(l.Record)
	a.warnOfConflicts(l.Record, "password")
	_, err := call(a, ops.Put, []keystead.Change{{Path: gitlogin.Refusals, Set: refusals}})
	return err
}

// logins returns the logins for c's address, of any user, the best first.
func (a *app) logins(c gitlogin.Credential) ([]gitlogin.Login, error) {
	var found []keystead.Record
	for _, address := range c.Addresses() {
		more, err := call(a, ops.HTTPLogins, address)
		if err != nil {
			return nil, err
		}
		found = append(found, more...)
	}
	refusals, err := call(a, ops.Get, gitlogin.Refusals)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return nil, err
	}
	var all []gitlogin.Login
	for _, r := range found {
		history, err := call(a, ops.History, r.Path)
		if err != nil {
			return nil, err
		}
		stored, err := a.storedByGit(r, history)
		if err != nil {
			return nil, err
		}
		for _, l := range c.Match(r, history, stored) {
			l.Refused = refusals.Fields[l.Refusal] == r.Version
			all = append(all, l)
		}
	}
	return c.Ranked(all), nil
}
