package page_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

const (
	bank    = "Money/First Bank"
	hostile = `<img src=x onerror="document.title=1"><b>bold`
)

// story is an owner with a laptop and a desktop that he uses by the page, and a phone that he uses by the command.
type story struct {
	person
	laptop, desktop, phone  machine
	serving                 *rig.Process
	servers, paperKey       string
	address                 string // of the laptop's page
	stranger                string // another site on this machine
	laptopTab, desktopTab   string
	stopLaptop, stopDesktop func()
}

// browsers has a place for each that runs. Some fifty at once would starve the tests of other packages.
var browsers = make(chan struct{}, 4)

// inEachBrowser runs, in each browser, a story that begins with servers and machines that have no vault.
func inEachBrowser(t *testing.T, test func(*story)) {
	testrun.Long(t)
	t.Parallel()
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		browsers <- struct{}{}
		t.Cleanup(func() { <-browsers })
		s := &story{laptop: newMachine(t), desktop: newMachine(t), phone: newMachine(t)}
		s.servers, s.serving = newMachine(t).serves()

		// This is also the proxy, at which the browser's own requests end.
		stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodConnect {
				w.WriteHeader(http.StatusForbidden)
			}
			fmt.Fprint(w, "<!doctype html><title>Stranger</title><p>Hello")
		}))
		t.Cleanup(stranger.Close)
		s.stranger = stranger.URL + "/"
		s.Browser = kind.Start(t, stranger.Listener.Addr().(*net.TCPAddr), s.laptop.home)
		test(s)
	})
}

func TestThePageFromFirstUseToLast(t *testing.T) {
	if _, err := exec.LookPath("zbarimg"); err != nil {
		t.Skip(err)
	}
	inEachBrowser(t, func(s *story) {
		s.address, s.stopLaptop = s.laptop.ui()
		for _, step := range []func(){
			s.openThroughAPrivateFile, s.makeAVault, s.addRecordsByKeyboard, s.pairThePhoneByItsQRCode, s.importAttachAndExport, s.settleAConflict,
			s.restoreAnOldValue, s.joinOnTheDesktop, s.removeThePhoneAfterAnAlarm, s.acceptItsHeldEdit, s.changeWhatItKnew, s.confirmOnTheDesktop,
			s.overruleAndRejoin, s.renewACopy, s.allowABrowser, s.chooseAPasskey, s.keepStrangersOut, s.lockAndStop,
		} {
			step()
		}
	})
}

func (s *story) openThroughAPrivateFile() {
	var file string
	webdriver.Until(s.T, func() (err error) { file, err = os.Readlink(s.laptop.path("opened")); return err })
	info, err := os.Stat(file)
	must(s.T, err)
	if _, code, _ := strings.Cut(s.address, "#"); strings.Contains(file, code) || info.Mode() != 0o600 {
		s.Fatalf("the browser was given %q, with the mode %v", file, info.Mode())
	}
	s.laptopTab = s.Visit("file://" + file)
	s.sees("Welcome")
	s.holds(`location.hash === ""`)
	s.look("welcome")
}

func (s *story) makeAVault() {
	s.click("Make a new vault")
	s.choose("Server list", s.servers)
	s.enter("Passphrase", "Summer2024!")
	s.sees("That is weak")
	s.look("weak")
	s.enter("Name of this device", "laptop"+webdriver.Tab+passphrase+webdriver.Tab+passphrase)
	s.seesNo("That is weak")
	s.look("create")
	s.click("Continue")
	s.paperKey = s.read(".paper-key")
	s.look("paper-key")
	s.holds(`(Object.defineProperty(document, "hidden", { value: true, configurable: true }), document.dispatchEvent(new Event("visibilitychange")), delete document.hidden)`)
	s.holds(`!document.querySelector(".paper-key li")`)
	s.click("Show the words")
	s.holds(`!!document.querySelector(".paper-key li")`)
	s.click("I have written")
	for i := range 3 {
		var n int
		label := s.read(fmt.Sprintf("label:nth-of-type(%d) > span", i+1))
		_, err := fmt.Sscanf(label, "Word %d", &n)
		must(s.T, err)
		s.enter(label, strings.Fields(s.paperKey)[n-1])
	}
	s.click("Make the vault")
	s.sees("No records yet")
	s.look("empty")
}

