package page_test

import "testing"

func TestThePageGivesUpARemovedDevicesUnreadSlots(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.laptop.run("devices", "remove", "phone", "--yes", "--no-sync")
		address, _ := s.laptop.ui("--no-open", "--servers-only=false", "--no-servers")
		s.Visit(address)
		s.givePassphrase()
		s.sees("has yet to read what a removed device may have left")
		s.click("Do without", "Give it up")
		s.seesNo("has yet to read what a removed device may have left")
	})
}
