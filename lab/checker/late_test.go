package checker

import (
	"reflect"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

func TestAFileThatHasNotComeIsLateOrLost(t *testing.T) {
	awaits := func(d *toy) { d.final.Values[0].State, d.final.MissingChunks = record.Awaited, 1 }
	for name, c := range map[string]struct {
		hadIt  bool
		change func(*story)
		lost   int
	}{
		"a survivor has it":                  {false, func(*story) {}, 0},
		"the record does not list it":        {false, func(s *story) { s.b.final.Values = nil }, 1},
		"the store does not ask for it":      {false, func(s *story) { s.b.final.MissingChunks = 0 }, 1},
		"the store once had it":              {true, func(*story) {}, 1},
		"a store like this one once had it":  {false, func(s *story) { awaits(s.c) }, 1},
		"no survivor's store gives it back":  {false, func(s *story) { awaits(s.a); awaits(s.c) }, 3},
		"the survivors give back other data": {false, func(s *story) { s.a.final.Values[0].Value, s.c.final.Values[0].Value = item, item }, 2},
	} {
		s := newStory()
		// It is attached so late that only the final stores can show it missing.
		s.now = 120 * sec
		s.a.attach()
		if commit := s.b.hear(s.a); !c.hadIt {
			commit.Chunks = nil
		}
		s.c.hear(s.a)
		s.end()
		awaits(s.b)
		c.change(s)
		if got := s.check(t); got.Violations[NoLoss] != c.lost || got.Violations[Converged] == 0 {
			t.Errorf("%s: want %d of no_loss, and some of converged: %+v", name, c.lost, got.Explained)
		}
	}
}

func TestTheVerdictNamesAVaultThatWasCutOff(t *testing.T) {
	for seconds, want := range map[int][]CutOff{20: {}, 50: {{Vault: 0, LongestS: 50}}} {
		s := newStory()
		for _, server := range servers {
			s.lab(server, &record.Lie{Behaviour: "withhold", Until: s.now + sec*time.Duration(seconds)})
		}
		if got := s.check(t); !got.Passed() || !reflect.DeepEqual(got.CutOff, want) {
			t.Errorf("after %d s: cut off %+v, violations %+v", seconds, got.CutOff, got.Explained)
		}
	}
}
