package browser

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/extension"
	"keystead.example/keystead/internal/app/page"
	"keystead.example/keystead/internal/app/webapp/wasmbuild"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/kit"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

const (
	bank    = "http://bank.test"
	codeKey = "JBSWY3DPEHPK3PXP"
)

// takenOver stands for a site that has gained control of the extension's script in its page. The title says what that got.
const takenOver = `
if (location.pathname === "/taken") addEventListener("load", () => {
	const port = chrome.runtime.connect({ name: "device" });
	port.onMessage.addListener(() => (document.title = "answered"));
	port.onDisconnect.addListener(() => chrome.runtime.sendMessage({ ask: "unsaved" }, (got) => (document.title ||= "refused " + (got ?? "twice"))));
	port.postMessage({ id: 1, action: "site-logins", line: '{"input": {"address": "http://bank.test"}}\n' });
});`

// surfer is an owner with a laptop, and a browser that has the extension. He uses the mouse on sites and in the chooser.
type surfer struct {
	owner
	b      *webdriver.Browser
	files  extension.Files
	laptop *keystead.Vault
	vault  string // the address of the extension's page
	site   string // the tab that he browses in
}

func TestTheExtension(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	built, bin := t.TempDir(), t.TempDir()
	wasmtest.WatchSources(t, wasmbuild.Program)
	must(0, wasmbuild.Into(t.Context(), built, 0))
	must(0, rig.Build(t.Context(), "", bin, "cmd/keystead-server"))
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		var packed bytes.Buffer
		files := must(extension.New(os.DirFS(built), extension.Family(kind)))
		files["site.js"] = append(files["site.js"], takenOver...)
		must(0, files.Zip(&packed))
		b := kind.StartWith(t, serveSites(t), t.TempDir(), packed.Bytes())
		s := &surfer{owner: owner{t, b}, b: b, files: files}
		s.pair(startServers(t, filepath.Join(bin, "keystead-server")))
		for _, step := range []func(){
			s.findFields, s.fillALogin, s.fillACode, s.giveStrangersNothing, s.coverTheChooser, s.saveANewLogin, s.signInInTwoSteps, s.changeAPassword,
			s.keepWhatWasTyped, s.changeAnotherAccount, s.keepWhatFormsSend, s.fillTheTappedField, s.outlastAFlood, s.outlastTheWorker, s.warnOfOlderPasswords,
			s.carryAFile, s.lockOutOfSight, s.fillInABlankWindow, s.stopTheBackground, s.startWithNoEvent, s.unlockByFingerprint, s.surviveACrash,
		} {
			step()
		}
	})
}

// serveSites is a proxy that answers for every site itself. A page's query names its frame.
func serveSites(t *testing.T) *net.TCPAddr {
	const login = `<input id=search type=search><form method=post action=/in><p><input id=user name=user><p><input id=password type=password>
		<input id=trap type=password style="opacity:0"><p><button id=send>Sign in</button></form>`
	pages := map[string]string{
		"/login": login, "/upload": login, "/in": "Welcome", "/taken": "",
		"/name": `<form method=post action=/secret><input id=user name=user></form>`,
		"/secret": `<dialog id=box><p><input id=password type=password><button id=show onclick="password.type='text'">Show</button>
			<p><button id=send>Next</button></dialog><script>box.showModal()</script>`,
		"/hash": strings.Replace(login, "id=send", `id=send onclick="password.value = btoa(password.value)"`, 1),
		"/own":  regexp.MustCompile(`<meta name="application-name".*`).FindString(string(must(page.Files.ReadFile("web/index.html")))) + login,
		"/flood": `<form id=f onsubmit="return false">` + boxes + `</form><button id=send onclick="for (let i = 0; i < 200; i++) {
			user.value = i; password.focus(); document.execCommand('insertText', false, 'x'); f.requestSubmit() }">Accept</button>`,
		"/pin":    `<form method=post action=/in><input id=pin type=password></form>`,
		"/code":   `<form><input id=code autocomplete=one-time-code></form>`,
		"/change": `<div><p><input id=old type=password><p><input id=new type=password><p><input id=again type=password><p><div role=button id=send>Change</div></div>`,
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page, ok := pages[r.URL.Path]
		if r.URL.Path == "/" {
			page, ok = trialPage(r.Host)
		}
		if !ok || !strings.HasSuffix(r.Host, ".test") {
			http.NotFound(w, r)
			return
		}
		switch r.URL.Path {
		case "/upload":
			w.Header().Set("Content-Security-Policy", "sandbox allow-scripts allow-forms")
		case "/login":
			w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-src *; style-src-attr 'unsafe-inline'")
		}
		if r.URL.RawQuery != "" {
			page += fmt.Sprintf(`<iframe width=400 height=280 src="http://%s/login#framed"></iframe>`, r.URL.RawQuery)
		}
		w.Header().Set("Content-Type", "text/html")
		_, _ = io.WriteString(w, `<!doctype html><body style="margin-top:80px">`+page)
	}))
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().(*net.TCPAddr)
}

