package replica_test

import "testing"

func TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	desk, _ := phone.welcome("desk")
	laptop.send(phone, pages[0])
	meet(phone, desk)
	meet(phone, desk)
	phone.purgeAndWaitWith(desk)
	for _, d := range []*device{phone, desk, phone.reopened()} {
		d.expectUnder("new/", 0, true)
		d.expectCut(false)
	}
	for range 4 {
		meet(laptop, phone, desk)
	}
	for _, d := range []*device{laptop, phone, desk} {
		d.expectUnder("new/", folderSize, false)
		d.expectUnder("junk", 0, false)
		d.expectCut(false)
	}
}
