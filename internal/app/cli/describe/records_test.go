package describe

import (
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
)

func TestUnshownSaysWhatIsAwaited(t *testing.T) {
	for _, c := range []struct {
		status      keystead.Status
		says, never string
	}{
		{keystead.Status{Joining: true}, "does not hold the whole vault", "key"},
		{keystead.Status{Unreadable: 2, AwaitHistory: 2}, "2 edits cannot be read " + UntilHistory, "key"},
		{keystead.Status{Unreadable: 3, AwaitHistory: 2}, "1 edit cannot be read until another device is unlocked", "3"},
		{keystead.Status{Unreadable: 1}, "passes on the key", "history"},
	} {
		if err := Unshown(c.status); !errors.Is(err, exit.ErrUnshown) || !strings.Contains(err.Error(), c.says) || strings.Contains(err.Error(), c.never) {
			t.Errorf("for %+v: %v", c.status, err)
		}
	}
}
