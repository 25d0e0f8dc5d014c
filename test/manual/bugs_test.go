package manual

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	knownIssues = "docs/known-issues.md"
	bugIndex    = "journal/bugs/README.md"
)

var stateLine = regexp.MustCompile(`(?m)^State: (open|limit|fixed)\b`)

// eachBug calls f with each entry of the journal of bugs, and its state.
func eachBug(t *testing.T, f func(name, state string)) {
	t.Helper()
	for _, name := range files(t, `^journal/bugs/.*\.md$`) {
		if name == bugIndex {
			continue
		}
		if state := stateLine.FindStringSubmatch(read(t, name)); state != nil {
			f(name, state[1])
		} else {
			t.Errorf(`%s has no line "State: open", "State: limit" or "State: fixed"`, name)
		}
	}
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	listed := targets(t, knownIssues)
	eachBug(t, func(name, state string) {
		if is := slices.Contains(listed, name); state == "open" && !is {
			t.Errorf("%s is open, and %s does not link to it", name, knownIssues)
		} else if state != "open" && is {
			t.Errorf("%s links to %s, whose state is %s", knownIssues, name, state)
		}
	})
}

func TestTheKnownIssuesNameEveryScriptOfAnOpenBug(t *testing.T) {
	text := read(t, knownIssues)
	for _, script := range files(t, `^lab/sim/known/.*\.txt$`) {
		if !strings.Contains(text, "`"+path.Base(script)+"`") {
			t.Errorf("%s does not name %s", knownIssues, script)
		}
	}
}

func TestTheJournalListsEachBugUnderItsState(t *testing.T) {
	stateOf := map[string]string{"Open": "open", "Limits": "limit", "Fixed": "fixed"}
	listedAs := map[string][]string{}
	for _, section := range strings.Split(read(t, bugIndex), "\n## ")[1:] {
		title, list, _ := strings.Cut(section, "\n")
		for _, name := range targetsIn(bugIndex, list) {
			listedAs[name] = append(listedAs[name], stateOf[title])
		}
	}
	eachBug(t, func(name, state string) {
		if !slices.Equal(listedAs[name], []string{state}) {
			t.Errorf("%s has the state %s, and %s lists it as %v", name, state, bugIndex, listedAs[name])
		}
	})
}
