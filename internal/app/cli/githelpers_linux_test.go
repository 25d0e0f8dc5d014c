package cli_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestALaterHelperBringsNoPurgedTokenBack(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	const ours, gh, here = "!keystead git-credential", "!gh auth git-credential", "https://HOST"
	type helper struct{ scope, command string }
	sh := unlockedVault(t)
	for i, c := range []struct {
		helpers []helper
		follows bool
	}{
		{[]helper{{here, ours}, {here, "cache"}}, true},
		{[]helper{{here, ours}, {"", "cache"}}, true},
		{[]helper{{"", ours}, {"HOST", "cache"}}, true},
		{[]helper{{"", ours}, {"https://*.example", gh}}, true},
		{[]helper{{"", ours}, {"", gh}}, true},
		{[]helper{{"", "!my-wrapper"}, {"", gh}}, true},
		{[]helper{{"", ours}, {"", "!keystead --dir work git-credential"}}, true},
		{[]helper{{"", ours}, {"https://elsewhere.example", gh}}, false},
		{[]helper{{"", gh}, {"", "!'/opt/my tools/keystead' git-credential"}}, false},
		{[]helper{{"", ours}, {"", gh}, {here, ""}, {here, ours}}, false},
		{[]helper{{"", ours}, {here, ours}}, false},
	} {
		host, config := fmt.Sprintf("host%d.example", i), ""
		for _, h := range c.helpers {
			config += fmt.Sprintf("[credential %q]\nhelper = %q\n", strings.Replace(h.scope, "HOST", host, 1), h.command)
		}
		paths := output(t, sh(`set -e
			export GIT_CONFIG_NOSYSTEM=1
			cat >~/.gitconfig <<'END'`+"\n"+strings.ReplaceAll(config, ` ""]`, "]")+`END
			helper() { printf 'protocol=https\nhost=`+host+`\n%s\n' "$2" | keystead git-credential $1; }
			helper store password=token
			keystead purge git/`+host+` --yes
			helper get
			helper store password=token
			keystead ls`))
		if saved := strings.Contains(paths, "git/"+host); saved == c.follows {
			t.Errorf("with the helpers %v, the purged token is saved again: %t", c.helpers, saved)
		}
	}
}
