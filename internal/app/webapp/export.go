package webapp

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// ErrOtherFiles refuses a folder that may be in use for something else. Any script at the app's origin could read the vault.
var ErrOtherFiles = errors.New("the folder has other files, and is no earlier export")

// Export writes the files for another web server, each also as .br and .gz. The same Site always gives the same bytes.
func (s *Site) Export(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == PackedProgram }) {
		return ErrOtherFiles
	}
	if err := os.MkdirAll(dir, 0o755); err != nil { //nolint:gosec // A web server must read it.
		return err
	}
	// The device marks the folder as ours. Browsers begin an update once sw.js has changed, so that comes last.
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(name string) bool { return name == program || name == "sw.js" })
	for _, name := range slices.Concat([]string{program}, others, []string{"sw.js"}) {
		if err := s.files[name].export(filepath.Join(dir, name)); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
	}
	return nil
}

func (f file) export(name string) error {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err := zipper.Write(f.plain())
	err = errors.Join(err, zipper.Close())
	write := func(ending string, data []byte) {
		if err == nil {
			err = os.WriteFile(name+ending, data, 0o644) //nolint:gosec // A web server must read it.
		}
	}
	write(".br", f.packed)
	write(".gz", zipped.Bytes())
	write("", f.plain())
	return err
}