func (s *surfer) pair(servers []byte) {
	options := keystead.Options{Dir: s.TempDir(), StateDir: s.TempDir(), Network: keystead.Network{TCPOnly: true, NoPush: true}}
	var err error
	s.laptop, _, err = keystead.Create(bounded(s.T), options, keystead.Setup{Name: "laptop", Passphrase: passphrase, Servers: servers})
	must(0, err)
	s.Cleanup(func() { _ = s.laptop.Close() })
	must(s.laptop.Put(keystead.Change{Path: "Bank", Set: map[string]string{"url": bank, "username": "ann", "password": "first secret", "totp": codeKey}}))
	s.laptop.Connect()

	s.vault = s.b.Enter("/index.html").URL // Installing opens it.
	invitation := must(s.laptop.Invite())
	s.click("Join my vault")
	s.fill("Code", invitation.Code, "Name of this device", "phone", "Passphrase", string(passphrase), "Passphrase again", string(passphrase))
	s.click("Join")
	must(invitation.Wait(bounded(s.T), func(n keystead.Newcomer) bool {
		s.sees(n.Check)
		return n.Browser != nil && n.Browser.Origin == ""
	}))
	s.reads("Bank", "first secret")
	s.site = s.Open(bank + "/in")
}

func (s *surfer) visit(address string) {
	s.Helper()
	s.Show(s.site)
	must(0, s.b.Call("browsingContext.navigate", object{"context": s.site, "url": address, "wait": "complete"}, nil))
}

// tap clicks something on a site: an ID, a class or a text.
func (s *surfer) tap(name string) {
	s.Helper()
	webdriver.Until(s.T, func() error { return s.b.Click(name) })
}

// openChooser taps a field, and then the button that comes up beside it.
func (s *surfer) openChooser(field string) {
	s.Helper()
	s.tap(field)
	s.tap("keystead-key")
	s.b.Enter("/chooser.html")
}

// press presses one of the chooser's buttons.
func (s *surfer) press(text string) {
	s.Helper()
	webdriver.Until(s.T, func() error {
		_, missing := s.b.Find("/chooser.html")
		if err := s.b.ClickOn(element("button", text)); err != nil && missing == nil {
			shown, _ := s.Text("() => document.body.innerText")
			return fmt.Errorf("%q: %w; the chooser says:\n%s", text, err, shown)
		}
		return nil // The click may have closed it.
	})
}

// leaveChooserBy presses a button that closes the chooser.
func (s *surfer) leaveChooserBy(text string) {
	s.Helper()
	s.press(text)
	webdriver.Until(s.T, func() error {
		if _, err := s.b.Find("/chooser.html"); err == nil {
			shown, _ := s.Text("() => document.body.innerText")
			return errors.New("the chooser stays, and says:\n" + shown)
		}
		return nil
	})
	s.Show(s.site)
}

// has requires the values of all of a frame's fields, joined by commas.
func (s *surfer) has(values string) {
	s.Helper()
	s.is(`[...document.querySelectorAll("input")].map(box => box.value).join()`, values)
}

// is does not wait.
func (s *surfer) is(expression string, oneOf ...string) {
	s.Helper()
	if err := s.b.Is(expression, oneOf...); err != nil {
		s.Fatal(err)
	}
}

func (s *surfer) laptopGets(path, password string) {
	s.Helper()
	webdriver.Until(s.T, func() error {
		if r, err := s.laptop.Get(path); err != nil || r.Fields["password"] != password || len(r.Conflicts) > 0 {
			return errors.Join(err, fmt.Errorf("the laptop has %+v", r))
		}
		return nil
	})
}

const noLogin = ",,,"

func (s *surfer) fillALogin() {
	s.visit("http://www.bank.test/login")
	s.tap("password")
	webdriver.Until(s.T, func() error { return s.b.Shows("keystead-key") })
	s.has(noLogin)
	s.tap("keystead-key")
	s.b.Enter("/chooser.html")
	s.sees("Fill in ann")
	s.is(`document.querySelector(".note")`, "null")
	s.b.Enter("www.bank.test")
	s.has(noLogin) // Even a tap on that button gives the page nothing.
	s.b.Enter("/chooser.html")
	s.leaveChooserBy("Fill in ann")
	s.has(",ann,first secret,")
	s.tap("send")
	s.sees("Welcome")
}

