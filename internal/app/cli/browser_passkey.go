package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/browser"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// approvePasskey allows one request to make a passkey, or to sign in with the one at path.
func (a *app) approvePasskey(w daemon.Approval, path string) error {
	console.Say("at %s a browser asked to %s", prose.Stamp(w.Since), w.What)
	prose.WriteTable(os.Stderr, w.Options, func(o daemon.Option) []string {
		return []string{"  " + o.Path, o.User, prose.When(o.Doubt != "", "["+o.Doubt+"]")}
	})
	path, err := chosenPasskey(w.Options, path)
	if err == nil {
		err = a.askForPasskey(w)
	}
	if err == nil && path != "" {
		err = a.refuseIfGone(w, path)
	}
	if err == nil {
		_, err = call(a, daemon.Decide, daemon.Decision{ID: w.ID, Allow: true, Path: path})
	}
	if err != nil {
		return err
	}
	if w.Saves != "" {
		return a.reportNewPasskey(w.Saves)
	}
	console.Say("approved")
	return nil
}

// refuseIfGone ends a request whose passkey has been removed or archived, since the browser's host would not sign with it.
func (a *app) refuseIfGone(w daemon.Approval, path string) error {
	r, err := call(a, ops.Get, path)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) || err == nil && !r.Archived {
		return err
	}
	_, _ = call(a, daemon.Decide, daemon.Decision{ID: w.ID}) // It may have ended already.
	return exit.WithHint(fmt.Errorf("%q has gone since the browser asked, so nothing was signed", path), "try again on the site")
}

// chosenPasskey never picks among several, nor one that is in doubt.
func chosenPasskey(options []daemon.Option, named string) (string, error) {
	const hint = "name one with --passkey PATH"
	switch {
	case named != "" && !slices.ContainsFunc(options, func(o daemon.Option) bool { return o.Path == named }):
		return "", exit.Reword(keystead.ErrNotFound, "%q is not one of this request's passkeys", named)
	case named != "" || len(options) == 0:
		return named, nil
	case len(options) > 1:
		return "", exit.WithHint(errors.New("several passkeys fit"), hint)
	case options[0].Doubt != "":
		return "", exit.WithHint(errors.New("the passkey is in doubt"), "see `keystead status`; to use it as it is shown, name it with --passkey PATH")
	}
	return options[0].Path, nil
}

// askForPasskey asks for the passphrase if the site wants the owner verified. Otherwise it asks a person for a yes,
// since they have only now seen which site it is.
func (a *app) askForPasskey(w daemon.Approval) error {
	if !w.WantsPassphrase || os.Getenv(console.EnvPassphraseFile) != "" {
		if err := a.console.Confirm(!system.IsTerminal(os.Stdin), "Allow it?"); err != nil || !w.WantsPassphrase {
			return err
		}
	}
	passphrase, err := a.currentPassphrase()
	switch nowhereToAsk := errors.Is(err, keystead.ErrLocked); {
	case nowhereToAsk && w.NeedsPassphrase:
		return exit.WithHint(errors.New("the site needs you to give the passphrase"), "run this in a terminal")
	case nowhereToAsk:
		return nil // The site is told that the owner was not verified.
	case err == nil:
		_, err = call(a, daemon.CheckPassphrase, passphrase)
	}
	return err
}

// reportNewPasskey waits for the browser's host to save it.
func (a *app) reportNewPasskey(path string) error {
	for end := time.Now().Add(approvalPatience); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		r, err := browser.AwaitBackup(a.ctx, a.client, path)
		if errors.Is(err, keystead.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		console.Say("saved %q", path)
		if r.Sync != keystead.RecordSynced {
			console.Warn("it is local-only: until another device has it, keep another way to sign in")
		}
		return nil
	}
	return exit.WithHint(errors.New("no passkey was saved"), "the browser may have closed, or the disk be full; try again on the site")
}
