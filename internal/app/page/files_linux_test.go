package page_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/lab/webdriver"
)

func TestFilesAndTabs(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openLaptop()
		s.each(attachAFileThatHasGrown, importAFileThatWasMended, useAServerListThatHasGrown, saveAPDF, reopenAClosedTab)
	})
}

// chooseAndSaveAgain has the browser note a file's length before it changes, as its file picker does.
func (s *story) chooseAndSaveAgain(label, name, first, second string) {
	s.choose(label, s.laptop.write(name, first))
	s.holds(fmt.Sprintf("%s.control.files[0].size === %d", element("label", label), len(first)))
	s.laptop.write(name, second)
}

// chooseAgainIfAsked follows the sending of a file that has changed since it was chosen. Firefox reads that as it is now.
// Chromium refuses to, so the page must ask for it again, and send must then work.
func (s *story) chooseAgainIfAsked(label, name string, send func()) {
	s.Helper()
	if s.Kind == webdriver.Chromium {
		s.sees("Choose it again")
		s.choose(label, s.laptop.path(name))
		send()
	}
}

func attachAFileThatHasGrown(s *story) {
	s.openNew("bank", "password", "x")
	s.click("Attach")
	s.chooseAndSaveAgain("File", "codes", "1111\n", "2222\n3333\n4444\n")
	s.click("Attach")
	s.chooseAgainIfAsked("File", "codes", func() { s.click("Attach") })
	s.dialogCloses()
	s.laptop.prints("2222\n3333\n4444\n", "attachment", "get", "bank", "codes", "-")
}

func importAFileThatWasMended(s *story) {
	const rows = "name,url,username,password\ncard,https://card.example/,ann,%s\nshop,https://shop.example/,ann,Correct-Horse-Battery\n"
	s.click("Tools", "Import")
	s.choose("File", s.laptop.write("logins.csv", fmt.Sprintf(rows, "1.23457E+15")))
	s.click("Continue")
	s.sees("2 records to add")
	s.laptop.write("logins.csv", fmt.Sprintf(rows, "1234567890123456")+"third,https://third.example/,ann,3\n")
	s.click("Import")
	s.chooseAgainIfAsked("File", "logins.csv", func() { s.click("Import") })
	s.sees("The file has changed")
	s.sees("3 records to add")
	s.laptop.prints("", "get", "shop")
	s.click("Import", "Close")
	s.laptop.prints("Correct-Horse-Battery", "get", "shop")
	s.laptop.prints("1234567890123456", "get", "card")
}

func useAServerListThatHasGrown(s *story) {
	list, err := os.ReadFile(s.servers)
	must(s.T, err)
	s.click("Tools", "Change servers")
	s.chooseAndSaveAgain("Server list", "list.json", "{}", string(list))
	s.click("Continue")
	s.chooseAgainIfAsked("Server list", "list.json", func() { s.click("Continue") })
	s.givePassphrase()
	s.sees("The vault uses that list now")
}

// inFirefox runs a script in Firefox's own window.
func (s *story) inFirefox(script string) string {
	s.Helper()
	var tree struct{ Contexts []struct{ Context string } }
	must(s.T, s.Call("browsingContext.getTree", webdriver.Object{"moz:scope": "chrome"}, &tree))
	var out struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	must(s.T, s.Call("script.evaluate", webdriver.Object{"target": webdriver.Object{"context": tree.Contexts[0].Context}, "expression": script, "awaitPromise": true}, &out))
	if out.ExceptionDetails != nil {
		s.Fatal(out.ExceptionDetails.Text)
	}
	return out.Result.Value
}

// tabsAt returns the tabs whose address has some text.
func (s *story) tabsAt(text string) (tabs []string) {
	var tree struct {
		Contexts []struct{ Context, URL string }
	}
	must(s.T, s.Call("browsingContext.getTree", webdriver.Object{}, &tree))
	for _, c := range tree.Contexts {
		if strings.Contains(c.URL, text) {
			tabs = append(tabs, c.Context)
		}
	}
	return tabs
}

func saveAPDF(s *story) {
	s.openNew("scans", "password", "x")
	for i, name := range []string{"scan.webp", "scan.pdf", "scan.avif"} { // each is listed before the last
		s.laptop.run("attach", "scans", s.phone.write(name, "%PDF-1.1\n"))
		s.sees(name)
		s.click("Save")
		s.downloaded(name, "%PDF-1.1\n")
		if s.Kind != webdriver.Firefox { // which alone opens what it has saved
			continue
		}
		got := s.inFirefox(`Downloads.getList(Downloads.ALL).then(l => l.getAll()).then(all => all.map(d => d.launchWhenSucceeded ? "shown " : "saved ").join(""))`)
		if got != strings.Repeat("saved ", i+1) {
			s.Fatalf("up to %s, the files were: %s", name, got)
		}
	}
}

func reopenAClosedTab(s *story) {
	s.laptop.set("diary", "x")
	s.holds(`(window.old = true, setTimeout(() => location.reload()), true)`)
	s.holds(`!window.old`)
	s.sees("diary")

	if s.Kind != webdriver.Firefox {
		s.Skip("only Firefox lets a test reopen a tab")
	}
	origin, _, _ := strings.Cut(s.address, "#")
	must(s.T, s.Call("browsingContext.close", webdriver.Object{"context": s.laptopTab}, nil))
	webdriver.Until(s.T, func() error {
		if s.inFirefox(`new Promise(later => setTimeout(later, 1000)).then(() => String(!!SessionStore.undoCloseTab(window, 0)))`) != "true" {
			return os.ErrNotExist
		}
		return nil
	})
	webdriver.Until(s.T, func() error {
		for _, tab := range s.tabsAt(origin) {
			s.Show(tab)
			return nil
		}
		return os.ErrNotExist
	})
	s.sees("This page is not connected")
	s.holds(`(window.old = true, setTimeout(() => location.reload()), true)`)
	s.holds(`!window.old`)
	s.sees("This page is not connected")
}
