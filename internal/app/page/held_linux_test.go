package page_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestChoosingAmongHeldValues(t *testing.T) {
	inHousehold(t, func(s *story) {
		tablet := s.laptop.pairs("tablet")
		s.laptop.set("bank", "first")
		s.laptop.set("old", "first")
		s.laptop.set("returns", "the earlier account")
		s.laptop.run("rm", "returns")
		s.laptop.run("attach", "bank", s.phone.write("codes", "the owner's"))
		s.laptop.sync()
		tablet.gets("bank", "first")
		s.phone.gets("bank", "first")
		_, _ = s.laptop.try("", "devices", "remove", "tablet", "--yes", "--timeout", "1ms") // The phone is away, and cannot confirm it.

		tablet.set("shop", "the tablet's")
		tablet.setField("shop", "username", "ada")
		tablet.run("attach", "bank", tablet.write("codes", "the tablet's codes"))
		tablet.run("rm", "old")
		tablet.run("restore", "returns")
		tablet.run("bundle", "write", tablet.path("stick"))
		s.phone.run("bundle", "read", tablet.path("stick"))
		s.laptop.set("shop", "the laptop's")
		s.laptop.set("returns", "the later account")
		s.phone.ui("--no-open")
		s.openLaptop()
		s.click("Review")
		s.sees("Edits by tablet")
		s.look("held-records")
		s.each(lookAtAHeldAttachment, acceptAWholeLogin, acceptARecordWhoseNameIsTaken, discardADeletion)
	})
}

// decideHeld presses a button for all that is held of a record.
func (s *story) decideHeld(path, button string) {
	s.Helper()
	s.clickOn(button+" for "+path, fmt.Sprintf(`[...%s.closest(".stack").lastChild.children].find(e => e.textContent === %q)`, element(".held h3", path), button))
}

func lookAtAHeldAttachment(s *story) {
	s.sees("A file of 18 bytes")
	s.until("the held attachment to arrive", func() error {
		return s.Is(`import("/api.js").then(({call}) => call("overview", {})).then(o => o.missing_chunks)`, "0")
	})
	s.clickIn(".held .side:last-child button", "Save")
	s.downloaded("codes", "the tablet's codes")
}

func acceptAWholeLogin(s *story) {
	s.decideHeld("shop", "Accept")
	s.sees("beside a value that was saved meanwhile")
	if held, err := s.laptop.try("", "held"); err != nil || strings.Contains(held, "shop") {
		s.Errorf("one press left some of the login held: %q (%v)", held, err)
	}
	s.click("Close")
}

func acceptARecordWhoseNameIsTaken(s *story) {
	s.decideHeld("returns", "Accept")
	s.sees("Look for returns (2)")
	s.click("Close")
}

func discardADeletion(s *story) {
	s.sees("In the trash")
	s.decideHeld("old", "Discard")
	s.click("Discard")
	s.sees("Discarded 1 held value")
}