func (s *surfer) fillACode() {
	s.visit(bank + "/code")
	s.openChooser("code")
	if s.sees("One-time code of ann"); s.b.Is(element("button", "Save")+" ?? 'none'", "none") != nil {
		s.Error("it offers to save the login that it has filled in")
	}
	before := must(kit.OneTimeCode(codeKey, time.Now())).Code
	s.leaveChooserBy("One-time code of ann")
	s.is("code.value", before, must(kit.OneTimeCode(codeKey, time.Now())).Code)
}

func (s *surfer) getsNoLogin(site string) {
	s.Helper()
	s.openChooser("password")
	s.sees("The vault has no login for this site")
	s.is(`document.querySelector("h2").textContent`, site)
	s.leaveChooserBy("Close")
}

func (s *surfer) giveStrangersNothing() {
	s.visit("http://bank.test.firstbank.test/login")
	s.getsNoLogin("http://bank.test.firstbank.test")
	s.has(noLogin)

	s.visit("http://evil.test/taken")
	s.holds("document.title")
	s.is("document.title", "refused twice")
	if _, err := s.try(fmt.Sprintf("await fetch(%q, {mode: 'no-cors'})", s.vault)); err == nil {
		s.Error("a site can load the extension's page")
	}

	// The bank shows what others have uploaded in a sandbox. The toolbar's button opens the chooser for all frames of a tab.
	for path, shown := range map[string]string{"/login?evil.test": "http://bank.test,http://evil.test", "/upload": ""} {
		s.showVault()
		tab := s.until(fmt.Sprintf("return (await (globalThis.browser ?? chrome).tabs.create({ url: %q })).id", bank+path+"#whole"))
		s.b.Enter(path + "#whole")
		s.holds(`document.readyState === "complete" && document.querySelector("input")`)
		s.b.Enter(s.vault)
		s.until(`await (globalThis.browser ?? chrome).tabs.create({ url: "chooser.html?tab=` + tab + `" })`)
		s.b.Enter("/chooser.html")
		s.sees("Your edits are synced")
		time.Sleep(300 * time.Millisecond) // for a frame that should not be listed
		s.holds(fmt.Sprintf(`[...document.querySelectorAll("h2")].map(h => h.textContent).sort().join() === %q`, shown))
		s.leaveChooserBy("Close")
	}

	// A stranger's frame in the bank's page gets nothing, not even when the page is filled.
	s.visit(bank + "/login?evil.test")
	s.b.Enter("#framed")
	s.getsNoLogin("http://evil.test")
	s.openChooser("password")
	s.leaveChooserBy("Fill in ann")
	s.has(",ann,first secret,")
	s.b.Enter("#framed")
	s.has(noLogin)

	// Nor does a stranger's page that frames the bank's.
	s.visit("http://evil.test/login?bank.test")
	s.b.Enter("#framed")
	s.openChooser("password")
	s.sees("inside a page of http://evil.test")
	s.leaveChooserBy("Fill in ann")
	s.has(noLogin)
	s.b.Enter("#framed")
	s.has(",ann,first secret,")

	// Nor a page that has taken the bank's place while the owner chose.
	s.visit(bank + "/login")
	s.openChooser("password")
	s.sees("Fill in ann")
	s.visit("http://evil.test/login")
	s.Show(s.b.Enter("/chooser.html").ID)
	s.press("Fill in ann")
	s.sees("The page has changed")
	s.leaveChooserBy("Close")
	s.has(noLogin)
}

func (s *surfer) acceptTheOffer() {
	s.Helper()
	s.tap("Save it")
	s.b.Enter("/chooser.html")
}

func (s *surfer) signIn(site, name, password string) {
	s.visit(site + "/login")
	s.tap("user")
	s.b.Type(name + webdriver.Tab + password + webdriver.Enter)
	s.sees("Welcome")
}

func (s *surfer) saveANewLogin() {
	s.signIn("http://shop.test", "bob", "typed")
	s.acceptTheOffer()
	s.press("Save as a new login")
	s.sees("The login is saved")
	s.leaveChooserBy("Close")
	s.laptopGets("web/http/shop.test/bob", "typed")
	s.holds(`!document.querySelector(".keystead-offer")`)

	// A right guess looks to the page as a wrong one does.
	s.signIn("http://shop.test", "bob", "typed")
	s.acceptTheOffer()
	s.sees("has this login already")
	s.press("Good")
	s.sees("Nothing was changed")
	s.leaveChooserBy("Close")
}

