package retold_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/scripts"
	"keystead.example/keystead/lab/sim/suite"
)

// A scenario with the old erasing brings about holes, or the like. Told again under agreement, it must bring about none
// that is given up. Its expectations are then only tried.
func TestStoriesOfOldErasingLoseNothingByAgreement(t *testing.T) {
	testrun.Long(t)
	picks := func(s suite.Script) bool { return strings.Contains(s.Text, " old-erasing") }
	suite.Each(t, "scenarios", picks, func(t *testing.T, s suite.Script) {
		var retold strings.Builder
		for line := range strings.Lines(strings.Replace(s.Text, " old-erasing", "", 1)) {
			if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(line, "#") && words[0] != "setup" && words[0] != "vault" {
				retold.WriteString("try ")
			}
			retold.WriteString(line)
		}
		if r := sim.Run(t.Context(), retold.String(), 1, nil); r.Failure != nil {
			t.Error(r.Failure)
		}
	})
}

// A restored device cannot tell that a checkpoint was agreed if one that was paired since has never spoken. An upgrade at
// this story's start makes it erase by agreement, with holes allowed, and then each of its expectations must hold.
func TestOldValuesOutliveAllWhoErasedByAgreement(t *testing.T) {
	t.Parallel()
	const start = "\nvault A B C\n"
	setup, story, _ := strings.Cut(string(env.Must(os.ReadFile("../../scenarios/old-values-outlive-all-who-agreed.txt"))), start)
	if story == "" {
		t.Fatal("the story has another start")
	}
	story = strings.Replace(story, "lan B 0\n", "pair A D\ndestroy D\nlan B 0\n", 1)
	if r := sim.Run(t.Context(), setup+start+"upgrade\n"+story, 1, nil); r.Failure != nil {
		t.Error(r.Failure)
	}
}

func TestScenariosWithDatagrams(t *testing.T) {
	testrun.Long(t)
	aboutServers := regexp.MustCompile(`(?m)^(lie|cut|down|reboot|rollback|clone) `)
	long := regexp.MustCompile(`wait (\d+d|\d\dh)|old-erasing|repeat \d\d+ .*(pair|renew)`)
	picks := func(s suite.Script) bool { return aboutServers.MatchString(s.Text) && !long.MatchString(s.Text) }
	suite.Each(t, "scenarios", picks, func(t *testing.T, s suite.Script) {
		if r := sim.Run(t.Context(), scripts.WithDatagrams(s.Text, false), 1, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --datagrams --seed 1 %s", r.Failure, s.Path)
		}
	})
}
