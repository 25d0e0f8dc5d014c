package replica_test

import (
	"strings"
	"testing"
)

func TestACheckpointOfTheFourthReleaseBringsNoPartInSilence(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	laptop.send(phone, laptop.moveFolderFor(phone)[0])
	phone.put("junk")
	phone.purge("junk")
	phone.vault.ok(phone.WriteCheckpointOverParts())
	phone.waitWith(laptop)
	showedPart := false
	for range 10 {
		desk.tell(phone)
		phone.tellWithoutRest(desk)
		state, err := desk.Shown()
		desk.vault.ok(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		part := moved > 0 && moved < folderSize
		if showedPart = showedPart || part; part && desk.Unread().Absent == 0 && len(desk.Findings()) == 0 {
			t.Fatal("part of the folder has moved, with no warning")
		}
	}
	if !showedPart {
		t.Fatal("the desk was meant to get the part inside the checkpoint")
	}
	if meet(laptop, phone, desk); desk.Unread().Absent != 0 {
		t.Error("the warning outlasts the rest's arrival")
	}
}