func (s *story) find(words, heading string) {
	s.Helper()
	s.holds(`!document.querySelector("dialog")`)
	s.click("Records")
	s.Type("/" + words + webdriver.Enter)
	s.holds(fmt.Sprintf(`document.querySelector(".record h1")?.textContent === %q`, heading))
}

func (s *story) addRecordsByKeyboard() {
	s.Type(webdriver.Tab) // out of the search box
	for _, path := range []string{hostile, bank} {
		s.Type("n" + path + webdriver.Tab + "ada" + webdriver.Tab + "first" + webdriver.Enter)
		s.holds(`!document.querySelector("dialog")`)
	}
	s.find("bold", hostile)
	s.holds(`!document.querySelector("main img, main b") && document.title === "Keystead"`)
	s.find("bank", "First Bank")
	s.Type("c")
	s.holds(`navigator.clipboard.readText().then(text => text === "first")`)
	s.seesNo("first")
	s.read(".record .badge.warning")
	s.sees("local-only")
}

// admit answers the invitation that is open on the laptop.
func (s *story) admit(name string) {
	s.Helper()
	s.sees(name + " asks to join")
	s.click("Yes, pair it")
	s.sees(name + " is paired, and holds the whole vault")
	s.click("Done")
}

func (s *story) invite() (code string) {
	s.Helper()
	s.Show(s.laptopTab)
	s.click("Devices", "Pair a device")
	s.givePassphrase()
	return s.read(".invitation")
}

func (s *story) pairThePhoneByItsQRCode() {
	s.invite()
	s.look("invite")
	s.Screenshot(s.phone.path("camera.png"))
	code, err := output(exec.Command("zbarimg", "--quiet", "--raw", "--nodbus", "-Sdisable", "-Sqrcode.enable", s.phone.path("camera.png")), "")
	must(s.T, err)
	joined := webdriver.Begin(s.T, "the phone to join", func() error { _, err := s.phone.try(code, "join", "--name", "phone"); return err })
	s.admit("phone")
	joined()
	s.sees("Last heard")
	s.sees("Your edits are synced")
}

func (s *story) downloaded(name, want string) {
	s.Helper()
	s.until("download "+name, func() error {
		if got, err := os.ReadFile(s.laptop.path(name)); !strings.Contains(string(got), want) {
			return fmt.Errorf("it has %q (%v)", got, err)
		}
		return nil
	})
}

func (s *story) importAttachAndExport() {
	s.click("Tools")
	s.look("tools")
	s.click("Import")
	s.choose("File", s.phone.write("logins.csv", "name,url,username,password\nLibrary,https://library.example,ada.l,quiet please\nMail,https://mail.example,ada@mail.example,stamp\n"))
	s.click("Continue")
	s.sees("2 records to add")
	s.click("Import")
	s.sees("Added 2 records")
	s.click("Close", "Records", "Attach")
	s.choose("File", s.phone.write("card.html", "<script>alert(1)</script>"))
	s.click("Attach")
	s.sees("Attachment, 25 bytes")
	s.click("Save")
	s.downloaded("card.html", "<script>alert(1)</script>")

	s.click("Tools", "Export")
	s.enter("Password for the file", "outer"+webdriver.Tab+"outer")
	s.sees("That is weak")
	s.givePassphrase()
	s.click("Save the file")
	s.downloaded("keystead-export.kdbx", "\x03\xd9\xa2\x9a")
}

// syncs has a machine sync until the page shows something.
func (s *story) syncs(m machine, text string) {
	s.Helper()
	s.until("sync", func() error {
		m.sync()
		return s.Is(fmt.Sprintf("document.body.innerText.includes(%q)", text), "true")
	})
}

func (s *story) settleAConflict() {
	s.phone.set(bank, "from the phone")
	s.click("Records", "Edit")
	s.enter("Password", "from the page")
	s.look("edit")
	s.click("Save")
	s.sees("edits local-only")
	s.syncs(s.phone, "Your edits are synced")
	s.read(".record .badge.good")
	s.sees("Two devices changed this record")
	s.look("record")
	s.click("Compare")
	s.sees("Keep this")
	s.seesNo("from the p")
	s.click("Show")
	s.sees("Hide")
	s.click("Show")
	s.sees("from the page")
	s.sees("from the phone")
	s.look("conflict")
	s.clickIn(".side:not(:has(.badge)) button", "Keep this")
	s.sees("Nothing needs you")
	s.phone.gets(bank, "from the phone")
}

