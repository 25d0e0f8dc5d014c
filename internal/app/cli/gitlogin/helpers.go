package gitlogin

import (
	"context"
	"net/url"
	"os/exec"
	"slices"
	"strings"
)

// HelperFollows reports whether git asks another helper after this one, and so may get a login with no prompt.
func HelperFollows(ctx context.Context, c Credential) bool {
	address, err := url.Parse(c.Site.String())
	if err != nil {
		return true
	}
	if address.Path = c.Path; c.Username != "" {
		address.User = url.User(c.Username)
	}
	// Git names only the last helper of those that fit an address best, and not its place. So it counts as the last of all.
	helpers := append(configured(ctx, "--get-all", "credential.helper"), configured(ctx, "--get-urlmatch", "credential.helper", address.String())...)
	isOurs := func(h string) bool { return slices.Contains(strings.Fields(h), "git-credential") }
	followed := func(list []string) bool { return slices.ContainsFunc(list, isOurs) && !isOurs(list[len(list)-1]) }
	return followed(helpers) || followed(helpers[:len(helpers)-1])
}

// configured returns at least one value, which is empty if git has none.
func configured(ctx context.Context, query ...string) []string {
	list, _ := exec.CommandContext(ctx, "git", append([]string{"config", "--null"}, query...)...).Output() // It fails if there is none.
	return strings.Split(strings.TrimSuffix(string(list), "\x00"), "\x00")
}
