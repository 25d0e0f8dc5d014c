// Package knownbug marks a test as expected to fail. Such a test runs, passes while
// its bug shows, and fails once the bug is gone, so that the README's list stays true.
package knownbug

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// root is the module's folder. It is found before any test can change the working folder,
// and not from this file's path, which a build with -trimpath does not have.
var root = func() string {
	dir, _ := os.Getwd()
	for dir != filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			break
		}
		dir = filepath.Dir(dir)
	}
	return dir
}()

// Shows takes the name of a file in journal/bugs, without ".md", and what the test's
// check of the right behaviour has found wrong. A failure of the test's set-up must be
// reported in the usual way, so that it cannot pass for the bug.
func Shows(t testing.TB, bug string, wrong error) {
	t.Helper()
	entry, err := os.ReadFile(filepath.Join(root, "journal", "bugs", bug+".md"))
	switch {
	case err != nil:
		t.Errorf("known bug %s has no entry in the journal: %v", bug, err)
	case !strings.Contains(string(entry), "\nState: open"):
		t.Errorf("the journal does not list %s as open", bug)
	case wrong == nil:
		t.Errorf("known bug %s no longer shows: make this a plain test, and update the journal and the README", bug)
	default:
		t.Logf("known bug %s: %v", bug, wrong)
	}
}
