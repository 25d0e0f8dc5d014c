package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/names"
)

// saveTyped saves a change whose path and values a person has typed. It says whether that made a record,
// since after a slip in the path the record that was meant goes on giving the old password.
func (a *app) saveTyped(change keystead.Change) error {
	what := fmt.Sprintf("save %q", change.Path)
	if err := checkCodeKey(what, change.Set["totp"]); err != nil {
		return err
	}
	before, err := call(a, ops.Get, change.Path)
	created := errors.Is(err, keystead.ErrNotFound)
	if err != nil && !created {
		return fmt.Errorf("%s: %w", what, err)
	}
	done := "changed"
	if created {
		done = "created"
	}
	if err := save(a, ops.Put, []keystead.Change{change}, what, fmt.Sprintf("%s %q", done, change.Path)); err != nil {
		return err
	}
	a.warnOfNearFields(change, before)
	if !created {
		return nil
	}
	if near, _ := call(a, ops.NearPaths, change.Path); len(near) > 0 { // The record is saved even if this fails.
		console.Warn("that is a new record, and %s is as it was; if you meant that one, save there and `keystead rm` this one", quotedOr(near))
	}
	return nil
}

// checkCodeKey refuses a key that gives no one-time codes. A site shows its key once, so a slip must show while that page is open.
func checkCodeKey(what, key string) error {
	if _, err := totp.Parse(key); err != nil && key != "" {
		return exit.WithHint(fmt.Errorf("%s: the totp key would give no codes: %w", what, err),
			"nothing was saved; give the site's otpauth:// link or Base32 secret, or keep this text in a field of another name")
	}
	return nil
}

// warnOfNearFields names what a new field may be a slip for: one that the record had, or one that other commands look for.
func (a *app) warnOfNearFields(change keystead.Change, before keystead.Record) {
	others := slices.DeleteFunc(slices.Concat(prose.UsualFields, prose.FieldNames(before.Fields)), func(name string) bool {
		_, set := change.Set[name]
		return set || slices.Contains(change.Unset, name)
	})
	for _, name := range prose.FieldNames(change.Set) {
		if _, had := before.FieldName(name); had {
			continue
		}
		if near := slices.Compact(names.Twins(name, slices.Values(others))); len(near) > 0 {
			console.Warn("%q is a new field, and is not %s; if you meant that one, save there and remove this one with `keystead rm PATH --field NAME`", name, quotedOr(near))
		}
	}
}

func quotedOr(paths []string) string {
	quoted := make([]string, len(paths))
	for i, path := range paths {
		quoted[i] = strconv.Quote(path)
	}
	return strings.Join(quoted, " or ")
}
