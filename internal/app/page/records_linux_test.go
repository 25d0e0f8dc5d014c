package page_test

import (
	"strings"
	"testing"

	"keystead.example/keystead/lab/webdriver"
)

func TestChangingRecords(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		s.each(lookOnOtherShelves, editAPurgedRecord, editAFieldInConflict, renameIntoAFolder, keepLineEnds, followARenamedRecord,
			addAFieldThatExists, restoreNoDeletion, retryAfterAChange, editWhatWasShownLater, editWhileHistoryIsPurged, editWhatWasNeverShown)
	})
}

func lookOnOtherShelves(s *story) {
	s.laptop.setField("bank", "username", "lovelace")
	s.sees("lovelace")
	s.laptop.run("rm", "bank")
	s.sees("in the archive or the trash")
	s.laptop.set("bank", "another")
	s.shelf("trash")
	s.clickIn("#search", "")
	s.Type("lovelace" + webdriver.Enter)
	s.paneShows("bank")
	s.seesNo("bank~")
	s.click("Put back")
	s.paneShows("bank (2)")
	s.sees("It is back as bank (2)")
	s.click("Close")
	s.shelf("")
}

func editAPurgedRecord(s *story) {
	s.openNew("purged", "password", "x")
	s.click("Edit")
	s.laptop.run("purge", "purged", "--yes")
	s.enter("User name", "ada"+webdriver.Enter)
	s.sees("only what you changed is left")
	s.laptop.prints("ada", "get", "purged", "--field", "username")
	s.click("Close")
}

func editAFieldInConflict(s *story) {
	s.laptop.set("shared", "x")
	s.phone.gets("shared", "x")
	s.phone.setField("shared", "username", "same ")
	s.openNew("shared", "username", "same")
	s.syncs(s.phone, "Two devices changed this record")
	s.click("Edit")
	s.sees("Saving a change settles that")
	s.click("Cancel", "Compare")
	s.sees("ends with white space")
}

func renameIntoAFolder(s *story) {
	s.openNew("jira", "password", "x")
	for _, c := range [][2]string{{"Team/", "Team/jira"}, {"/", "jira"}} {
		s.click("Rename")
		s.paste("Name", c[0])
		s.click("Rename")
		s.dialogCloses()
		s.laptop.prints("x", "get", c[1])
		s.holds(`document.querySelector(".item[aria-current]")?.value === "` + c[1] + `"`)
	}
	s.click("New")
	s.Type("Team/" + webdriver.Enter)
	s.sees("Give the record a name")
	s.click("Cancel")
}

func keepLineEnds(s *story) {
	s.openLoginWithNotes("mixed", "a\r\nb\nc\rd")
	s.click("Edit")
	s.showNotes()
	s.holds(`(e => (e.focus(), e.select(), document.execCommand("delete") && document.execCommand("undo")))(` + element("label", "Notes") + `.control)`)
	s.insert("Notes", "e")
	s.holds(`(e => (e.setSelectionRange(0, 0), document.execCommand("insertText", false, "0\n")))(document.activeElement)`)
	s.click("Save")
	s.dialogCloses()
	s.laptop.prints("0\na\r\nb\nc\rde", "get", "mixed", "--field", "notes")

	s.openNew("blank", "password", "x")
	s.click("Edit")
	s.insert("Notes", "\n\nonly line\n")
	s.click("Save")
	s.dialogCloses()
	s.laptop.prints("\n\nonly line\n", "get", "blank", "--field", "notes")
}

func followARenamedRecord(s *story) {
	s.openNew("before", "password", "x")
	s.click("Edit")
	s.laptop.run("mv", "before", "after")
	s.enter("User name", "ada"+webdriver.Enter)
	s.dialogCloses()
	s.paneShows("after")
}

func addAFieldThatExists(s *story) {
	s.openNew("forum", "password", "real")
	s.click("Edit")
	s.clickIn(".another input", "")
	s.Type("Password" + webdriver.Enter + "other")
	s.sees("That field is above already")
	if s.outcome("Save") == "" {
		s.Error("what was typed was dropped or saved, with no word")
	}
	s.laptop.prints("real", "get", "forum")
}

func restoreNoDeletion(s *story) {
	s.laptop.set("back", "x")
	s.laptop.run("rm", "back")
	s.laptop.run("restore", "back")
	s.find("back", "back")
	s.click("History")
	s.sees("In use or in the trash")
	must(s.T, s.Is(`[...document.querySelectorAll(".history .line")].some(e => /In use or in the trash.*Restore/.test(e.textContent))`, "false"))
}

func retryAfterAChange(s *story) {
	s.openNew("busy", "password", "x")
	s.click("Attach")
	s.choose("File", s.laptop.write("large", strings.Repeat("x", 30<<20)))
	s.laptop.set("busy", "y")
	s.click("Attach")
	s.sees("Try again to go on")
	s.laptop.write("large", "small")
	s.click("Attach")
	s.chooseAgainIfAsked("File", "large", func() { s.click("Attach") })
	s.sees("Attachment, 5 bytes")

	s.dialogCloses()
	s.click("Rename")
	s.paste("Name", "calm")
	s.laptop.set("busy", "z")
	s.click("Rename")
	s.sees("Try again to go on")
	s.click("Rename")
	s.paneShows("calm")
}

func (s *story) wantConflict(path string, want bool) {
	s.Helper()
	s.dialogCloses()
	if got, _ := s.laptop.try("", "conflicts"); strings.Contains(got, path) != want {
		s.Errorf("the conflicts are %q; want one of %q: %v", got, path, want)
	}
}

func editWhatWasShownLater(s *story) {
	s.openLoginWithNotes("later", "first")
	s.click("Edit")
	s.laptop.setField("later", "notes", "second")
	s.showNotes()
	s.insert("Notes", "\nthird")
	s.click("Save")
	s.wantConflict("later", false)
	s.laptop.prints("second\nthird", "get", "later", "--field", "notes")
}

func editWhileHistoryIsPurged(s *story) {
	s.laptop.set("tidied", "first")
	s.openNew("tidied", "password", "second")
	s.click("Edit")
	s.laptop.run("purge", "--history", "tidied", "--yes")
	s.enter("Password", "third"+webdriver.Enter)
	s.wantConflict("tidied", false)
}

func editWhatWasNeverShown(s *story) {
	s.openLoginWithNotes("unseen", "first")
	s.click("Edit")
	s.showNotes()
	s.laptop.setField("unseen", "notes", "second")
	s.insert("Notes", "\nthird")
	s.click("Save")
	s.wantConflict("unseen", true)
	s.sees("beside a value that came meanwhile")
}

func TestARecordWithFieldsThatDifferInCaseCanBeSaved(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.laptop.run("import", s.laptop.write("bitwarden.json", `{"encrypted": false, "folders": [], "items": [{"type": 1, "name": "shop", "login": {"password": "first"}, "fields": [{"name": "URL", "value": "x", "type": 0}]}]}`))
		s.openLaptop()
		s.find("shop", "shop")
		s.click("Edit")
		s.enter("Password", "second"+webdriver.Enter)
		s.laptop.gets("shop", "second")
	})
}
