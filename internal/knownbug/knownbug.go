// Package knownbug marks a test as expected to fail. Such a test runs, passes while
// its bug shows, and fails once the bug is gone, so that docs/known-issues.md stays true.
package knownbug

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// Shows takes the name of a file in journal/bugs, without ".md", and what the test's
// check of the right behaviour has found wrong. A failure of the test's set-up must be
// reported in the usual way, so that it cannot pass for the bug.
func Shows(t testing.TB, bug string, wrong error) {
	t.Helper()
	entry, err := os.ReadFile(filepath.Join(testrun.Root, "journal", "bugs", bug+".md"))
	switch {
	case err != nil:
		t.Errorf("known bug %s has no entry in the journal: %v", bug, err)
	case !strings.Contains(string(entry), "\nState: open"):
		t.Errorf("the journal does not list %s as open", bug)
	case wrong == nil:
		t.Errorf("known bug %s no longer shows: make this a plain test, and update the journal and docs/known-issues.md", bug)
	default:
		t.Logf("known bug %s: %v", bug, wrong)
	}
}
