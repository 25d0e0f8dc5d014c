package edits

import (
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

var (
	firstSeed  = flag.Uint64("first", 1, "the first seed")
	seeds      = flag.Uint64("seeds", 300, "how many seeds to run")
	every      = flag.Uint64("replicas", 40, "run each seed that this divides on whole replicas, which is far slower")
	dense      = flag.Bool("dense", false, "draw short scripts on one record, from the steps whose crossings fail most")
	near       = flag.Bool("near", false, "draw scripts that differ from an open or a mended one in a few steps")
	anyway     = flag.Bool("anyway", false, "let no move wait")
	scriptFile = flag.String("scripts", "", "a file with a script on each line, for TestScriptsInAFile")
	oneScript  = flag.String("script", "", "a script for TestScript")
)

func TestSeeds(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The heap is tiny, and collecting it was a third of the work.
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if !testrun.Includes(fmt.Sprint(seed)) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := mode{*every > 0 && seed%*every == 0}
			s := draw(seed)
			if *dense {
				s = drawDense(seed)
			}
			if *near {
				s = drawNear(t, seed)
			}
			if *anyway {
				s = s.insisting()
			}
			if _, found := run(t, s, m); found != nil {
				t.Error(explain(t, shrink(t, s, m, found.kind), m))
			}
		})
	}
}

func TestScript(t *testing.T) {
	if *oneScript == "" {
		t.Skip("no -script is given")
	}
	requirePasses(t, *oneScript)
}

func requirePasses(t *testing.T, text string) {
	for _, m := range []mode{{}, {replicas: true}} {
		if _, found := run(t, parse(t, text), m); found != nil {
			t.Errorf("%+v %s", m, explain(t, parse(t, text), m))
		}
	}
}

func TestScriptsInAFile(t *testing.T) {
	if *scriptFile == "" {
		t.Skip("no -scripts is given")
	}
	text, err := os.ReadFile(*scriptFile)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if _, found := run(t, parse(t, line), mode{}); found != nil {
			t.Errorf("%s: %s", found.kind, line)
		}
	}
}
