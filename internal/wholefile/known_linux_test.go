package wholefile

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestAKillLeavesNothingOfAFileThatReplacesAnother(t *testing.T) {
	dir := t.TempDir()
	write := func() (left error) {
		look := func(temporary, name string) error {
			if text, _ := os.ReadFile(temporary); string(text) == "password" {
				left = fmt.Errorf("a kill now would leave the password in %s", filepath.Base(temporary))
			}
			return Rename(temporary, name)
		}
		fill := func(f *os.File) error { _, err := f.WriteString("password"); return err }
		if err := Write(filepath.Join(dir, "export"), look, fill); err != nil {
			t.Fatal(err)
		}
		return left
	}
	if err := write(); err != nil {
		t.Fatalf("with nothing to replace, %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", write())
}
