package page_test

import (
	"testing"

	"keystead.example/keystead/lab/rig"
)

func TestLeavingOnThePage(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.laptop.run("config", "set", "backup-folder", s.laptop.path("backups"))
		s.laptop.set("bank", "one")
		s.openLaptop()
		s.each(noteTheSigner, renameThisDevice, confirmARetirement, retireThisDevice)
	})
}

func noteTheSigner(s *story) {
	s.click("Review")
	s.sees("signs its backups as")
	s.click("I have written it down")
	s.seesNo("signs its backups as")
	s.click("Devices")
	s.sees("Last backed up")
}

func renameThisDevice(s *story) {
	s.click("Rename")
	s.paste("New name", "study")
	s.givePassphrase()
	s.dialogCloses()
	s.holds(`[...document.querySelectorAll(".device h3")].some(e => e.innerText.includes("study"))`)
}

func confirmARetirement(s *story) {
	s.phone.run("devices", "retire", "--yes")
	s.click("Review")
	s.sees("asked to be retired")
	s.click("I retired it")
	s.givePassphrase()
	s.seesNo("asked to be retired")
	s.click("Devices")
	s.sees("You have retired it")
}

func retireThisDevice(s *story) {
	heir := s.laptop.pairs("heir")
	rig.Background(s.T, heir.command("daemon", "--unlock"))
	s.click("Retire")
	s.givePassphrase()
	s.sees("has taken over")
	s.sees("Join my vault")
	heir.gets("bank", "one")
}

func TestARetirementThatIsAnsweredLateCanBeFinished(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		askInVain := func() {
			if s.laptop.command("devices", "retire", "--yes", "--timeout", "3s").Run() == nil {
				s.Fatal("the laptop has retired with no other device online")
			}
			s.sees("Waits to retire")
		}
		askInVain()
		s.click("Stay after all")
		s.sees("This device stays")
		askInVain()
		rig.Background(s.T, s.phone.command("daemon", "--unlock"))
		s.sees("Retired, not yet erased")
		s.seesNo("Pair again")
		s.click("Finish retiring")
		s.givePassphrase()
		s.sees("Join my vault")
	})
}
