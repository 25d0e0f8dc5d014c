package release

import (
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestTheNumberIsTheChangelogsFirstHeading(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if got := string(regexp.MustCompile(`(?m)^## [^\r\n]*`).Find(changelog)); got != "## "+Number {
		t.Errorf("the changelog begins with %q, but the programs say %s", got, Number)
	}
}

func TestTheCommitIsFoundWhereGoLeavesIt(t *testing.T) {
	const hash = "0123456789abcdef0123456789abcdef01234567"
	checkout := func(modified string) []debug.BuildSetting {
		return []debug.BuildSetting{{Key: "vcs.revision", Value: hash}, {Key: "vcs.modified", Value: modified}}
	}
	for _, c := range []struct {
		name, version string
		settings      []debug.BuildSetting
		want          string
	}{
		{"a clone", "v0.6.0", checkout("false"), "01234567"},
		{"a clone with changes", "v0.6.0+dirty", checkout("true"), "01234567-dirty"},
		{"a git URL", "v0.0.0-20270108214500-0123456789ab", nil, "01234567"},
		{"a git URL, after a tag", "v0.6.1-0.20270108214500-0123456789ab", nil, "01234567"},
		{"a git URL, at a tag", "v0.6.0", nil, ""},
		{"an archive", "(devel)", nil, ""},
	} {
		if got := commitOf(&debug.BuildInfo{Main: debug.Module{Version: c.version}, Settings: c.settings}); got != c.want {
			t.Errorf("built from %s, the commit is %q, not %q", c.name, got, c.want)
		}
	}
}

func TestTheCommandNamesItsProgram(t *testing.T) {
	var out strings.Builder
	root := &cobra.Command{Use: "keystead-server"}
	root.AddCommand(Command())
	root.SetArgs([]string{"version"})
	root.SetOut(&out)
	if err := root.Execute(); err != nil || !strings.HasPrefix(out.String(), "keystead-server "+Number+" (") {
		t.Errorf("printed %q, %v", out.String(), err)
	}
}
