package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/scripts"
)

// A command that only scenarios use is tried only in the stories that somebody has thought of.
func TestEveryCommandIsDrawnBySomeGenerator(t *testing.T) {
	t.Parallel()
	lies := env.Must(parseLies([]string{"statements", "checkpoints"}))
	drawn := map[string]bool{}
	for seed := range uint64(300) {
		random := scripts.Random(seed)
		for _, script := range []string{
			random, scripts.Copies(seed), scripts.Left(seed), scripts.OnePath(seed), scripts.Phones(seed), scripts.Tangles(seed), scripts.Thieves(seed),
			scripts.Traitor(seed, lies), scripts.WithTurns(random, "turns any"), scripts.WithUpgradeMidway(random),
		} {
			for command := range strings.FieldsFuncSeq(script, func(r rune) bool { return r == '\n' || r == ';' }) {
				drawn[verbOf(strings.Fields(command))] = true
			}
		}
	}
	all := slices.Concat(slices.Collect(maps.Keys(worldCommands)), slices.Collect(maps.Keys(serverCommands)), slices.Collect(maps.Keys(deviceCommands)))
	if missing := slices.DeleteFunc(all, func(verb string) bool { return drawn[verb] }); len(missing) > 0 {
		t.Errorf("no generator in lab/sim/scripts draws %q", slices.Sorted(slices.Values(missing)))
	}
}

// verbOf returns the command behind any "try", "repeat" and "within".
func verbOf(words []string) string {
	switch {
	case len(words) == 0:
		return ""
	case words[0] == "try":
		return verbOf(words[1:])
	case words[0] == "repeat" || words[0] == "within":
		return verbOf(words[2:])
	}
	return words[0]
}
