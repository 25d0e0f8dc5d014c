package wording

import (
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/status"
)

func TestALackSaysWhatIsAwaited(t *testing.T) {
	for _, c := range []struct {
		lacks       []status.Lack
		says, never string
	}{
		{[]status.Lack{{Reason: status.Joining}}, "has not yet received the whole vault", "key"},
		{status.Unread{Unreadable: 2, Absent: 2}.Lacks(), "cannot read 2 edits until it has synced with one that holds the history", "key"},
		{status.Unread{Unreadable: 3, Absent: 2}.Lacks(), "cannot read 1 edit until another is unlocked", "3"},
		{status.Unread{Unreadable: 1}.Lacks(), "passes on the key", "history"},
	} {
		var said string
		for _, l := range c.lacks {
			said += Lack(nil, l).What + "; "
		}
		if !strings.Contains(said, c.says) || strings.Contains(said, c.never) {
			t.Errorf("for %+v: %s", c.lacks, said)
		}
	}
}
