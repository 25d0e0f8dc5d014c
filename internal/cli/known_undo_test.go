//go:build linux

package cli_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestUndoSinceFindsAnEditMadeUnderThisDevicesSlowClock(t *testing.T) {
	t.Parallel()
	run := func(slow time.Duration) error {
		h := newHousehold(t)
		put := func(path, password string) {
			_, err := h.laptop.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
			h.ok(err)
		}
		put("bank", "good")
		time.Sleep(2 * time.Millisecond) // Edits are stamped to the millisecond.
		since := time.Now()
		time.Sleep(2 * time.Millisecond)
		h.passed.Store(int64(-slow))
		put("bank", "bad")
		h.passed.Store(0)
		put("mail", "bad")
		said := h.run("undo", "--since", since.Format(time.RFC3339Nano), "--yes")
		if got := h.run("get", "bank"); !strings.Contains(got, "good") && !strings.Contains(said, "bank") {
			return fmt.Errorf("the password is %q after:\n%s", got, said)
		}
		return nil
	}
	if err := run(0); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "W5-undo-since-misses-an-edit-under-a-slow-clock", run(48*time.Hour))
}