func (s *story) restoreAnOldValue() {
	s.click("Records")
	s.seesNo("Two devices changed this record")
	s.click("History")
	s.sees("Restore")
	s.look("history")
	s.clickIn(".history .line:nth-last-child(-n+2) button", "Restore")
	s.phone.gets(bank, "first")
}

// compareAndAdmit lets in the desktop, whose page has just been given a code.
func (s *story) compareAndAdmit() {
	s.Helper()
	check := s.read(".check")
	s.Show(s.laptopTab)
	if other := s.read(".check"); other != check || check == "" {
		s.Fatalf("the check codes are %q and %q", check, other)
	}
	s.admit("desktop")
	s.Show(s.desktopTab)
	s.sees("First Bank")
}

func (s *story) joinOnTheDesktop() {
	code := s.invite()
	s.click("Copy the code")
	s.holds(fmt.Sprintf(`navigator.clipboard.readText().then(text => text === %q)`, code))
	s.openDesktop()
	s.click("Join my vault")
	s.paste("Code", code)
	s.enter("Name of this device", "desktop"+webdriver.Tab+passphrase+webdriver.Tab+passphrase+webdriver.Enter)
	s.compareAndAdmit()
	s.Show(s.laptopTab)
	s.look("devices")
}

func (s *story) openDesktop() {
	address, stop := s.desktop.ui("--no-open")
	s.desktopTab, s.stopDesktop = s.Visit(address), stop
}

func (s *story) reopenDesktop() {
	s.openDesktop()
	s.givePassphrase()
	s.sees("First Bank")
}

func (s *story) paste(label, text string) {
	s.holds(fmt.Sprintf("(%s.control.value = %q, true)", element("label", label), text))
}

func (s *story) removeThePhoneAfterAnAlarm() {
	clone := s.phone.clone()
	s.phone.set("one history", "a")
	clone.set("another history", "b")
	s.click("Records")
	s.phone.sync()
	s.laptop.gets("one history", "a")
	s.syncs(clone, "signed two different histories")
	// This edit reaches only the desktop before the removal.
	s.phone.set(bank, "late")
	s.stopDesktop()
	s.phone.run("bundle", "write", s.phone.path("stick"))
	s.desktop.run("bundle", "read", s.phone.path("stick"))
	s.look("banner")
	s.click("See what to do")
	s.sees("Every edit that reaches this device is kept")
	s.look("alarm")
	s.click("Remove phone")
	s.enter("This device's passphrase", "x"+webdriver.Enter)
	s.sees("Wrong passphrase")
	s.look("remove")
	s.paste("This device's passphrase", "")
	s.givePassphrase()
	s.click("Close")
}

func (s *story) acceptItsHeldEdit() {
	s.reopenDesktop()
	s.Show(s.laptopTab)
	s.sees("Edits by phone")
	s.laptop.getsBesideHeld(bank, "first")
	s.holds(`!/\blate\b/.test(document.body.innerText)`)
	s.clickIn(".held .side:last-child button", "Show")
	s.holds(`/\blate\b/.test(document.body.innerText)`)
	s.look("held")
	s.click("Accept")
	s.laptop.gets(bank, "late")
}

func (s *story) changeWhatItKnew() {
	s.click("Records")
	s.shelf("audit")
	s.sees(`known to the removed device "phone"`)
	s.clickIn(".rows button", "Library")
	s.sees("library.example")
	s.look("audit")
	s.laptop.set("Library", "plinth gravel otter mauve tundra")
	s.holds(`/exposed/.test(document.querySelector(".rows").textContent) && !/Library/.test(document.querySelector(".rows").textContent)`)
	s.laptop.set("Library", "quiet please")
	s.holds(`/Libraryexposed/.test(document.querySelector(".rows").textContent)`)
	s.shelf("")
}

