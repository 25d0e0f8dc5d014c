package page_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

// inHousehold runs, in each browser, a story that begins with a paired laptop and phone.
func inHousehold(t *testing.T, test func(*story)) {
	inEachBrowser(t, func(s *story) {
		var err error
		s.paperKey, err = s.laptop.try("", "init", "--name", "laptop", "--servers", s.servers)
		must(s.T, err)
		s.phone = s.laptop.pairs("phone")
		test(s)
	})
}

func (m machine) pairs(name string) machine {
	m.Helper()
	cmd := m.command("invite", "--yes")
	cmd.Stderr = m.Output() // It alone can say why a newcomer got no answer.
	invite, other := rig.Background(m.T, cmd), newMachine(m.T)
	_, err := other.try(m.line(invite, "the pairing code"), "join", "--name", name)
	must(m.T, err)
	webdriver.Await(m.T, "invite to end", invite.Wait)
	return other
}

func (s *story) openLaptop() {
	s.address, s.stopLaptop = s.laptop.ui("--no-open")
	s.laptopTab = s.Visit(s.address)
	s.givePassphrase()
	s.sees("Records")
}

// insert puts text at the end of a box, as pasting does.
func (s *story) insert(label, text string) {
	s.holds(fmt.Sprintf(`(e => (e.focus(), e.selectionStart = e.value.length, document.execCommand("insertText", false, %q)))(%s.control)`, text, element("label", label)))
}

func TestTheEditorSavesNoLineEndThatWasNotMeant(t *testing.T) {
	inHousehold(t, func(s *story) {
		for field, value := range map[string]string{"url": "bank.example", "notes": "one\r\ntwo\r\n", "untouched": " a\rb\xff\n"} {
			_, err := s.laptop.try(value, "set", "bank", "--field", field)
			must(s.T, err)
		}
		s.openLaptop()
		s.find("bank", "bank")
		s.click("Edit")
		s.clickIn(".edited[data-field=notes] button", "Show")
		s.holds(element("label", "Notes") + `.control.value !== ""`)
		s.insert("Notes", "three\n")
		for name, typed := range map[string]string{"pin": "1234" + webdriver.Enter, "key": "a" + webdriver.Enter + "b" + webdriver.Enter} {
			s.clickIn(".another input", "")
			s.Type(name + webdriver.Enter + typed)
		}
		s.enter("untouched", webdriver.Enter)
		s.insert("User name", " ada \n")
		s.insert("Password", "pasted\n")
		s.Type(webdriver.Enter)
		s.holds(`(document.querySelector("dialog form")?.requestSubmit(), true)`) // in case Enter has not saved
		s.sees("Changed.")
		for field, want := range map[string]string{
			"password": "pasted", "username": " ada ", "pin": "1234", "key": "a\nb\n", "notes": "one\r\ntwo\r\nthree\r\n", "untouched": " a\rb\xff\n",
		} {
			if got, err := s.laptop.try("", "get", "bank", "--field", field); got != want {
				s.Errorf("%s is %q, want %q (%v)", field, got, want, err)
			}
		}
	})
}

// outcome submits the open dialog, and returns its error, or "" if it closes.
func (s *story) outcome(submit string) string {
	s.Helper()
	s.click(submit)
	s.holds(`!document.querySelector("dialog") || !!document.querySelector("dialog .note.alarm")`)
	text, err := s.Text(`() => document.querySelector("dialog .note.alarm")?.innerText ?? ""`)
	must(s.T, err)
	if text != "" {
		s.click("Cancel")
	}
	return text
}

// shelf empties the search, and chooses a shelf.
func (s *story) shelf(name string) {
	s.Helper()
	s.holds(fmt.Sprintf(`(document.getElementById("search").value = "", document.querySelector('.shelves [value=%q]').click(), true)`, name))
}

func TestADialogActsOnlyOnWhatItShowed(t *testing.T) {
	inHousehold(t, func(s *story) {
		arrives := func(path, password string) {
			s.phone.sync()
			s.phone.set(path, password)
			s.laptop.gets(path, password)
		}
		s.phone.set("bank", "first")
		s.phone.set("old", "first")
		s.phone.run("rm", "old")
		s.phone.run("attach", "bank", s.phone.write("codes", "used up"))
		s.phone.ui("--no-open")
		s.openLaptop()
		arrives("mail", "first")

		s.find("bank", "bank")
		s.click("Remove")
		s.phone.run("attach", "bank", s.phone.write("codes", "fresh"))
		arrives("mark", "1")
		said := s.outcome("Remove")
		if got, _ := s.laptop.try("", "attachment", "ls", "bank"); said == "" || !strings.Contains(got, "codes") {
			s.Errorf("an attachment that came during the question was removed; the page said %q", said)
		}

		for i, action := range []string{"Rename", "Attach"} {
			arrives("mail", "before "+action)
			s.find("mail", "mail")
			if s.click(action); action == "Rename" {
				s.paste("Name", "closed account")
			} else {
				s.choose("File", s.laptop.write("codes", "of the old account"))
			}
			s.phone.run("mv", "mail", fmt.Sprint("former", i))
			s.phone.set("mail", "another account")
			s.phone.run("attach", "mail", s.phone.path("codes"))
			arrives("mark", action)
			said = s.outcome(action)
			if got, err := s.laptop.try("", "attachment", "get", "mail", "codes", "-"); said == "" || got != "fresh" {
				s.Errorf("%s changed another record, which had taken the name: it has %q (%v), and the page said %q", action, got, err, said)
			}
		}

		s.find("mail", "mail")
		s.click("Edit")
		s.phone.run("mv", "mail", "renamed")
		arrives("mail", "another account")
		s.enter("Password", "edited"+webdriver.Enter)
		s.laptop.gets("renamed", "edited")
		s.holds(`!document.querySelector("dialog")`)
		s.paneShows("renamed")

		s.shelf("trash")
		s.clickIn(".item .name", "old")
		s.click("Erase")
		s.phone.run("restore", "old")
		arrives("old", "in use again")
		if s.outcome("Erase") == "" {
			s.Error("the page did not say that it had erased nothing")
		}
		s.laptop.gets("old", "in use again")

		// With nothing in between, each does its work.
		s.phone.run("rm", "old")
		s.click("Erase", "Erase")
		s.sees("The trash is empty")
		s.shelf("")
		s.find("bank", "bank")
		s.click("Remove", "Remove")
		s.seesNo("Attachment,")
		s.click("Rename")
		s.paste("Name", "savings")
		s.click("Rename")
		s.phone.gets("savings", "first")
	})
}
