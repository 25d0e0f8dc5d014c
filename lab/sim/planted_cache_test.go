package sim

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"keystead.example/keystead/lab/sim/env"
)

// buildCache is a folder for the go command's cache. Each planted bug adds about 60 MB, which
// would fill a small disk if it went into the user's cache and stayed there.
type buildCache string

// warmCache returns a cache with what the simulator needs, and the tests of some packages.
func warmCache(t *testing.T, tested ...string) buildCache {
	c := buildCache(t.TempDir())
	for _, args := range [][]string{{"build", "-o", os.DevNull, "./testdata/alone"}, append([]string{"test", "-vet=off", "-run", "^$"}, tested...)} {
		if out, err := c.goCommand(args...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	return c
}

// linkedCopy returns a cache that starts with the same files, and is deleted when the test ends.
func (c buildCache) linkedCopy(t *testing.T) buildCache {
	dir := t.TempDir()
	env.Must(0, fs.WalkDir(os.DirFS(string(c)), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(dir, name), 0o700)
		}
		return os.Link(filepath.Join(string(c), name), filepath.Join(dir, name))
	}))
	return buildCache(dir)
}

// goCommand builds without debugging information, since compiling is most of a run.
func (c buildCache) goCommand(args ...string) *exec.Cmd {
	cmd := exec.Command("go", append([]string{args[0], "-gcflags=all=-dwarf=false"}, args[1:]...)...)
	cmd.Env = append(os.Environ(), "GOCACHE="+string(c))
	return cmd
}
