package replica_test

import (
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// erasePartWith has a device that holds part of a move erase it, under a checkpoint like the fourth release's.
func (d *device) erasePartWith(author *device) {
	author.send(d, author.moveFolderFor(d)[0])
	d.put("junk")
	d.purge("junk")
	d.vault.ok(d.WriteCheckpointOverParts())
	d.waitWith(author)
}

// passOnPart gives a reader that checkpoint, and reports whether it ever shows the part with no warning.
func (d *device) passOnPart(reader *device) (silent bool) {
	showedPart := false
	for range 10 {
		reader.tell(d)
		d.tellWithoutRest(reader)
		state, err := reader.Shown()
		d.vault.ok(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		if moved > 0 && moved < folderSize {
			showedPart, silent = true, silent || reader.Reporter.Unread().Absent == 0 && len(reader.Findings.Newest()) == 0
		}
	}
	if !showedPart {
		d.vault.Fatal("the reader was meant to get the part inside the checkpoint")
	}
	return silent
}

func TestACheckpointOfTheFourthReleaseBringsNoPartInSilence(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	if phone.erasePartWith(laptop); phone.passOnPart(desk) {
		t.Fatal("part of the folder has moved, with no warning")
	}
	if meet(laptop, phone, desk); desk.Reporter.Unread().Absent != 0 {
		t.Error("the warning outlasts the rest's arrival")
	}
}

func TestSuchAPartIsWarnedOfThoughNoPeerThatWasHeardHasTheRest(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	nas, _ := phone.welcome("nas")
	meet(laptop, phone, desk, nas)
	meet(laptop, phone, desk, nas)
	phone.erasePartWith(laptop)
	phone.passOnPart(desk)
	knownbug.Shows(t, "remainders-of-fixed-bugs", wrongIf(desk.passOnPart(nas), "part of the folder has moved, with no warning"))
	if laptop.tellWithoutRest(nas); nas.Reporter.Unread().Absent == 0 {
		t.Error("the author's word of the rest brings no warning")
	}
}
