package known_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/suite"
)

// A script in lab/sim/known asks for the right behaviour, and fails today at its last line. Its header names
// the bug's file in the journal, how many seeds to try, and a pattern for the failure. There are several
// times the seeds that it needs, since any change to the product may shift what a seed does.
var knownHeader = regexp.MustCompile(`(?m)^# bug: (.+)\n# seeds: (\d+)\n# fails: (.+)\n`)

// triggers matches the lines without which such a script must pass.
var triggers = regexp.MustCompile(`(?m)^.+ # trigger$`)

func TestKnownBugs(t *testing.T) {
	testrun.Long(t)
	suite.Each(t, "known", nil, func(t *testing.T, s suite.Script) {
		header := knownHeader.FindStringSubmatch(s.Text)
		if header == nil {
			t.Fatal(`the script lacks its lines "bug", "seeds" and "fails"`)
		}
		seeds := env.Must(strconv.ParseUint(header[2], 10, 64))
		knownbug.Shows(t, header[1], firstShowing(t, s.Text, seeds, regexp.MustCompile(header[3])))
	})
}

// firstShowing returns the failure of the first seed that shows the bug, and passes without the trigger.
// A seed that fails in another way shows nothing, and fails the test if no seed does.
func firstShowing(t *testing.T, script string, seeds uint64, bug *regexp.Regexp) error {
	var other error
	for seed := uint64(1); seed <= seeds; seed++ {
		failure := sim.Run(t.Context(), script, seed, nil).Failure
		if failure == nil {
			continue
		}
		if failure.Line != strings.Count(script, "\n") || !bug.MatchString(failure.Check+": "+failure.Detail) {
			other = fmt.Errorf("seed %d fails, but not by this bug: %w", seed, failure)
			continue
		}
		if triggers.MatchString(script) {
			if without := sim.Run(t.Context(), triggers.ReplaceAllString(script, ""), seed, nil).Failure; without != nil {
				other = fmt.Errorf("seed %d fails without the trigger too: %w", seed, without)
				continue
			}
		}
		return fmt.Errorf("seed %d: %w", seed, failure)
	}
	if other != nil {
		t.Fatal(other)
	}
	return nil
}
