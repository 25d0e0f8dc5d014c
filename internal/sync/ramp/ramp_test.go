package ramp

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	start = time.Hour
	sec   = time.Second
	// With quick answers, a relay that opens at once has these times to bring any peer, and all.
	firstAlone, firstForAll = earliestJudged + shortestHop, earliestJudged + 2*shortestHop
)

// open asks a ramp about some paths: r or m for one that waits, R or M for one that is done, and R* or M* for one that is working.
func open(r *Ramp, text string, f Facts) string {
	var paths []Path
	words := strings.Fields(text)
	for _, w := range words {
		paths = append(paths, Path{Relay: strings.ContainsAny(w, "rR"), Waits: w == strings.ToLower(w), Working: len(w) > 1})
	}
	f.Now += start
	r.Open(paths, f)
	for i, w := range words {
		if w == strings.ToLower(w) && !paths[i].Waits {
			words[i] = strings.ToUpper(w) + "*"
		}
	}
	return strings.Join(words, " ")
}

func TestWhoseTurnItIs(t *testing.T) {
	alone := Facts{Mustering: true, Missing: true, Unheard: true}
	lonely := Facts{Mustering: true, Missing: true, Unheard: true, Relayed: true}
	meeting := Facts{Mustering: true, Missing: true, Unheard: true, Relayed: true, Met: true}
	settled := Facts{Relayed: true, Met: true}
	crowd := func(f Facts, now time.Duration) Facts {
		f.Slow, f.Crowded, f.Now = true, true, now
		return f
	}
	for _, test := range []struct {
		name, paths string
		facts       Facts
		want        string
	}{
		{"the best goes first", "r m r m", alone, "R* m r m"},
		{"also in a crowd", "r m r m", crowd(alone, 0), "R* m r m"},
		{"the next waits for it", "R* m r m", alone, "R* m r m"},
		{"but not for long", "R* m r m", Facts{Now: step}, "R* M* r m"},
		{"and less while answers are prompt", "R* m r m", Facts{Now: quickStep}, "R* M* r m"},
		{"than while they are slow", "R* m r m", Facts{Now: step - 1, Slow: true}, "R* m r m"},
		{"and for a transfer", "R m r m", Facts{Fetching: true}, "R m r m"},
		{"with no crowd a muster holds up no mailbox", "R m r m", meeting, "R M* r m"},
		{"a relay brings nobody", "R m r m", lonely, "R m R* m"},
		{"in a crowd its peers may be late", "R m r m", crowd(lonely, firstAlone-1), "R m r m"},
		{"but it may be a liar", "R m r m", crowd(lonely, firstAlone), "R m R* m"},
		{"so may the second", "R m R m", crowd(lonely, firstForAll), "R M* R m"},
		{"it has brought some", "R m r m", crowd(meeting, firstForAll-1), "R m r m"},
		{"and may hide the others", "R m r m", crowd(meeting, firstForAll), "R m R* m"},
		{"they have spoken, and may only be late to answer", "R m r m", crowd(Facts{Relayed: true, Met: true, Unheard: true}, firstForAll), "R m r m"},
		{"or may not have heard this device", "R m r m", crowd(Facts{Relayed: true, Met: true, Unheard: true}, firstForAll+shortestHop), "R m R* m"},
		{"all have met in a crowd", "R m r m", crowd(settled, shortestRest), "R m r m"},
		{"a peer has not come", "R m r m", crowd(Facts{Relayed: true, Met: true, Missing: true}, 0), "R M* r m"},
		{"they have met with no relay", "R m r m", crowd(Facts{Met: true}, 0), "R M* r m"},
	} {
		r := Begin(start, 128)
		open(&r, "R* m", Facts{Relayed: test.facts.Relayed})
		if got := open(&r, test.paths, test.facts); got != test.want {
			t.Errorf("%s: got %s, want %s", test.name, got, test.want)
		}
	}
}

func TestWhenARestEnds(t *testing.T) {
	for _, test := range []struct {
		name  string
		turn  uint8
		facts Facts
		want  time.Duration
	}{
		{"the first vault", 0, Facts{Relayed: true, Met: true}, shortestRest},
		{"a later one", 192, Facts{Relayed: true, Met: true}, shortestRest + (longestRest-shortestRest)*3/4},
		{"a relay does not deliver", 192, Facts{Relayed: true, Met: true, Behind: true}, shortestRest},
		{"the owner waits", 192, Facts{Relayed: true, Met: true, Pressed: true}, sec},
		{"the relay fails", 192, Facts{Met: true}, sec},
	} {
		r := Begin(start, test.turn)
		open(&r, "R m R m", Facts{Slow: true, Relayed: true, Met: true})
		if test.facts.Now = test.want - 1; test.want > sec {
			if open(&r, "R m R m", test.facts) != "R m R m" || !slices.Contains(r.Deadlines(0), start+test.want) {
				t.Errorf("%s: it does not rest for %v", test.name, test.want)
			}
		}
		if test.facts.Now = test.want; open(&r, "R m R m", test.facts) != "R M* R M*" || !r.Over() {
			t.Errorf("%s: not all is open after %v", test.name, test.want)
		}
	}
}
