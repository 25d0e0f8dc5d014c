package sim

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/lab/sim/env"
)

const simulatorPackage = "./testdata/alone"

// buildCache is a folder for the go command's cache. Each planted bug adds about 60 MB, which
// would fill a small disk if it went into the user's cache and stayed there.
type buildCache string

// warmCache returns a cache with what the simulator needs, and the tests of some packages.
func warmCache(t *testing.T, tested ...string) buildCache {
	c := buildCache(t.TempDir())
	for _, args := range [][]string{{"build", "-o", os.DevNull, simulatorPackage}, append([]string{"test", "-vet=off", "-run", "^$"}, tested...)} {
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

// goCommand builds without debugging information, and collects garbage less often, since compiling is most of a run.
func (c buildCache) goCommand(args ...string) *exec.Cmd {
	cmd := exec.Command("go", append([]string{args[0], "-gcflags=all=-dwarf=false"}, args[1:]...)...)
	cmd.Env = append(os.Environ(), "GOCACHE="+string(c), "GOGC=400")
	return cmd
}

// archives compiles some packages, and lists their archives as the linker wants them. A package comes after those that it imports.
func (c buildCache) archives(args ...string) (string, error) {
	const line = "{{if .Export}}packagefile {{.ImportPath}}={{.Export}}{{end}}"
	out, err := c.goCommand(append([]string{"list", "-export", "-f", line}, args...)...).Output()
	return string(out), err
}

// buildSimulator first tries to compile only the bug's own package, where the go command would compile all that import it too.
// The linker refuses that if anything has changed that an importer can see, such as a type or a function that is inlined.
func (m *mutant) buildSimulator() {
	dir := m.t.TempDir()
	m.simulator = filepath.Join(dir, "sim")
	if changed, err := m.cache.archives("-overlay", m.overlay, "../../internal/"+filepath.Dir(m.file)); err == nil {
		list, main := filepath.Join(dir, "importcfg"), m.unchanged[strings.LastIndexByte(m.unchanged, '=')+1:]
		env.Must(0, os.WriteFile(list, []byte(m.unchanged+changed), 0o600)) // The later line counts.
		if exec.Command("go", "tool", "link", "-s", "-w", "-importcfg", list, "-o", m.simulator, strings.TrimSpace(main)).Run() == nil {
			return
		}
	}
	if out, err := m.cache.goCommand("build", "-ldflags=-s -w", "-overlay", m.overlay, "-o", m.simulator, simulatorPackage).CombinedOutput(); err != nil {
		m.t.Fatalf("%v\n%s", err, out)
	}
}
