package page_test

import (
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/lab/webdriver"
)

// putBackTheLaptop gives "bank" two passwords, and restores the laptop's folder to when it had the first.
func (s *story) putBackTheLaptop(meanwhile func()) {
	s.laptop.set("bank", "first")
	s.laptop.sync()
	earlier := s.laptop.clone()
	s.laptop.set("bank", "second")
	s.laptop.sync()
	meanwhile()
	must(s.T, os.RemoveAll(s.laptop.path("vault")))
	must(s.T, os.Rename(earlier.path("vault"), s.laptop.path("vault")))
	s.openLaptop()
}

func TestARestoredFolderWarnsOfItsBackupAndIsCuredBySyncing(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.putBackTheLaptop(func() { s.phone.gets("bank", "second") })
		s.sees("was restored from an older copy")
		if banners := s.read(".banners"); strings.Contains(banners, "keystead ") || !strings.Contains(banners, "Sync now") {
			s.Errorf("the banners are for a terminal: %q", banners)
		}
		s.look("restored")
		s.click("Tools", "Back up")
		said := s.read("dialog > div")
		if !strings.Contains(said, "The backup was written, but this device was restored") || !strings.Contains(said, "keystead recover --backup") {
			s.Errorf("of a backup that may lack edits, the page said %q", said)
		}
		s.click("Close")

		s.phone.ui("--no-open")
		s.seesNo("was restored from an older copy")
		s.click("See what to do", "End this alarm")
		s.sees("Nothing needs you")
		s.laptop.gets("bank", "second")
		s.find("bank", "bank")
		s.click("Edit")
		s.enter("Password", "third"+webdriver.Enter)
		s.phone.gets("bank", "third")
	})
}

func TestOneStepEndsTheAlarmOfAnOnlyDevice(t *testing.T) {
	inEachBrowser(t, func(s *story) {
		s.laptop.run("init", "--name", "laptop", "--servers", s.servers)
		s.putBackTheLaptop(func() {})
		s.click("See what to do")
		s.sees("End this alarm")
		s.seesNo("Give this device new keys")
		s.look("restored-alone")
		s.click("End this alarm")
		s.sees("Nothing needs you")
		s.holds(`!document.querySelector(".banners .note")`)
		s.laptop.prints("first", "get", "bank")
	})
}

func TestNewKeysAreGivenAsPromisedAndAskedAboutOnce(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.putBackTheLaptop(func() { s.phone.gets("bank", "second") })
		s.sees("was restored from an older copy")
		s.click("Devices", "New keys")
		s.clickIn("label > span", "Someone else")
		s.click("Continue")
		s.sees("will be held")
		s.clickIn("label > span", "Go on all the same")
		s.givePassphrase()
		s.sees("This device has new keys")
		s.sees("change your passwords")
		s.sees("Tick any that was not yours")
		s.click("Close")
		s.click("Review")
		s.sees("What is safe")
		s.look("renewed")
		s.seesNo(`paired "phone"`)

		s.desktop = s.phone
		s.openDesktop()
		s.givePassphrase()
		s.click("Review")
		s.sees("has new keys")
		s.look("renewal-heard")
		s.holds(`[...document.querySelectorAll(".card")].filter(e => /keys/.test(e.textContent)).length === 1`)
	})
}
