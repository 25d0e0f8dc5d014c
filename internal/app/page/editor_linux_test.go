package page_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/lab/webdriver"
)

func TestTheEditorAndTheList(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		s.each(copyFromACoveredBox, hideAnEmptiedBox, seeAnErrorInTheEditor, setRulesForFilling, findRecordsAsPeopleDo,
			onAPhone, copyAPasswordFromTheList, reachEveryButtonBesideAMessage, goBackStepByStep, getBackFromAnErasedRecord, readImportedCardsAndIdentities, makeACard, editANote, starAndFile, followAOneTimeCode, readErrorsWithoutCommands, saveAnAutofillCopy, scrollALongList)
	})
}

// box is an expression for what a box holds.
func box(label string) string { return element("label", label) + ".control.value" }

func (s *story) boxHas(label, want string) {
	s.Helper()
	s.until("the box "+label, func() error { return s.Is(box(label), want) })
}

// inPassword is the selector of a button beside the editor's password.
const inPassword = ".edited[data-field=password] button"

func copyFromACoveredBox(s *story) {
	s.openNew("copied", "password", "stored")
	s.click("Edit")
	s.enter("Password", "typed é")
	s.TypeWithControl("ac")
	s.enter("User name", "")
	s.TypeWithControl("v")
	s.boxHas("User name", "typed é")

	s.enter("Password", "")
	s.TypeWithControl("a")
	s.Type("cut out")
	s.TypeWithControl("ax")
	s.boxHas("Password", "")
	s.enter("Site", "")
	s.TypeWithControl("v")
	s.boxHas("Site", "cut out")

	s.clickIn(inPassword, "Copy")
	s.clipboardHas("stored")
	s.enter("Password", "new")
	s.clickIn(inPassword, "Copy")
	s.clipboardHas("new")
	s.look("edit-copy")
	s.click("Cancel")
}

func hideAnEmptiedBox(s *story) {
	s.openNew("emptied", "password", "first")
	s.click("Edit")
	s.enter("Password", "x")
	s.clickIn(inPassword, "Show")
	s.enter("Password", webdriver.Backspace)
	s.laptop.set("emptied", "never readable")
	s.clickIn(inPassword, "Hide")
	s.holds(element(inPassword, "Show") + " !== undefined")
	s.enter("Password", "")
	s.TypeWithControl("a")
	s.Type("mine" + webdriver.Enter)
	s.wantConflict("emptied", true)
	s.click("Close")
}

func seeAnErrorInTheEditor(s *story) {
	s.openLoginWithNotes("vanishing", "x")
	s.click("Edit")
	s.laptop.run("purge", "vanishing", "--yes")
	s.clickIn(".edited[data-field=notes] button", "Show")
	s.sees("not found")
	s.look("edit-error")
	s.clickIn(".toast button", "Close") // which the mouse would miss behind the backdrop
	s.click("Cancel")
}

// pick chooses the option of a list whose text begins so.
func (s *story) pick(text string) {
	s.Helper()
	s.holds(fmt.Sprintf(`[...document.querySelectorAll("dialog option")].find(e => e.text.startsWith(%q)).selected = true`, text))
}

func setRulesForFilling(s *story) {
	gets := func(page string, want bool) {
		s.Helper()
		if found, _ := s.laptop.try("", "search", "--site", page); strings.Contains(found, "ruled") != want {
			s.Errorf("%s would get %q; want the login: %v", page, found, want)
		}
	}
	s.laptop.set("ruled", "x")
	s.openNew("ruled", "url", "https://bank.example/")
	gets("https://forum.bank.example/", true)
	s.click("Edit")
	s.pick("Matching for Site")
	s.click("Add rule")
	s.pick("That host alone")
	s.pick("Site 2")
	s.click("Add rule")
	s.Type("https://cards.example/")
	s.pick("Limits on filling")
	s.click("Add rule")
	s.clickIn("label > span", "Never send the form")
	s.look("edit-rules")
	s.click("Save")
	s.dialogCloses()
	s.sees("That host alone")
	s.sees("Never send the form")
	s.look("rules")
	gets("https://forum.bank.example/", false)
	gets("https://bank.example/", true)
	gets("https://cards.example/", true)

	s.click("Edit")
	s.pick("As usual")
	s.click("Save")
	s.seesNo("That host alone")
	gets("https://forum.bank.example/", true)
	s.laptop.prints("no-submit", "get", "ruled", "--field", "fill rule")
}

func (s *story) rowsAre(want string) {
	s.Helper()
	s.until("the rows", func() error { return s.Is(`[...document.querySelectorAll(".item")].map(e => e.value).join()`, want) })
}

func findRecordsAsPeopleDo(s *story) {
	for _, name := range []string{"Zoom", "amazon", "Émail"} {
		s.laptop.set("sorted/"+name, "123456")
	}
	s.laptop.setField("sorted/Zoom", "username", "Lövelace")
	s.shelf("")
	s.clickIn("#search", "")
	s.Type("sorted")
	s.rowsAre("sorted/amazon,sorted/Émail,sorted/Zoom")
	s.shelf("audit")
	s.clickIn("#search", "")
	s.Type("lovelace")
	s.rowsAre("sorted/Zoom")

	s.laptop.run("rm", "sorted/Zoom")
	s.shelf("trash")
	s.holds(`/Deleted .*\d:\d\d:\d\d/.test(document.querySelector(".item")?.textContent)`)
	s.look("trash")
	s.shelf("")
}
