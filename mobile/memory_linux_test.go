package mobile

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// buildAsTheManualSays builds an app with the linker's flags that the manual gives for gomobile.
func buildAsTheManualSays(t *testing.T, source string) (program string) {
	manual, err := os.ReadFile(filepath.Join(testrun.Root, "docs/develop/apps.md"))
	flags := regexp.MustCompile(`gomobile bind .*-ldflags '(.*?)'`).FindSubmatch(manual)
	if flags == nil {
		t.Fatalf("the manual gives no flags (%v)", err)
	}
	program = filepath.Join(t.TempDir(), "app")
	if out, err := exec.Command("go", "build", "-ldflags", string(flags[1]), "-o", program, source).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

func TestAnAppKeepsNoPasswordInMemoryAfterwards(t *testing.T) {
	testrun.Long(t)
	program, password := buildAsTheManualSays(t, "./testdata/forget"), strings.Repeat("secret", 100)
	for _, end := range []string{"Lock", "Close", "Reader.Close"} {
		t.Run(end, func(t *testing.T) {
			app := exec.CommandContext(t.Context(), program, t.TempDir(), end)
			app.Stderr = t.Output()
			in, _ := app.StdinPipe()
			out, _ := app.StdoutPipe()
			if err := app.Start(); err != nil {
				t.Fatal(err)
			}
			for _, unlocked := range []bool{true, false} {
				if _, err := fmt.Fscanln(out, new(string)); err != nil {
					t.Fatal(err)
				}
				if found := testrun.InMemory(t, app.Process.Pid, password); found != unlocked {
					t.Errorf("unlocked: %v; the password is in memory: %v", unlocked, found)
				}
				fmt.Fprintln(in)
			}
			if err := app.Wait(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
