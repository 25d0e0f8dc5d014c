package wholefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFailedRenameLeavesNoFileAndReplacesNone(t *testing.T) {
	dir := t.TempDir()
	from, to := filepath.Join(dir, "temporary"), filepath.Join(dir, "today.backup")
	if RenameIfFree(from, to) == nil {
		t.Fatal("a file that is not there was renamed")
	}
	if _, err := os.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the name is taken: %v", err)
	}
	if err := errors.Join(os.WriteFile(from, []byte("new"), 0o600), os.WriteFile(to, []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	err := RenameIfFree(from, to)
	if kept, _ := os.ReadFile(to); !errors.Is(err, fs.ErrExist) || string(kept) != "old" {
		t.Errorf("got %v, and the file holds %q", err, kept)
	}
}
