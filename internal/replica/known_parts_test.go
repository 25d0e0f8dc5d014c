package replica_test

import (
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestACheckpointOfTheSecondReleaseBringsNoPartInSilence(t *testing.T) {
	t.Parallel()
	laptop, phone, desk := largeFolderOnThree(t)
	laptop.send(phone, laptop.moveFolderFor(phone)[0])
	phone.put("junk")
	phone.purge("junk")
	phone.vault.ok(phone.WriteCheckpointOverParts())
	phone.waitWith(laptop)
	var silent error
	for range 10 {
		desk.tell(phone)
		phone.tellWithoutRest(desk)
		state, err := desk.Shown()
		desk.vault.ok(err)
		moved := strings.Count(strings.Join(state.Paths(false), " "), "new/")
		if moved > 0 && moved < folderSize && desk.Unread().Absent == 0 && len(desk.Findings()) == 0 {
			silent = errors.New("part of the folder has moved, with no warning")
		}
	}
	knownbug.Shows(t, "W-a-checkpoint-of-the-last-release-has-part-of-an-edit", silent)
}
