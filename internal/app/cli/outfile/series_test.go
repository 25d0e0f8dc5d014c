package outfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFailedSeriesLeavesTheEarlierOneWhole(t *testing.T) {
	dir := t.TempDir()
	first := File{Name: filepath.Join(dir, "vault.kdbx"), Force: true}
	series, err := first.Series(2, true)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		text, want string
		failure    error
	}{{"old", "old", nil}, {"new", "old", syscall.ENOSPC}, {"new", "new", nil}} {
		err := series.Write("", func(w io.Writer, part int) error {
			if part == 1 && step.failure != nil {
				return step.failure
			}
			_, err := io.WriteString(w, step.text)
			return err
		})
		if files, _ := os.ReadDir(dir); !errors.Is(err, step.failure) || len(files) != 2 {
			t.Fatalf("%+v: %v, leaving %v", step, err, files)
		}
		for _, part := range series.Parts {
			if text, _ := os.ReadFile(part.Name); string(text) != step.want {
				t.Errorf("%+v: %s holds %q", step, part.Name, text)
			}
		}
	}
}
