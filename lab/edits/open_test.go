package edits

import (
	_ "embed"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// Each line has a cause, the kind of fault, and a shrunk script.
//
//go:embed testdata/open.txt
var open string

func TestKnownBugs(t *testing.T) {
	for line := range strings.Lines(open) {
		parts := strings.Split(line, ": ")
		t.Run(parts[0]+"/"+parts[1], func(t *testing.T) {
			var wrong error
			if _, found := run(t, parse(t, parts[2]), mode{}); found != nil && found.kind != parts[1] {
				t.Fatal(found)
			} else if found != nil {
				wrong = found
			}
			knownbug.Shows(t, "rare-scripts-that-the-model-rejects", wrong)
		})
	}
}

// drawNear returns an open or a mended script with a few steps added or replaced. A change that ends a cause, and not just its
// sample, shows here in seconds.
func drawNear(t *testing.T, seed uint64) script {
	random, lines := rand.New(rand.NewPCG(seed, 0)), slices.Collect(strings.Lines(open+strings.ReplaceAll(mended, "move-anyway", "move-early")))
	line := lines[seed%uint64(len(lines))]
	s := parse(t, line[strings.LastIndex(line, ":")+1:])
	for range 2 + random.IntN(4) {
		at := 1 + random.IntN(len(s)-1)
		s = slices.Replace(s, at, at+random.IntN(3)/2, step{crossing[random.IntN(len(crossing))], random.IntN(3), random.IntN(12), 0})
	}
	return append(s, step{name: "meet"})
}
