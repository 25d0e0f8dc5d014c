package replica_test

import (
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// erasePartWith has a device that holds part of a move erase it, under a checkpoint like release 0.4.0's.
func erasePartWith(d *replicatest.Device, author *replicatest.Device) {
	author.Send(d, author.MoveFolderFor(d)[0])
	d.Put("junk")
	d.Purge("junk")
	d.World.OK(d.WriteCheckpointOverParts())
	waitWith(d, author)
}

// passOnPart gives a reader that checkpoint, and reports whether it ever shows the part with no warning.
func passOnPart(d *replicatest.Device, reader *replicatest.Device) (silent bool) {
	showedPart := false
	for range 10 {
		reader.Tell(d)
		tellWithoutRest(d, reader)
		state, err := reader.Shown()
		d.World.OK(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		if moved > 0 && moved < replicatest.FolderSize {
			showedPart, silent = true, silent || reader.Reporter.Unread().Absent == 0 && len(reader.Findings.Newest()) == 0
		}
	}
	if !showedPart {
		d.World.Fatal("the reader was meant to get the part inside the checkpoint")
	}
	return silent
}

func TestACheckpointOfRelease040BringsNoPartInSilence(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	if erasePartWith(phone, laptop); passOnPart(phone, desk) {
		t.Fatal("part of the folder has moved, with no warning")
	}
	if replicatest.Meet(laptop, phone, desk); desk.Reporter.Unread().Absent != 0 {
		t.Error("the warning outlasts the rest's arrival")
	}
}

func TestSuchAPartIsWarnedOfThoughNoPeerThatWasHeardHasTheRest(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	nas, _ := phone.Invite("nas")
	replicatest.Meet(laptop, phone, desk, nas)
	replicatest.Meet(laptop, phone, desk, nas)
	erasePartWith(phone, laptop)
	passOnPart(phone, desk)
	if passOnPart(desk, nas) {
		t.Error("part of the folder has moved, with no warning")
	}
	if tellWithoutRest(laptop, nas); nas.Reporter.Unread().Absent == 0 {
		t.Error("the author's word of the rest brings no warning")
	}
}
