package cli

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/vault/site"
	"keystead.example/keystead/kit"
)

// newLogin is what add has been told.
type newLogin struct {
	username, url  string
	generate, code bool
}

func (a *app) addCmd() *cobra.Command {
	var login newLogin
	var clip clipFlags
	cmd := a.command("add PATH", "Save a new login, with its user name, address and password", 1, 1, func(args []string) error {
		if clip.wanted {
			if _, err := clipboard.FindForSecret(); err != nil {
				return err
			}
		}
		password, err := a.addLogin(args[0], &login)
		if errors.Is(err, keystead.ErrExists) {
			return exit.WithHint(err, "nothing was saved; give another path, or change that record with `keystead edit` or `keystead set`")
		}
		if err != nil || !login.generate && !clip.wanted {
			return err
		}
		return a.deliver(clip, password)
	})
	cmd.Long = "Save a new login, and never over an old one. A terminal asks for what the flags\ndo not give. Otherwise stdin is the password, after the line for --totp if any."
	cmd.Flags().StringVarP(&login.username, "username", "u", "", "the user's `name`")
	cmd.Flags().StringVar(&login.url, "url", "", "the site's `address`")
	cmd.Flags().BoolVarP(&login.generate, "generate", "g", false, "make a random password, and print it")
	cmd.Flags().BoolVar(&login.code, "totp", false, "also read a key for one-time codes")
	clip.register(cmd)
	return cmd
}

func (a *app) addLogin(path string, login *newLogin) (password string, _ error) {
	what := fmt.Sprintf("add %q", path)
	if _, err := call(a, ops.Get, path); err == nil { // Add would refuse too, but only after all the typing.
		return "", fmt.Errorf("record %q %w", path, keystead.ErrExists)
	} else if !errors.Is(err, keystead.ErrNotFound) {
		return "", err
	}
	fields, err := a.readLogin(what, login)
	if err != nil {
		return "", err
	}
	if err := save(a, ops.Add, ops.Adding{Path: path, Fields: fields}, what, fmt.Sprintf("created %q", path)); err != nil {
		return "", err
	}
	if _, err := site.Parse(login.url); err != nil && login.url != "" {
		console.Warn("no browser will fill this login in: its url is %v", err)
	}
	if near, _ := call(a, ops.NearPaths, path); len(near) > 0 { // The record is saved even if this fails.
		console.Warn("there is also %s, which is as it was", quotedOr(near))
	}
	return fields["password"], nil
}

func (a *app) readLogin(what string, login *newLogin) (_ map[string]string, err error) {
	attended := system.IsTerminal(os.Stdin)
	for _, question := range []struct {
		flag, text string
		answer     *string
	}{{"username", "User name:", &login.username}, {"url", "Address of the site:", &login.url}} {
		if attended && !a.flags.Changed(question.flag) {
			if *question.answer, err = a.console.ReadAnswer(question.text); err != nil {
				return nil, err
			}
		}
	}
	var key, password []byte
	if login.code {
		if key, err = a.console.ReadSecret("Key for one-time codes"); err != nil {
			return nil, err
		}
		key = bytes.TrimPrefix(key, []byte("\ufeff"))
		if err := checkCodeKey(what, string(key)); err != nil {
			return nil, err
		}
	}
	if login.generate && a.console.HasInput() {
		return nil, exit.Usagef("--generate would ignore what is on stdin, so nothing was saved; leave out the flag, or add </dev/null")
	}
	if !login.generate {
		if password, err = a.console.ReadValue("Password, or Enter for a random one"); err != nil {
			return nil, err
		}
		if login.generate = len(password) == 0; login.generate && !attended {
			return nil, exit.WithHint(fmt.Errorf("%s: the password is empty, so nothing was saved", what), "give it on stdin, or pass --generate")
		}
	}
	fields := map[string]string{"username": login.username, "url": login.url, "totp": string(key), "password": string(password)}
	if login.generate {
		fields["password"], err = kit.Generate(kit.Recipe{})
	}
	maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
	return fields, err
}
