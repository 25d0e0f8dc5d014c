package cli

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/passgen"
	"keystead.example/keystead/kit"
)

func (a *app) generateCmd() *cobra.Command {
	var (
		options kit.Recipe
		field   string
		clip    clipFlags
	)
	cmd := a.pathCommand("generate [PATH]", "Make a random password; with a path, save it first", 0, 1, func(args []string) error {
		if options.Length == 0 || a.flags.Changed("words") && options.Words == 0 {
			return exit.Usagef("a password cannot have a length of 0")
		}
		if a.flags.Changed("words") {
			for _, flag := range []string{"length", "no-symbols", "no-digits", "no-upper", "no-lower", "no-lookalikes", "exclude"} {
				if a.flags.Changed(flag) {
					return exit.Usagef("--%s is for a password of characters, and cannot go with --words", flag)
				}
			}
			options = kit.Recipe{Words: options.Words}
		}
		password, err := kit.Generate(options)
		if err != nil {
			return exit.Usagef("%w", err)
		}
		if clip.wanted { // or the old password would be replaced by one that nobody has seen
			if _, err := clipboard.FindForSecret(); err != nil {
				return err
			}
		}
		if len(args) > 0 {
			if err := a.saveTyped(keystead.Change{Path: args[0], Set: map[string]string{field: password}}); err != nil {
				return err
			}
		}
		return a.deliver(clip, password)
	})
	flags := cmd.Flags()
	flags.IntVarP(&options.Length, "length", "l", passgen.DefaultLength, "this many characters")
	flags.IntVarP(&options.Words, "words", "w", 0, "this many words instead of characters")
	flags.BoolVar(&options.NoSymbols, "no-symbols", false, "no punctuation")
	flags.BoolVar(&options.NoDigits, "no-digits", false, "no digits")
	flags.BoolVar(&options.NoUpper, "no-upper", false, "no capital letters")
	flags.BoolVar(&options.NoLower, "no-lower", false, "no small letters")
	flags.BoolVar(&options.NoLookalikes, "no-lookalikes", false, "none of 0, O, 1, l and I")
	flags.StringVar(&options.Exclude, "exclude", "", "none of these `characters`")
	fieldFlag(cmd, &field, defaultField)
	clip.register(cmd)
	return cmd
}

func (a *app) totpCmd() *cobra.Command {
	var field string
	var clip clipFlags
	cmd := a.readCommand("totp PATH", "Print a record's current one-time code", func(path string) error {
		secret, doubts, err := a.field(path, field)
		if err != nil {
			return err
		}
		code, err := kit.OneTimeCode(secret, time.Now())
		if err != nil {
			return exit.WithHint(fmt.Errorf("field %q of %q: %w", field, path, err), "set it to the site's otpauth:// link or Base32 secret")
		}
		if a.json && !clip.wanted {
			return cmp.Or(a.printJSON(code), failIfAny(doubts))
		}
		if system.IsTerminal(os.Stderr) {
			console.Say("valid for %s", prose.Span(time.Duration(code.SecondsLeft)*time.Second))
		}
		return cmp.Or(a.deliver(clip, code.Code), failIfAny(doubts))
	})
	fieldFlag(cmd, &field, "totp")
	clip.register(cmd)
	return cmd
}
