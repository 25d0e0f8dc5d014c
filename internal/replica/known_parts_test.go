package replica_test

import (
	"errors"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
)

func TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit(t *testing.T) {
	t.Parallel()
	run := func(partCame bool) error {
		laptop, phone, pages := moveLargeFolder(t)
		desk, _ := phone.welcome("desk")
		if partCame {
			laptop.send(phone, pages[0])
		}
		meet(phone, desk)
		meet(phone, desk)
		phone.put("junk")
		phone.purge("junk")
		phone.WriteCheckpoint()
		for range 20 {
			phone.vault.wall += (24 * time.Hour).Milliseconds()
			meet(phone, desk)
			phone.RequestUpkeep()
			phone.commit()
		}
		if phone.AtticLasts() == 0 {
			return errors.New("the purge is not erased after 20 days")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-part-of-an-edit-stops-erasing", run(true))
}
