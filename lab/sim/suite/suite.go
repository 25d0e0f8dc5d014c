// Package suite runs the simulator's script files as tests. Together they take over twenty minutes of processor time, and
// Go allows a package ten by the clock. So the tests are in the packages below this one, of under five minutes each.
package suite

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim"
)

// raceSeeds is how many seeds a scenario gets if only some latencies spring its trap.
const raceSeeds = 20

// rareRaceSeeds is for a trap that about one seed in twenty springs.
const rareRaceSeeds = 150

// raceParts is the number of packages in races.
const raceParts = 4

// Script is one file.
type Script struct {
	// Name has no folder or extension. Path is from the module's root.
	Name, Path, Text string
}

// Read returns the scripts in a folder of lab/sim.
func Read(t *testing.T, folder string) (all []Script) {
	debug.SetGCPercent(800) // The heap is tiny, so the default collects without pause.
	root := os.DirFS(testrun.Root)
	paths, err := fs.Glob(root, "lab/sim/"+folder+"/*.txt")
	if _, statErr := fs.Stat(root, "lab/sim/"+folder); err != nil || statErr != nil {
		t.Fatal(cmp.Or(err, statErr))
	}
	for _, path := range paths {
		text, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, Script{strings.TrimSuffix(filepath.Base(path), ".txt"), path, string(text)})
	}
	return all
}

// Each runs a parallel subtest for each script of a folder that picks accepts, or for all if that is nil.
func Each(t *testing.T, folder string, picks func(Script) bool, test func(*testing.T, Script)) {
	picked := 0
	for _, s := range Read(t, folder) {
		if picks == nil || picks(s) {
			picked++
			t.Run(s.Name, func(t *testing.T) {
				t.Parallel()
				test(t, s)
			})
		}
	}
	if picked == 0 && picks != nil {
		t.Fatal("no script was picked")
	}
}

var long = regexp.MustCompile(`(?m)^repeat \d\d|wait \d+d`)

// Long reports whether a script has long waits or loops.
func (s Script) Long() bool { return long.MatchString(s.Text) }

// MustPass ends the test if the script fails with a seed.
func (s Script) MustPass(t *testing.T, seed uint64) {
	t.Helper()
	if r := sim.Run(t.Context(), s.Text, seed, nil); r.Failure != nil {
		t.Fatalf("%v\nreplay: keystead-lab sim --seed %d %s", r.Failure, seed, s.Path)
	}
}

func (s Script) seeds() uint64 {
	switch {
	case strings.Contains(s.Text, "\n# a race\n"):
		return raceSeeds
	case strings.Contains(s.Text, "\n# a rare race\n"):
		return rareRaceSeeds
	}
	return 1
}

// Races runs one part, counted from 1, of the seeds that races get after their first.
func Races(t *testing.T, part uint64) {
	testrun.Long(t)
	Each(t, "scenarios", func(s Script) bool { return s.seeds() > 1 }, func(t *testing.T, s Script) {
		for seed := 1 + part; seed <= s.seeds(); seed += raceParts {
			s.MustPass(t, seed)
		}
	})
}
