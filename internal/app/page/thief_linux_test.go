package page_test

import (
	"strings"
	"testing"
)

func TestAfterAThiefHasUsedThePhone(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.laptop.set("bank", "the owner's")
		s.laptop.set("mail", "the owner's mail")
		s.laptop.sync()
		s.phone.gets("mail", "the owner's mail")
		s.phone.set("shop", "made before the theft")
		s.phone.set("bank", "the thief's")
		s.phone.set("forum", "made on the phone")
		s.phone.sync()
		s.laptop.gets("forum", "made on the phone")
		s.phone.run("purge", "mail", "forum", "--yes")
		s.phone.pairs("desktop")
		s.phone.sync()
		s.laptop.gets("bank", "the thief's")
		s.laptop.run("backup", s.laptop.path("nightly")) // as a timer would
		s.openLaptop()
		s.each(beAskedAboutHisPairing, undoHisEdit, bringBackWhatHeErased, answerForTheDeviceThatHePaired)
	})
}

func beAskedAboutHisPairing(s *story) {
	s.click("Review")
	s.sees("Was this you?")
	s.sees(`"phone" paired "desktop"`)
}

func undoHisEdit(s *story) {
	s.click("Remove phone")
	s.givePassphrase()
	s.sees("shop: made")
	s.look("removed")
	s.clickIn(".changes label", "bank: changed")
	s.click("Undo the ticked")
	s.sees("Undid 1 change")
	for path, want := range map[string]string{"bank": "the owner's", "shop": "made before the theft"} {
		s.laptop.prints(want, "get", path)
	}
	s.click("Close")
}

func bringBackWhatHeErased(s *story) {
	s.click("Devices", "Its last changes", "Bring them back")
	s.paste("Paper key", s.paperKey)
	s.givePassphrase()
	s.clickIn(".changes label", "forum")
	s.look("erased")
	s.click("Bring back")
	s.sees("Brought back 2 records")
	s.laptop.prints("the owner's mail", "get", "mail")
	s.laptop.prints("made on the phone", "get", "forum")
	s.click("Close")
}

func answerForTheDeviceThatHePaired(s *story) {
	s.click("See what to do")
	s.sees("Is desktop in your hands?")
	s.look("unvouched")
	s.click("Yes, it is mine")
	s.givePassphrase()
	s.seesNo("Is desktop in your hands?")
	if status, err := s.laptop.try("", "status", "--json"); err != nil || strings.Contains(status, "unvouched") {
		s.Errorf("the status is %s (%v)", status, err)
	}
}
