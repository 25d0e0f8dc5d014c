package browser_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/app/cli"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"keystead": func() {
		os.Exit(cli.Main(labhook.With(context.Background(), &labhook.Hooks{CheapKDF: true})))
	}})
}

// loginPage is every site. Its form goes nowhere for a moment, in which the extension notes what was typed.
func loginPage(w http.ResponseWriter, r *http.Request) {
	switch r.Method {
	case http.MethodConnect:
		http.Error(w, "no way out", http.StatusForbidden)
	case http.MethodPost:
		time.Sleep(time.Second)
		fmt.Fprint(w, `<!doctype html><title>Welcome</title><p>Welcome`)
	default:
		if r.URL.Path == "/empty" {
			fmt.Fprint(w, `<!doctype html><title>Empty</title><style>input { width: 300px; height: 30px }</style><p>Empty`)
			return
		}
		fmt.Fprint(w, `<!doctype html><title>Log in</title><style>body { margin: 100px } input { width: 300px; height: 30px }</style>
			<form method=post action=/welcome><p><button id=send type=submit>Log in</button>
			<p><input id=user name=username><p><input id=pass name=password type=password>`)
		if r.URL.Path == "/code" {
			fmt.Fprint(w, `<p><input id=code name=otp autocomplete=one-time-code maxlength=6>`)
		}
	}
}

// owner runs the command.
type owner struct {
	*testing.T
	env  []string
	home string
}

func (o owner) command(args ...string) *exec.Cmd {
	cmd := exec.Command("keystead", args...)
	cmd.Env = o.env
	return cmd
}

func (o owner) try(input string, args ...string) (string, error) {
	var stderr strings.Builder
	cmd := o.command(args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("keystead %v: %w: %s", args, err, &stderr)
	}
	return string(out), err
}

func (o owner) run(args ...string) string {
	o.Helper()
	out, err := o.try("", args...)
	must(o.T, err)
	return out
}