func (s *story) confirmOnTheDesktop() {
	s.Show(s.desktopTab)
	s.click("Review")
	s.sees("Was this your doing?")
	s.holds(`![...document.querySelectorAll(".finding")].some(e => e.innerText.includes('removed "phone"'))`)
	s.look("confirm")
	s.click("Yes, it was")
	s.givePassphrase()
	s.seesNo("Was this your doing?")
	s.seesNo(`removed "phone"`)
}

func (s *story) overruleAndRejoin() {
	s.Show(s.laptopTab)
	s.click("Devices")
	s.sees("Removed by laptop")
	s.click("Remove")
	s.sees("Remove desktop for good?")
	s.click("Use the paper key", "Continue")
	s.paste("Paper key", s.paperKey)
	s.look("roll")
	s.givePassphrase()
	s.click("Close")
	code := s.invite()
	s.Show(s.desktopTab)
	s.click("Pair again")
	s.paste("Code", code)
	s.enter("Name of this device", "desktop"+webdriver.Tab+passphrase+webdriver.Enter)
	s.compareAndAdmit()
}

// renewACopy has the desktop's own alarm lead to new keys, after a copy of it has signed an edit.
func (s *story) renewACopy() {
	s.stopDesktop()
	clone := s.desktop.clone()
	clone.set("from the copy", "c")
	s.desktop.set("from the desktop", "d")
	clone.sync()
	s.laptop.gets("from the copy", "c")
	s.reopenDesktop()
	s.click("See what to do", "Give this device new keys")
	s.clickIn("label > span", "It was copied")
	s.click("Continue")
	s.givePassphrase()
	s.Show(s.laptopTab)
	s.sees("desktop-2")
}

func (s *story) allowABrowser() {
	allowed := webdriver.Begin(s.T, "the request to be allowed", func() error {
		client := daemon.NewGuest(daemon.Config{Options: keystead.Options{Dir: s.laptop.path("vault"), Version: "keystead " + release.Build()}})
		defer func() { _ = client.Release() }()
		_, err := daemon.AwaitApproval.Call(s.Context(), client, daemon.Approval{Kind: "browser", Name: "firefox-1", Caution: "its version cannot be read"})
		return err
	})
	s.sees("A browser asks")
	s.click("Review")
	s.sees("Its version cannot be read")
	s.click("Allow")
	s.read("dialog .note.warning")
	s.givePassphrase()
	allowed()
}

func (s *story) keepStrangersOut() {
	s.holds(`document.cookie === "" && localStorage.length === 0`)
	s.holds(`(() => { try { document.createElement("p").innerHTML = "<b>" } catch { return true } })()`)
	s.holds(fmt.Sprintf(`fetch(%q, {mode: "no-cors"}).then(() => false, () => true)`, s.stranger))

	s.Visit(s.address)
	s.sees("this address has been used already")

	s.Open(s.stranger)
	origin, _, _ := strings.Cut(s.address, "#")
	for _, address := range []string{s.stranger + "framed", origin} {
		s.holds(fmt.Sprintf(`new Promise(done => document.body.append(Object.assign(document.createElement("iframe"), {src: %q, onload: () => done(true)})))`, address))
	}
	if titles := s.FrameTitles(); len(titles) != 2 || titles[0] != "Stranger" || titles[1] == "Keystead" {
		s.Errorf("the stranger's frames show %q", titles)
	}

	s.Show(s.laptopTab)
	s.holds(`(window.old = true, setTimeout(() => location.reload()), true)`)
	s.holds(`!window.old`)
	s.sees("First Bank")
}

func (s *story) lockAndStop() {
	s.find("library", "Library")
	s.click("Show")
	s.sees("quiet please")
	s.click("Edit")
	s.enter("Notes", "half typed")
	_, err := s.laptop.try("", "lock")
	must(s.T, err)
	s.sees("Unlock your vault")
	s.holds(`!document.querySelector("dialog, textarea") && !/quiet please|Library/.test(document.documentElement.outerHTML)`)
	s.look("locked")
	s.givePassphrase()
	s.sees("Library")

	s.stopLaptop()
	s.sees("This page is not connected")
	s.seesNo("Library")
	if _, err := os.Stat(s.laptop.path("opened")); err == nil {
		s.Error("the file that opened the page is still there")
	}
}
