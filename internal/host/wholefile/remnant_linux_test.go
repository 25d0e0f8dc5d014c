package wholefile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKillLeavesNothingOfAnUnfinishedFile(t *testing.T) {
	dir := t.TempDir()
	err := Write(filepath.Join(dir, "export"), Rename, func(f *os.File) error {
		if files, _ := os.ReadDir(dir); len(files) > 0 {
			t.Errorf("a kill now would leave %v", files)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRemnantsGoAndFilesInUseStay(t *testing.T) {
	dir := t.TempDir()
	left, owners := filepath.Join(dir, ".keystead-"+strings.Repeat("A", 26)), filepath.Join(dir, ".keystead-notes")
	busy, err := createPrivate(filepath.Join(dir, ".keystead-"+strings.Repeat("B", 26)))
	if err != nil {
		t.Fatal(err)
	}
	defer busy.Close()
	for _, name := range []string{left, owners, busy.Name()} {
		if err := os.WriteFile(name, []byte("password"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := Write(filepath.Join(dir, "export"), Rename, func(*os.File) error { return nil }); err != nil {
		t.Fatal(err)
	}
	for name, stays := range map[string]bool{left: false, owners: true, busy.Name(): true} {
		if _, err := os.Stat(name); stays != (err == nil) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFileThatFailsToCloseReplacesNothing(t *testing.T) {
	dir := t.TempDir()
	name := filepath.Join(dir, "backup")
	write := func(text string) error {
		return Write(name, Rename, func(f *os.File) error { _, err := f.WriteString(text); return err })
	}
	if err := write("first"); err != nil {
		t.Fatal(err)
	}
	closeFD = func(fd int) error { return errors.Join(unix.Close(fd), unix.EIO) }
	defer func() { closeFD = unix.Close }()
	err := write("second")
	left, _ := os.ReadFile(name)
	if files, _ := os.ReadDir(dir); !errors.Is(err, unix.EIO) || string(left) != "first" || len(files) != 1 {
		t.Errorf("got %v, and the folder has %v with %q", err, files, left)
	}
}
