package gitlogin

import (
	"context"
	"fmt"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// ownHelper matches this program's line in git's settings. GitHub's and GitLab's programs also have a git-credential.
var ownHelper = regexp.MustCompile(`(?i)\bkeystead[^\s/\\]*\s(.*\s)?git-credential\b`)

// HelperFollows reports whether git may ask another helper after this one, and so get a login with no prompt.
// Under a wrapper's name this program cannot find its own place, so then any second helper counts.
func HelperFollows(ctx context.Context, c Credential) bool {
	address, err := url.Parse(c.Site.String())
	if err != nil {
		return true
	}
	if address.Path = c.Path; c.Username != "" {
		address.User = url.User(c.Username)
	}
	helpers := helpersFor(ctx, address.String())
	return slices.ContainsFunc(helpers, func(h string) bool {
		last := helpers[len(helpers)-1]
		return h != last && (ownHelper.MatchString(h) || !ownHelper.MatchString(last))
	})
}

// helpersFor returns the helpers that git asks about an address, in its order.
func helpersFor(ctx context.Context, address string) (helpers []string) {
	// Git fails if there is none.
	list, _ := exec.CommandContext(ctx, "git", "config", "--null", "--get-regexp", `^credential\.(.*\.)?helper$`).Output()
	for entry := range strings.FieldsFuncSeq(string(list), func(r rune) bool { return r == 0 }) {
		key, helper, _ := strings.Cut(entry, "\n")
		switch scope := strings.Trim(key[len("credential"):len(key)-len("helper")], "."); {
		case scope != "" && !fits(ctx, scope, address):
		case helper == "":
			helpers = nil
		default:
			helpers = append(helpers, helper)
		}
	}
	return helpers
}

// fits reports whether the settings under a scope hold for an address. Git's own query names only the scope
// that fits best, so it is given this one alone. That query knows no scope without a scheme, though helpers do.
func fits(ctx context.Context, scope, address string) bool {
	if !strings.Contains(scope, "://") {
		scheme, _, _ := strings.Cut(address, "://")
		scope = scheme + "://" + scope
	}
	query := exec.CommandContext(ctx, "git", "config", "--file", "-", "--get-urlmatch", "scope.fits", address)
	query.Stdin = strings.NewReader(fmt.Sprintf("[scope %q]\nfits\n", scope))
	return query.Run() == nil
}
