package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	desk, _ := phone.Invite("desk")
	laptop.Send(phone, pages[0])
	replicatest.Meet(phone, desk)
	replicatest.Meet(phone, desk)
	purgeAndWaitWith(phone, desk)
	for _, d := range []*replicatest.Device{phone, desk, phone.Reopened()} {
		d.ExpectUnder("new/", 0, true)
		d.ExpectCut(false)
	}
	for range 4 {
		replicatest.Meet(laptop, phone, desk)
	}
	for _, d := range []*replicatest.Device{laptop, phone, desk} {
		d.ExpectUnder("new/", replicatest.FolderSize, false)
		d.ExpectUnder("junk", 0, false)
		d.ExpectCut(false)
	}
}
