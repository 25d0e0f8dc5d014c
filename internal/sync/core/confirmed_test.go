package core_test

import (
	"errors"
	"fmt"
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

// A reader confirms the start of a page, whose rest is then regrouped with later edits.
func TestRegroupingDropsNoConfirmedEdit(t *testing.T) {
	for early := 1; early <= 16; early++ {
		_, d, post := takingTurns(t, 3)
		image, saved := d[1].copy(), 0
		leave := func(count int) {
			for range count {
				d[0].put(fmt.Sprint("site", saved))
				saved++
			}
			post.turn(d[0])
		}
		leave(early)
		post.turn(d[1])
		leave(10)
		post.turn(d[2])
		for range 4 {
			leave(10)
		}
		post.turn(image)
		if post.turn(image); !image.has(fmt.Sprint("site", saved-1)) {
			t.Errorf("after %d early edits, a disk that is put back does not find them all", early)
		}
	}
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
