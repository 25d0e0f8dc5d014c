package edits

import (
	"testing"

	"keystead.example/keystead/internal/knownbug"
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

func TestKnownBugs(t *testing.T) {
	for _, c := range []struct{ bug, kind, script string }{
		{"a-copied-value-outlives-a-purge-that-saw-its-original", "revived", "create 0; meet 0; set 1; remove 0; accept 0; purge 2; meet 0"},
		{"a-follower-brings-back-what-was-settled-before-the-move", "unpurged", "create 0; meet 0; purge-now 0; move-early 0"},
		{"a-follower-brings-back-what-was-settled-before-the-move", "revived", "import 0; meet 0; set 0; remove 2; accept 0; move-early 0; set 2; accept 2"},
		{"a-follower-leaves-behind-an-equal-value", "unheld", "import 0; meet 0; set 2; restore 0 1; move-early 1"},
		{"a-move-does-not-carry-reserves-as-they-are", "unspared", "create 0; rm 0; meet 0; purge 1; untrash 2; remove 1; move 0; accept 2"},
		{"a-move-does-not-carry-reserves-as-they-are", "revived", "import 0; meet 0; rm 1; untrash 1; purge-history 0; move 0; accept 1"},
		{"a-held-acceptance-does-not-stand-for-its-original", "revived", "create 0; meet 0; set 1; remove 0; accept-twice 1 1; remove 2; set 1; accept 2; meet 0"},
		{"an-accepted-purge-spares-accepted-values-that-it-saw", "unpurged", "create 0; meet 0; set 2; set 2; purge-history 2; remove 1; accept 1"},
		{"a-checkpoint-changes-whether-undo-deletes-again", "housekeeping", "create 0; meet 0; rm 2; set 0; meet 0; checkpoint 0; undo 0"},
		{"an-accepted-reserve-passes-for-a-new-edit", "revived", "create 0; rm 0; meet 0; empty 1; untrash 2; meet 0; accept 0; accept 1; set 0; meet 0"},
		{"a-move-forgets-what-a-held-delete-had-seen", "trash", "import-twice 0; rm 0; restore 2; sync 0 1; resolve 2; rm 1; resolve 0 1; move-early 2; accept 0"},
		{"undo-revives-a-copy-whose-original-was-replaced", "revived", "create 0; meet 0; set 1; remove 0; discard 0; meet 1; purge-history 1; unset 0; set 1; meet 1; undo 1"},
		{"a-move-forgets-what-a-held-delete-had-seen", "trash", "create-twice 0; set 2; sync 1; purge 0; rm 1; remove 0; move 1; accept 0"},
	} {
		t.Run(c.bug+"/"+c.kind, func(t *testing.T) {
			var wrong error
			m := mode{replicas: c.kind != "housekeeping", open: true} // That one has shown only on bare stores.
			if _, found := run(t, parse(t, c.script), m); found != nil && found.kind != c.kind {
				t.Fatal(found)
			} else if found != nil {
				wrong = found
			}
			knownbug.Shows(t, c.bug, wrong)
		})
	}
}