func (o owner) set(path, field, value string) {
	o.Helper()
	_, err := o.try(value, "set", path, "--field", field)
	must(o.T, err)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// extensionOrigin is fixed by a preference. Firefox would otherwise draw it at random.
const extensionOrigin = "11111111-2222-4333-8444-555555555555"

// extended is a Firefox that has the extension.
type extended struct{ *webdriver.Browser }

const (
	extensionID       = "keepassxc-browser@keepassxc.org"
	popup             = "moz-extension://" + extensionOrigin + "/popups/popup.html"
	totpKey, password = "JBSWY3DPEHPK3PXP", `pä"ss <🔑>`
)

// startFirefox installs the extension as a package or the store does, or else loads it for one run, as a developer does.
func startFirefox(t *testing.T, env []string, proxy *net.TCPAddr, extension string, install bool) extended {
	profile := t.TempDir()
	if install {
		var packed bytes.Buffer
		w, folder := zip.NewWriter(&packed), filepath.Join(profile, "extensions")
		must(t, errors.Join(w.AddFS(os.DirFS(extension)), w.Close(), os.Mkdir(folder, 0o700)))
		must(t, os.WriteFile(filepath.Join(folder, extensionID+".xpi"), packed.Bytes(), 0o600))
	}
	f := webdriver.StartFirefox(t, profile, env, proxy, webdriver.Object{
		"extensions.webextensions.uuids": `{"` + extensionID + `":"` + extensionOrigin + `"}`,
		"extensions.autoDisableScopes":   0, "xpinstall.signatures.required": false,
	})
	if !install {
		must(t, f.Call("webExtension.install", webdriver.Object{"extensionData": webdriver.Object{"type": "path", "path": extension}}, nil))
	}
	return extended{f}
}

func (f extended) fills(want string) {
	f.Helper()
	f.ClickUntil("kpxc-username-icon", func() error { return f.Is("pass.value", want) })
}

func (f extended) logIn(user, password string) {
	f.Helper()
	must(f.T, f.Is(fmt.Sprintf("(user.value = %q, pass.value = %q)", user, password), password))
	must(f.T, f.Click("send"))
	webdriver.Until(f.T, func() error { return f.Is("document.title", "Welcome") })
}

// typist stands in for pinentry, and for a person who types the passphrase once the file "at the desk" is there.
const typist = `#!/bin/sh
[ -e "$HOME/at the desk" ] || exit 1
echo OK
while read -r command _; do
	if [ "$command" = GETPIN ]; then echo 'D correct horse'; fi
	echo OK
done
`

// begin returns the owner of a vault with the bank's login, and a Firefox with some version of the extension.
func begin(t *testing.T, install bool) (o owner, f extended, version string) {
	extension := os.Getenv("KEYSTEAD_BROWSER_EXTENSION")
	if extension == "" {
		t.Skip("KEYSTEAD_BROWSER_EXTENSION is not set")
	}
	home := t.TempDir()
	passphrase := filepath.Join(home, "passphrase")
	must(t, os.WriteFile(passphrase, []byte("correct horse"), 0o600))
	must(t, os.WriteFile(filepath.Join(home, "pinentry-x11"), []byte(typist), 0o700))
	browserEnv := []string{"PATH=" + home + ":" + os.Getenv("PATH"), "HOME=" + home, "WAYLAND_DISPLAY=" + filepath.Join(home, "no screen")}
	o = owner{t, append([]string{"KEYSTEAD_DIR=" + filepath.Join(home, "ada's vault"), "KEYSTEAD_PASSPHRASE_FILE=" + passphrase, "KEYSTEAD_NETWORK=servers-only"}, browserEnv...), home}
	o.run("init", "--name", "laptop")
	for field, value := range map[string]string{"url": "http://bank.test", "username": "ada", "password": password, "totp": totpKey} {
		o.set("bank", field, value)
	}
	rig.Background(t, o.command("daemon"))
	webdriver.Until(t, func() error { _, err := o.try("", "unlock"); return err })
	o.run("browser", "install", "firefox")

	sites := httptest.NewServer(http.HandlerFunc(loginPage))
	t.Cleanup(sites.Close)
	var manifest struct{ Version string }
	data, err := os.ReadFile(filepath.Join(extension, "manifest.json"))
	must(t, errors.Join(err, json.Unmarshal(data, &manifest)))
	return o, startFirefox(t, browserEnv, sites.Listener.Addr().(*net.TCPAddr), extension, install), manifest.Version
}

// ask is an expression for the extension's answer, which throws if none comes. When the extension connects, as it does
// by itself soon after it starts, it ends the host that it had, and never answers what was waiting for that one.
func ask(action string) string {
	return fmt.Sprintf(`Promise.race([browser.runtime.sendMessage({action: %q}), new Promise((_, fail) => setTimeout(fail, 5000, "no answer"))])`, action)
}

// awaitStatus waits until an expression holds of s, the status that the popup shows.
func (f extended) awaitStatus(holds string) {
	f.Helper()
	f.Open(popup)
	// The extension gives its host 500 ms to start. On a busy machine it needs its Reload button, as it would for a person.
	webdriver.Until(f.T, func() error {
		if err := f.Is(ask("get_status")+".then(s => "+holds+")", "true"); err != nil {
			return errors.Join(err, f.Is(ask("reconnect")+".then(Boolean)", "true"))
		}
		return nil
	})
}

func (o owner) approveAnyVersion() error {
	_, err := o.try("", "browser", "approve", "--any-version")
	return err
}

func (o owner) approve() error { _, err := o.try("", "browser", "approve"); return err }

// Whichever version is installed, it is refused or it keeps a frame's login to that frame.
func TestNoInstalledExtensionFillsAcrossFrames(t *testing.T) {
	o, f, version := begin(t, true)
	refusal := "Keystead does not serve version " + version
	var refused bool
	var opened time.Time
	webdriver.Until(t, func() error {
		// A popup asks once, and goes on showing "not connected" if its host took over 500 ms.
		if time.Since(opened) > 10*time.Second {
			f.awaitStatus(`s.keePassXCAvailable && !s.databaseClosed || String(s.error).includes("` + refusal + `")`)
			f.Open(popup)
			opened = time.Now()
		}
		text, err := f.Text("() => document.body.innerText")
		if refused = strings.Contains(text, refusal); refused || f.Shows("connect-button") == nil {
			return nil
		}
		return errors.Join(err, fmt.Errorf("the popup says %q", text))
	})
	if refused {
		t.Log(refusal)
		return
	}
	f.ClickUntil("connect-button", o.approve)
	f.Open("http://bank.test/")
	f.fills(password)
	for _, stranger := range []string{"stranger.test", "mybank.test"} {
		if err := f.withholdsFromFramer(stranger, "http://bank.test/"); err != nil {
			t.Errorf("%s: %v", stranger, err)
		}
	}
}

// TestTheRealExtensionInFirefox follows an owner through the commands and the unchanged extension. It needs firefox-esr,
// and the extension's folder in KEYSTEAD_BROWSER_EXTENSION.
func TestTheRealExtensionInFirefox(t *testing.T) {
	o, f, _ := begin(t, false)

	t.Log("connect")
	f.awaitStatus("s.keePassXCAvailable && !s.databaseClosed")
	must(t, f.Is(`browser.storage.local.get("settings").then(s => browser.storage.local.set({settings: {...s.settings, usePasswordGeneratorIcons: true}}))`, "undefined"))
	f.Open(popup)
	f.ClickUntil("connect-button", func() error {
		if list := o.run("browser", "list"); !strings.Contains(list, "waiting") {
			return fmt.Errorf("no browser waits: %q", list)
		}
		return nil
	})
	if o.approve() == nil {
		t.Fatal("a script has let in an extension that is loaded for one run, without naming that")
	}
	must(t, o.approveAnyVersion())

	t.Log("fill")
	f.Open("http://www.bank.test/code")
	f.fills(password)
	must(t, f.Is("user.value", "ada"))
	key, err := totp.Parse(totpKey)
	must(t, err)
	codes := []string{}
	f.ClickUntil("kpxc-totp-icon", func() error {
		code, _ := key.Code(time.Now())
		codes = append(codes, code)
		return f.Is("code.value", codes...)
	})

	t.Log("generate, on a site that only looks alike")
	f.Open("http://mybank.test/")
	f.ClickUntil("kpxc-pwgen-icon", func() error { return f.Is("pass.value.length >= 16", "true") })

	t.Log("save")
	f.logIn("bob", "first")
	f.ClickUntil("kpxc-banner-btn-new", func() error { return f.Shows("kpxc-notification-success") })
	const saved = "web/http/mybank.test/bob"
	if got := o.run("get", saved); got != "first" {
		t.Fatalf("saved %q", got)
	}
	f.Open("http://mybank.test/again")
	f.fills("first") // on one click, so the bank's login is not offered too

	t.Log("update beside an edit that the page did not see")
	f.logIn("bob", "from the browser")
	o.set(saved, "password", "from elsewhere")
	f.ClickUntil("kpxc-banner-btn-update", func() error { return f.Shows("kpxc-notification-success") })
	if got := o.run("conflicts", "--reveal"); !strings.Contains(got, "from the browser") || !strings.Contains(got, "from elsewhere") {
		t.Fatalf("the conflicts are %q", got)
	}
	f.Open("http://mybank.test/later")
	f.ClickUntil("kpxc-username-icon", func() error { return f.Shows("Keystead is unsure") })
	must(t, f.Is("pass.value", ""))
	f.ClickUntil("[conflict: laptop", func() error { return f.Is("pass.value", "from the browser", "from elsewhere") })

	t.Log("lock, with the login in a tab that is behind")
	behind := f.Open("http://bank.test/")
	f.fills(password)
	must(t, f.Is(`(user.value = pass.value = "")`, ""))
	f.Open("http://other.test/")
	o.run("lock")
	webdriver.Until(t, func() error { return f.Shows("lock-moz") })
	f.Show(behind)
	f.forgets("bank (ada)")

	t.Log("unlock")
	o.run("unlock")
	f.fills(password)

	t.Log("unlock by the popup's button")
	o.run("lock")
	must(t, os.WriteFile(filepath.Join(o.home, "at the desk"), nil, 0o600))
	f.awaitStatus("s.databaseClosed")
	f.Open(popup)
	f.ClickUntil("reopen-database-button", func() error { return f.Is(ask("get_status")+".then(s => s.databaseClosed)", "false") })

	t.Log("a sibling's login, only from the list")
	o.set("shop", "url", "http://www.shop.test")
	o.set("shop", "password", "of the shop")
	f.Open("http://shop.test/")
	f.ClickUntil("kpxc-username-icon", func() error { return f.Shows("[for www.shop.test]") })
	must(t, f.Is("pass.value", ""))
	f.ClickUntil("[for www.shop.test]", func() error { return f.Is("pass.value", "of the shop") })
	f.Open("http://bank.test/after")
	f.fills(password)

	t.Log("revoke")
	must(t, f.Is(`(user.value = pass.value = "")`, ""))
	f.ClickUntil("user", func() error { return f.Shows("bank (ada)") })
	o.run("browser", "revoke", strings.Fields(o.run("browser", "list"))[0])
	f.forgets("bank (ada)")

	t.Log("connect again")
	f.Open(popup)
	f.ClickUntil("connect-button", o.approveAnyVersion)
	f.Open("http://bank.test/last")
	f.fills(password)
}

// withholdsFromFramer fails if a stranger's page that shows a site in a frame has its own form filled.
// That form comes after the frame's lookup, for which each try allows more time.
func (f extended) withholdsFromFramer(stranger, site string) error {
	f.Helper()
	for wait := time.Second; wait < 10*time.Second; wait *= 2 {
		f.Open("http://" + stranger + "/empty")
		must(f.T, f.Is(fmt.Sprintf("void (document.body.innerHTML = '<iframe width=700 height=400 src=%s></iframe>')", site), "undefined"))
		time.Sleep(wait)
		must(f.T, f.Is(`void document.body.insertAdjacentHTML("afterbegin", "<form><input name=username><input id=pass type=password></form>")`, "undefined"))
		time.Sleep(wait)
		webdriver.Until(f.T, func() error { return f.Click("kpxc-username-icon") })
		time.Sleep(wait)
		if err := f.Is("pass.value", ""); err != nil {
			return err
		}
	}
	return nil
}

// forgets waits until neither the list under a field nor the icon gives a login.
func (f extended) forgets(login string) {
	f.Helper()
	webdriver.Until(f.T, func() error {
		if err := f.Click("user"); err != nil {
			return err
		}
		time.Sleep(500 * time.Millisecond)
		if f.Shows(login) == nil {
			return fmt.Errorf("the tab still offers %q", login)
		}
		return nil
	})
	must(f.T, f.Click("kpxc-username-icon"))
	time.Sleep(500 * time.Millisecond)
	must(f.T, f.Is("pass.value", ""))
}
