package ramp

import (
	"errors"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestMailboxesAreBackSoonAfterAnOutage(t *testing.T) {
	open := func(slow bool) error {
		r, paths := Begin(time.Second, 255), []Path{{Relay: true}, {Waits: true}}
		r.Open(paths, Facts{Now: 21 * time.Second, Relayed: true, Met: true, Slow: slow})
		if paths[1].Waits {
			return errors.New("a mailbox is still closed after 20 s")
		}
		return nil
	}
	if err := open(false); err != nil {
		t.Fatalf("with no crowd: %v", err)
	}
	knownbug.Shows(t, "mailboxes-are-back-late-after-an-outage", open(true))
}
