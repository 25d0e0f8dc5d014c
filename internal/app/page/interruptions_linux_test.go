package page_test

import (
	"os"
	"syscall"
	"testing"

	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

// Keys, as WebDriver names them.
const escape, arrowDown = "\uE00C", "\uE015"

// suspended stops a process until the function that it returns is called.
func suspended(t *testing.T, signal func(os.Signal) error) (resume func()) {
	must(t, signal(syscall.SIGSTOP))
	resume = func() { _ = signal(syscall.SIGCONT) }
	t.Cleanup(resume)
	return resume
}

// openBank opens the laptop's page at the record "bank", and returns a way to signal the page's server.
func (s *story) openBank() (signal func(os.Signal) error) {
	s.laptop.set("bank", "the bank's password")
	s.address, s.stopLaptop, signal = s.laptop.uiToSignal("--no-open")
	s.Visit(s.address)
	s.givePassphrase()
	s.sees("Records")
	s.find("bank", "bank")
	return signal
}

func (s *story) generatePassword() {
	s.click("Edit", "Generate")
	s.holds(element("label", "Password") + `.control.value !== ""`)
}

func TestAStrayKeyReplacesNoHiddenValue(t *testing.T) {
	inHousehold(t, func(s *story) {
		_, err := s.laptop.try("one\ntwo\n", "set", "bank", "--field", "notes")
		must(s.T, err)
		s.openBank()
		s.click("Edit")
		s.enter("Password", " ")
		s.enter("Notes", webdriver.Enter)
		s.clickIn(".edited[data-field=notes] button", "Show")
		s.holds(element("label", "Notes") + `.control.value.startsWith("one")`)
		s.insert("Notes", "three\n")
		s.click("Save")
		s.sees("Changed.")
		for field, want := range map[string]string{"password": "the bank's password", "notes": "one\ntwo\nthree\n"} {
			if got, err := s.laptop.try("", "get", "bank", "--field", field); got != want {
				s.Errorf("%s is %q, want %q (%v)", field, got, want, err)
			}
		}
	})
}

func TestAGeneratedPasswordIsNotDroppedInSilence(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openBank()
		const mayLeave = `dispatchEvent(new Event("beforeunload", {cancelable: true}))`
		s.holds(mayLeave)
		s.generatePassword()
		s.holds("!" + mayLeave)
		s.holds("(document.activeElement.blur(), true)")
		s.Type(escape + escape + escape)
		s.holds(element("label", "Password") + `.control.value !== ""`)

		s.laptop.run("lock")
		s.sees("was not saved")
		s.givePassphrase()
		s.sees("Records")
		s.click("Close")
		s.seesNo("was not saved")

		s.find("bank", "bank")
		s.generatePassword()
		s.stopLaptop()
		s.sees("not connected")
		s.sees("was not saved")
	})
}

func TestAKeyActsOnTheRowThatHasTheFocus(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.laptop.set("mail", "the mail's password")
		signal := s.openBank()
		s.holds(`(window.copied = "", navigator.clipboard.write = ([item]) => item.getType("text/plain").then(b => b.text()).then(text => window.copied += text), true)`)
		s.Type("/mail")
		s.holds(`document.querySelector(".item").value === "mail"`)
		s.Type(arrowDown + "c")
		s.holds(`window.copied === "the mail's password"`)
		s.holds(`document.querySelector(".toast").textContent.startsWith("Copied from mail.")`)

		// The rows of the last search are not the ones that are meant.
		s.holds(`(window.copied = "", true)`)
		resume := suspended(s.T, signal)
		s.Type("/bank" + arrowDown + "c")
		resume()
		s.holds(`document.activeElement.matches(".item[value=bank]")`)
		s.Type("c")
		s.holds(`window.copied === "the bank's password"`)
	})
}

func TestNoSecretStaysOnAPageWhoseProcessIsSuspended(t *testing.T) {
	t.Parallel()
	for _, process := range []string{"ui", "daemon"} {
		t.Run(process, func(t *testing.T) {
			inHousehold(t, func(s *story) {
				t := s.T
				signals := map[string]func(os.Signal) error{}
				if process == "daemon" {
					signals["daemon"] = rig.Background(t, s.laptop.command("daemon")).Signal
					webdriver.Until(t, func() error { _, err := os.Stat(s.laptop.path("vault/control.sock")); return err })
				}
				signals["ui"] = s.openBank()
				s.click("Show")
				s.sees("the bank's password")
				s.generatePassword()

				s.holds(`import("./controls.js").then(c => (window.controls = c, window.asked = c.dialog(""), true))`)
				resume := suspended(t, signals[process])
				s.sees("does not answer")
				s.seesNo("the bank's password")
				// Long work, such as an import on a phone, ends just before the silence does.
				s.holds(`(asked.close(), controls.tell("Its answer"), true)`)
				resume()
				s.seesNo("does not answer")
				must(t, s.Is(`[...document.querySelectorAll("dialog:modal")].map(e => e.querySelector("h2")?.textContent).join()`, "Edit bank,Its answer"))
				s.click("Close")
				s.holds(element("label", "Password") + `.control.value !== ""`)
				s.click("Cancel")

				resume = suspended(t, signals[process])
				s.click("Lock")
				s.sees("Locking")
				s.seesNo("the bank's password")
				s.holds(`(setTimeout(() => location.replace("about:blank"), 500), true)`)
				s.holds(`location.href === "about:blank"`)
				resume()
				must(t, os.Remove(s.laptop.path("passphrase")))
				s.until("lock", func() error {
					if _, err := s.laptop.try("", "get", "bank"); err == nil {
						return os.ErrExist
					}
					return nil
				})
			})
		})
	}
}

func TestALockClearsAnyNumberOfTabs(t *testing.T) {
	inHousehold(t, func(s *story) {
		s.openBank()
		s.holds(`(window.tabs ??= Array.from({length: 7}, () => open("/")), true)`)
		s.holds(`tabs.every(tab => tab.document.body.textContent.includes("bank"))`)
		s.holds(`(document.querySelector(".lock").click(), true)`)
		s.holds(`tabs.every(tab => tab.document.body.textContent.includes("Unlock your vault"))`)
	})
}

func TestWorkThatWasSentIsNeitherCancelledNorDenied(t *testing.T) {
	inHousehold(t, func(s *story) {
		signal := s.openBank()
		s.generatePassword()
		// The request goes out, and its answer never comes.
		s.holds(`(send => (window.fetch = (to, how) => to === "/api/save" ? (send(to, how), new Promise(() => {})) : send(to, how), true))(fetch)`)
		s.click("Save")
		s.holds(element("button", "Cancel") + ".disabled")
		s.Type(escape + escape)
		s.holds(`document.querySelector("dialog").open`)
		must(s.T, signal(os.Kill))
		s.sees("not connected")
		s.sees("may or may not have been done")
	})
}
