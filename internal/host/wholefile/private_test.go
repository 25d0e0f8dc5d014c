//go:build !windows

package wholefile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOthersHaveNoAccess(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	file := filepath.Join(dir, "file")
	if err := MakeDir(dir); err != nil {
		t.Fatal(err)
	}
	if err := Write(file, Rename, func(*os.File) error { return nil }); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{dir, file} {
		if info, err := os.Stat(name); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
}
