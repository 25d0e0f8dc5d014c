package records

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestARestoreThatCrossesThePurgeOfAHistoryRecallsNothingUnseen(t *testing.T) {
	run := func(restores bool) error {
		a, b := pair(t)
		a.set("site", "password", "second")
		meet(a, b)
		a.save(a.PurgeHistory(a.now, a.random, must(a.Get("site")).Version))
		if restores {
			b.remove("site")
			b.restore("site")
		}
		meet(a, b)
		if slices.Contains(a.passwordsInHistory(), "first") && len(a.Conflicts())+len(a.Held()) == 0 {
			return errors.New("the purged password is in the history, with no conflict or held value")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-a-crossed-restore-recalls-a-purged-history", run(true))
}
