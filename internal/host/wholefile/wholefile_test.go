package wholefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestAFailureLeavesTheOldFileAlone(t *testing.T) {
	dir, failure := t.TempDir(), errors.New("failure")
	name := filepath.Join(dir, "file")
	for _, step := range []struct {
		place         func(string, string) error
		text, left    string
		fails, expect error
	}{
		{os.Link, "first", "first", nil, nil},
		{os.Link, "second", "first", nil, fs.ErrExist},
		{os.Rename, "third", "first", failure, failure},
		{os.Rename, "fourth", "fourth", nil, nil},
	} {
		err := Write(name, step.place, func(f *os.File) error {
			_, err := f.WriteString(step.text)
			return errors.Join(err, step.fails)
		})
		text, _ := os.ReadFile(name)
		files, _ := os.ReadDir(dir)
		if !errors.Is(err, step.expect) || string(text) != step.left || len(files) != 1 {
			t.Fatalf("writing %q: %v, leaving %q in %v", step.text, err, text, files)
		}
	}
}
