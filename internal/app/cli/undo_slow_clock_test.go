package cli_test

import (
	"strings"
	"testing"
	"time"
)

// Such an edit has the bytes of one that was made two days ago.
func TestUndoSinceNamesAnEditMadeUnderAClockThatNeverSteppedBack(t *testing.T) {
	t.Parallel()
	h := newHouseholdAt(t, -7*24*time.Hour)
	h.putAt(-7*24*time.Hour, "bank", "good")
	h.putAt(-48*time.Hour, "bank", "bad")
	h.putAt(0, "mail", "bad")
	_, named, _ := strings.Cut(h.run("undo", "--since", "1h", "--yes"), "that stays is ")
	edit, record, _ := strings.Cut(named, ", to ")
	if !strings.HasPrefix(record, `"bank"`) || !strings.Contains(h.run("get", "bank"), "bad") {
		t.Fatalf("the edit is undone, or not named: %s", named)
	}
	if h.run("undo", edit, "--yes"); !strings.Contains(h.run("get", "bank"), "good") {
		t.Error("undoing the named edit has not brought the password back")
	}
}
