package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/daemon"
	"keystead.example/keystead/internal/totp"
)

// saveTyped saves a change whose path and values a person has typed. It says whether that made a record,
// since after a slip in the path the record that was meant goes on giving the old password.
func (a *app) saveTyped(change keystead.Change) error {
	what := fmt.Sprintf("save %q", change.Path)
	if key := change.Set["totp"]; key != "" { // A site shows its key once, so a slip must show while that page is open.
		if _, err := totp.Parse(key); err != nil {
			return withHint(fmt.Errorf("%s: the totp key would give no codes: %w", what, err),
				"nothing was saved; give the site's otpauth:// link or Base32 secret, or keep this text in a field of another name")
		}
	}
	_, err := call(a, daemon.Get, change.Path)
	created := errors.Is(err, keystead.ErrNotFound)
	if err != nil && !created {
		return fmt.Errorf("%s: %w", what, err)
	}
	if !created {
		return save(a, daemon.Put, []keystead.Change{change}, what, fmt.Sprintf("changed %q", change.Path))
	}
	if err := save(a, daemon.Put, []keystead.Change{change}, what, fmt.Sprintf("created %q", change.Path)); err != nil {
		return err
	}
	if near, _ := call(a, daemon.NearPaths, change.Path); len(near) > 0 { // The record is saved even if this fails.
		a.warn("that is a new record, and %s is as it was; if you meant that one, save there and `keystead rm` this one", quotedOr(near))
	}
	return nil
}

func quotedOr(paths []string) string {
	quoted := make([]string, len(paths))
	for i, path := range paths {
		quoted[i] = strconv.Quote(path)
	}
	return strings.Join(quoted, " or ")
}
