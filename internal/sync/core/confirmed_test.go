package core_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// afterAPurge leaves an edit, has it confirmed, and purges another record. It reports whether copies of both devices from before
// that edit still find it, and whether they find the purged record.
func afterAPurge(t *testing.T, final bool) (edit, purged bool) {
	r, d, post := takingTurns(t, 2)
	images := []*member{d[0].copy(), d[1].copy()}
	turns := func(all []*member) {
		for _, m := range slices.Repeat(all, 4) {
			post.turn(m)
		}
	}
	d[0].put("bank")
	turns(d)
	if d[0].purge("junk"); final {
		r.ok(d[0].Replica.Eraser.EmptyAttic())
	}
	if turns(d); d[0].Replica.Graph().Floor(d[0].Replica.ID()) == 0 {
		t.Fatal("nothing has been erased")
	}
	turns(d)
	turns(images)
	return images[0].has("bank") && images[1].has("bank"), images[0].has("junk") || images[1].has("junk")
}

func TestAPurgeLeavesConfirmedEditsInTheMailboxes(t *testing.T) {
	if edit, purged := afterAPurge(t, false); !edit || purged {
		t.Errorf("the edit is found: %v, and the purged record: %v", edit, purged)
	}
}

func TestAFinalPurgeKeepsAnotherRecordsLeftEdit(t *testing.T) {
	edit, purged := afterAPurge(t, true)
	if purged {
		t.Error("the purged record is back")
	}
	var wrong error
	if !edit {
		wrong = errors.New("the left edit of another record is in no mailbox")
	}
	knownbug.Shows(t, "a-final-purge-drops-confirmed-left-edits", wrong)
}