func (s *surfer) changeAPassword() {
	s.visit(bank + "/change")
	s.openChooser("old")
	s.leaveChooserBy("Fill in ann")
	s.openChooser("new")
	s.leaveChooserBy("Make a new password")
	made := s.until("return again.value")
	if s.has("first secret," + made + "," + made); len(made) < 20 {
		s.Fatalf("it made %q", made)
	}
	s.laptopGets("generated/http/bank.test", made)

	// The site loads its form again, and the draft goes back where it was.
	s.visit(bank + "/change")
	s.openChooser("old")
	s.leaveChooserBy("Fill in ann")
	s.openChooser("old")
	s.leaveChooserBy("Fill in generated/")
	s.has("first secret," + made + "," + made)
	s.tap("send")
	s.acceptTheOffer()
	s.press("Update ann")
	s.sees("The login is saved")
	s.leaveChooserBy("Close")
	s.laptopGets("Bank", made)
}

func (s *surfer) showVault() { s.Show(s.b.Enter(s.vault).ID) }

// carryAFile sends one in several pieces to the device, and takes it back.
func (s *surfer) carryAFile() {
	s.showVault()
	s.until(`const { call } = await import("./api.js"), { carry } = await import("./carrier.js");
		const file = new Uint8Array(1_200_000).map((_, i) => i % 251), now = () => call("record", { path: "Bank" });
		await call("attach", { version: (await now()).version, name: "scan" }, { file });
		const line = JSON.stringify({ input: { path: "Bank", id: (await now()).id, name: "scan" } }) + "\n";
		const back = await (await carry("attachment", line, undefined, new AbortController().signal)).bytes();
		if (back.toBase64() !== file.toBase64()) throw new Error(new TextDecoder().decode(back.slice(0, 200)))`)
}

// inBackground runs a script in the page that holds the device, whose window it calls `keeper`.
func (s *surfer) inBackground(script string) {
	s.Helper()
	if s.b.Kind == webdriver.Chromium {
		s.b.RunOffscreen("/offscreen.html", "{const keeper = window;"+script+"}")
	} else {
		s.b.Enter(s.vault)
		s.until("const keeper = await browser.runtime.getBackgroundPage();" + script)
	}
}

// lockOutOfSight stops the timers, as a phone does, by moving only the background's clock.
func (s *surfer) lockOutOfSight() {
	hideFor := func(minutes string) {
		s.showVault()
		s.until(`Object.defineProperty(document, "hidden", { value: true, configurable: true }); document.dispatchEvent(new Event("visibilitychange"));` + calling("events", 0))
		s.inBackground("const now = keeper.Date.now, ahead = 60000 * " + minutes + "; keeper.Date.now = () => now() + ahead")
		s.b.Enter(s.vault)
	}
	hideFor("4")
	s.reads("Bank", must(s.laptop.Get("Bank")).Fields["password"])
	hideFor("1")
	s.sees("Unlock your vault")
	s.visit("http://shop.test/login")
	s.unlockAndFill("bob", ",bob,typed,")
}

func (s *surfer) stopTheBackground() {
	s.showVault()
	s.save("Last", "Last")
	if s.b.Kind == webdriver.Chromium {
		s.until("await chrome.offscreen.closeDocument()")
	} else {
		s.inBackground("keeper.location.reload()")
	}
	s.sees("This page is not connected")
	s.leaveBy(element("button", "Open it again") + ".click()")
	s.unlock()
	s.reads("Last", "Last")
}

func (s *surfer) unlockByFingerprint() {
	if s.b.AddAuthenticator(); s.b.Kind == webdriver.Firefox { // Its virtual one counts as a security key, and not as part of the device.
		s.until(`const create = navigator.credentials.create.bind(navigator.credentials);
			navigator.credentials.create = (options) => (delete options.publicKey.authenticatorSelection.authenticatorAttachment, create(options))`)
	}
	s.click("Tools", "Fingerprint or face")
	s.fill("This device's passphrase", string(passphrase))
	s.click("Set it up")
	s.sees("now unlocks this device")
	s.click("Lock", "Use fingerprint")
	s.reads("Last", "Last")
}

func (s *surfer) unlockAndFill(name, values string) {
	s.Helper()
	s.openChooser("password")
	s.fill("This device's passphrase", string(passphrase))
	s.click("Unlock")
	s.leaveChooserBy("Fill in " + name)
	s.has(values)
}

// surviveACrash kills the browser as soon as a save is confirmed, with no other device to have taken it.
func (s *surfer) surviveACrash() {
	s.laptop.Disconnect()
	s.signIn("http://mail.test", "cy", "kept")
	s.acceptTheOffer()
	s.press("Save as a new login")
	s.sees("The login is saved")
	s.b = s.b.Crash()
	s.tabs = s.b
	s.site = s.Open("http://mail.test/login")
	s.unlockAndFill("cy", ",cy,kept,")
	s.laptop.Connect()
	s.laptopGets("web/http/mail.test/cy", "kept")
}
