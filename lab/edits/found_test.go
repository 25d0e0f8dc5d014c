package edits

import (
	_ "embed"
	"strings"
	"testing"
)

func TestExportHasBothOfTwoAcceptedValues(t *testing.T) {
	requirePasses(t, "create 0; meet 0; set 1; set 1; remove 0; set 0; accept 0")
}

func TestExportHasTheHistoryOfARestoreThatCrossedAPurge(t *testing.T) {
	requirePasses(t, "import 0; rm 0; meet 0; empty 0; untrash 2; meet 0; rehearse 0")
}

func TestAcceptingAPurgeOfTheHistoryErasesNoPresentValue(t *testing.T) {
	const held = "create 0; meet 0; unset 2; purge-history 2; remove 0 1; "
	requirePasses(t, held+"accept 0 8") // the purge alone
	requirePasses(t, held+"accept 0")
}

func TestAPurgeAcceptedAfterAMoveSparesAnUnseenOldValue(t *testing.T) {
	requirePasses(t, "create 0; create-twice 2; purge-now 0; purge 2; resolve-twice 0; set 2; purge 0; set 2; remove 1 1; move-anyway 0; accept 0")
}

// Each of these fails on release 0.6.0.
func TestWhatAnEditHasSeen(t *testing.T) {
	for name, text := range map[string]string{
		"a purge spares an unseen old value":       "create 0; meet 0; set 0; set 0; archive 1; purge 1; meet 0",
		"a purge of the history spares one":        "import 0; meet 0; set 2; set 2; archive 0; purge-history 0; meet 0",
		"a purge spares a replaced held value":     "import 0; meet 0; purge 0; set 1; sync 0; set 0; remove 2 1",
		"a purge of the history revives no value":  "import 0; meet 0; set 2; purge-history 0; meet 0",
		"a purge of the history revives no record": "import 0; meet 0; purge 2; purge-history 1; meet 0",
		"a purge of the history beats no delete":   "import 0; meet 0; rm 0; purge-history 2; meet 0",
		"undo leaves an equal value":               "create 0; set 0 10; set 0 10; undo 0 1",
		"two acceptances are one":                  "create 1; move-anyway 0; accept 2; accept 0; set 2; meet 0",
		"an export has a replaced held value":      "create 0; meet 0; set 2; sync 1; set 1; remove 0 1",
	} {
		t.Run(name, func(t *testing.T) { requirePasses(t, text) })
	}
}

// Each is named after its file in journal/bugs.
func TestCarriedWrites(t *testing.T) {
	for _, c := range []struct{ bug, script string }{
		{"a-checkpoint-changes-whether-undo-deletes-again", "create 0; meet 0; rm 2; set 0; meet 0; checkpoint 0; undo 0"},
		{"a-copied-value-outlives-a-purge-that-saw-its-original", "create 0; meet 0; set 1; remove 0; accept 0; purge 2; meet 0"},
		{"a-follower-brings-back-what-was-settled-before-the-move", "create 0; meet 0; purge-now 0; move-anyway 0"},
		{"a-follower-brings-back-what-was-settled-before-the-move", "import 0; meet 0; set 0; remove 2; accept 0; move-anyway 0; set 2; accept 2"},
		{"a-follower-leaves-behind-an-equal-value", "import 0; meet 0; set 2; restore 0 1; move-anyway 1"},
		{"a-held-acceptance-does-not-stand-for-its-original", "create 0; meet 0; set 1; remove 0; accept-twice 1 1; remove 2; set 1; accept 2; meet 0"},
		{"a-move-does-not-carry-reserves-as-they-are", "create 0; rm 0; meet 0; purge 1; untrash 2; remove 1; move 0; accept 2"},
		{"a-move-does-not-carry-reserves-as-they-are", "import 0; meet 0; rm 1; untrash 1; purge-history 0; move 0; accept 1"},
		{"a-move-forgets-what-a-held-delete-had-seen", "create-twice 0; set 2; sync 1; purge 0; rm 1; remove 0; move 1; accept 0"},
		{"a-move-forgets-what-a-held-delete-had-seen", "import-twice 0; rm 0; restore 2; sync 0 1; resolve 2; rm 1; resolve 0 1; move-anyway 2; accept 0"},
		{"an-accepted-purge-spares-accepted-values-that-it-saw", "create 0; meet 0; set 2; set 2; purge-history 2; remove 1; accept 1"},
		{"an-accepted-reserve-passes-for-a-new-edit", "create 0; rm 0; meet 0; empty 1; untrash 2; meet 0; accept 0; accept 1; set 0; meet 0"},
		{"purging-a-history-confirms-a-removal-that-is-held-later", "create 0; meet 0; unset 1; sync 0; purge-history 0; remove 2 1"},
		{"rare-scripts-that-the-model-rejects", "create 0; meet 0; purge-history 0; remove 2; purge-now 2; move-anyway 0; set 2; accept 2"},
		{"rare-scripts-that-the-model-rejects", "create 0; meet 0; set 1; purge-now 2; remove 1 1; mv 0; sync 0; checkpoint 1; unset 1; archive 1; undo 1 11"},
		{"rare-scripts-that-the-model-rejects", "create 0; set 0 3; meet 1; set 1 3; remove 2 1; discard 2; set 2; accept-twice 0 1; purge-now 1; sync 1 1; purge-now 0; remove 2 1"},
		{"rare-scripts-that-the-model-rejects", "create-twice 0; resolve-twice 1 1; set 2; sync 0 1; sync 0; undo 1; undo 1 11"},
		{"rare-scripts-that-the-model-rejects", "import-twice 0; archive 0; purge 2; remove 0 1; set 1; purge 0; move-anyway 1; accept 0"},
		{"rare-scripts-that-the-model-rejects", "set 2; set 2; sync 2; purge-history 0; move-anyway 1"},
		{"rare-scripts-that-the-model-rejects", "create 0; meet 0; restore 2; sync 1; set 1; purge-history 1; purge 1; move-anyway 2; accept 0"},
		{"rare-scripts-that-the-model-rejects", "create 0; meet 0; set 0; set 2; restore 0 1; restore 2; purge-history 0; sync 0 1; undo 2 1"},
		{"undo-revives-a-copy-whose-original-was-replaced", "create 0; meet 0; set 1; remove 0; discard 0; meet 1; purge-history 1; unset 0; set 1; meet 1; undo 1"},
	} {
		t.Run(c.bug, func(t *testing.T) { requirePasses(t, c.script) })
	}
}

// Long runs failed at each of these; see journal/bugs/rare-scripts-that-the-model-rejects.md.
func TestRareCrossings(t *testing.T) {
	for _, seed := range []uint64{
		5101, 14619, 23388, 24176, 36178, 51846, 90165, 90364, 91581, 114521, 122440, 208050, 209427, 216506,
		217155, 222223, 228458, 233603, 237683, 237727, 247789, 301797, 303042, 303595,
	} {
		if _, found := run(t, draw(seed).insisting(), mode{}); found != nil {
			t.Errorf("seed %d: %v", seed, found)
		}
	}
}

// Each line has what must hold, and a shrunk script from a long run.
func TestMendedScripts(t *testing.T) {
	for line := range strings.Lines(mended) {
		name, text, _ := strings.Cut(line, ": ")
		if _, found := run(t, parse(t, text), mode{}); found != nil {
			t.Errorf("%s: %v", name, found)
		}
	}
}

//go:embed testdata/mended.txt
var mended string
