package gitlogin

import (
	"context"
	"os/exec"
	"slices"
	"strings"
)

// HelperFollows reports whether git asks another helper after this one, and so may get a login with no prompt.
func HelperFollows(ctx context.Context) bool {
	list, _ := exec.CommandContext(ctx, "git", "config", "--null", "--get-all", "credential.helper").Output() // It fails if there is none.
	helpers := strings.Split(strings.TrimSuffix(string(list), "\x00"), "\x00")
	slices.Reverse(helpers)
	return slices.IndexFunc(helpers, func(h string) bool { return slices.Contains(strings.Fields(h), "git-credential") }) > 0
}
