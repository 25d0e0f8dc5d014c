package page_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/app/cli"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/webdriver"
)

const passphrase = "plum orbit canvas ladder tulip"

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"keystead":        func() { os.Exit(cli.Main(labhook.With(context.Background(), &labhook.Hooks{CheapKDF: true}))) },
		"keystead-server": func() { os.Exit(servercmd.Main()) },
		// This stands for the desktop's, and notes what any user could have read in the list of processes.
		"xdg-open": func() { _ = os.Symlink(strings.Join(os.Args[1:], " "), filepath.Join(os.Getenv("HOME"), "opened")) },
	})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// machine is a home folder in which the command runs.
type machine struct {
	*testing.T
	home string
}

func newMachine(t *testing.T) machine {
	m := machine{t, t.TempDir()}
	m.write("passphrase", passphrase)
	return m
}

func (m machine) clone() machine {
	clone := machine{m.T, m.TempDir()}
	_, err := output(exec.Command("cp", "-a", m.home+"/.", clone.home), "")
	must(m.T, err)
	return clone
}

func (m machine) path(name string) string { return filepath.Join(m.home, name) }

func (m machine) write(name, text string) string {
	must(m.T, os.WriteFile(m.path(name), []byte(text), 0o600))
	return m.path(name)
}

func (m machine) command(args ...string) *exec.Cmd {
	cmd := exec.Command("keystead", args...)
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + m.home, "KEYSTEAD_DIR=" + m.path("vault"),
		"KEYSTEAD_PASSPHRASE_FILE=" + m.path("passphrase"), "KEYSTEAD_NETWORK=servers-only",
	}
	return cmd
}

// output runs a command to its end, or kills it once that is overdue. An error has its arguments, and what it said.
func output(cmd *exec.Cmd, input string) (string, error) {
	var stdout, stderr strings.Builder
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = strings.NewReader(input), &stdout, &stderr, webdriver.Patience
	p, _ := rig.Start(cmd) // Wait returns that error.
	var err error
	select {
	case <-p.Done():
		err = p.Wait()
	case <-time.After(webdriver.Patience):
		p.Kill()
		err = fmt.Errorf("it had not ended after %v", webdriver.Patience)
	}
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", cmd.Args, err, &stderr)
	}
	return stdout.String(), err
}

func (m machine) try(input string, args ...string) (string, error) {
	out, err := output(m.command(args...), input)
	if err != nil {
		return "", err
	}
	return out, nil
}

// line waits for the next line that a program prints.
func (m machine) line(p *rig.Process, what string) (text string) {
	m.Helper()
	webdriver.Await(m.T, what, func() (err error) { text, err = p.Line(); return err })
	return strings.TrimSpace(text)
}

// serves runs a relay and a mailbox, and returns their list's file.
func (m machine) serves() (list string, servers *rig.Process) {
	m.Helper()
	servers = rig.Background(m.T, exec.Command("keystead-server", "cluster", "--relays", "1", "--mailboxes", "1", "--dir", m.path("servers")))
	m.line(servers, "the servers to start")
	return m.path("servers/servers.json"), servers
}

func (m machine) run(args ...string) {
	m.Helper()
	_, err := m.try("", args...)
	must(m.T, err)
}

func (m machine) set(path, password string) {
	m.Helper()
	_, err := m.try(password, "set", path)
	must(m.T, err)
}

// gets syncs until a record has a password.
func (m machine) gets(path, want string) {
	m.Helper()
	webdriver.Until(m.T, func() error {
		m.sync()
		if got, err := m.try("", "get", path); got != want {
			return fmt.Errorf("%s has the password %q, want %q (%v)", path, got, want, err)
		}
		return nil
	})
}

// getsBesideHeld requires a password, and the doubt that a held one casts on it.
func (m machine) getsBesideHeld(path, want string) {
	m.Helper()
	got, err := output(m.command("get", path), "")
	if failed, ok := errors.AsType[*exec.ExitError](err); got != want || !ok || failed.ExitCode() != 7 || !strings.Contains(err.Error(), "is held") {
		m.Fatalf("%s has the password %q, want %q and exit 7 (%v)", path, got, want, err)
	}
}

// sync leaves it to the caller to look for its effect, since an alarm or a removal makes it fail.
func (m machine) sync() { _, _ = m.try("", "sync", "--timeout", "5s") }

// ui runs `keystead ui` until it is interrupted by stop, or the test ends.
func (m machine) ui(args ...string) (address string, stop func()) {
	address, stop, _ = m.uiToSignal(args...)
	return address, stop
}

func (m machine) uiToSignal(args ...string) (address string, stop func(), signal func(os.Signal) error) {
	p := rig.Background(m.T, m.command(append([]string{"ui"}, args...)...))
	stop = func() {
		_ = p.Signal(os.Interrupt) // It may have ended, or been killed.
		webdriver.Await(m.T, "ui to end", func() error { <-p.Done(); return nil })
	}
	m.Cleanup(stop)
	return m.line(p, "the page's address"), stop, p.Signal
}

// person finds things on the page by their words, and uses the mouse and the keyboard.
type person struct{ *webdriver.Browser }

// element is an expression for the first visible element whose text begins so. An open dialog covers the rest.
func element(selector, text string) string {
	return fmt.Sprintf(`[...([...document.querySelectorAll("dialog")].pop() ?? document).querySelectorAll(%q)]`+
		`.find(e => e.checkVisibility() && !e.ariaBusy && e.textContent.startsWith(%q))`, selector, text)
}

func (p person) until(what string, try func() error) {
	p.Helper()
	webdriver.Until(p.T, func() error {
		err := try()
		if err != nil {
			text, _ := p.Text("() => document.body.innerText")
			err = fmt.Errorf("%s: %w; the page says:\n%s", what, err, text)
		}
		return err
	})
}

func (p person) holds(condition string) {
	p.Helper()
	p.until("wait", func() error { return p.Is(condition, "true") })
}

func (p person) sees(text string) {
	p.Helper()
	p.holds(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

func (p person) seesNo(text string) {
	p.Helper()
	p.holds(fmt.Sprintf("!document.body.textContent.includes(%q)", text))
}

func (p person) clickIn(selector, text string) {
	p.Helper()
	p.clickOn(text, element(selector, text))
}

// clickOn clicks once. It tries again only if the mouse has missed, as when news from another device has moved the button.
func (p person) clickOn(what, expression string) {
	p.Helper()
	p.until("click "+what, func() error {
		if err := p.ClickOn("(" + aim + ")(" + expression + ")"); err != nil {
			return err
		}
		return p.Is("window.clicked", "true")
	})
}

// aim is a function that notes the click on an element. Until that has come, it keeps the mouse's clicks from all others.
const aim = `e => {
	e.addEventListener("click", () => window.clicked = true);
	addEventListener("click", window.spare ??= click => {
		if (click.isTrusted && !window.clicked && !window.aimed.contains(click.target)) click.stopPropagation(), click.preventDefault();
	}, true);
	window.clicked = false;
	return window.aimed = e;
}`

func (p person) click(texts ...string) {
	p.Helper()
	for _, text := range texts {
		p.clickIn("button", text)
	}
}

func (p person) enter(label, text string) {
	p.Helper()
	p.clickIn("label > span", label)
	p.Type(text)
}

func (p person) choose(label, file string) {
	p.Helper()
	p.until("choose "+label, func() error { return p.Choose(element("label", label)+".control", file) })
}

func (p person) givePassphrase() {
	p.Helper()
	p.enter("This device's passphrase", passphrase+webdriver.Enter)
}

func (p person) read(selector string) (text string) {
	p.Helper()
	p.until("read "+selector, func() (err error) {
		text, err = p.Text("() => " + element(selector, "") + ".innerText")
		return err
	})
	return text
}

// unfitForAThumb is an expression for the controls that are too small to press, would make an iPhone zoom, or have no name for a screen reader.
const unfitForAThumb = `[...document.querySelectorAll("button, input, select, textarea, summary")].filter(e => {
	const {width, height} = (e.closest(".choice") ?? e).getBoundingClientRect(), isBox = e.matches("input, select, textarea");
	const name = e.ariaLabel || (isBox ? e.labels[0] : e)?.textContent;
	return e.checkVisibility() && (Math.min(width, height) < 43.5 || isBox && parseFloat(getComputedStyle(e).fontSize) < 16 || !name);
}).map(e => e.outerHTML).join()`

// look checks that a screen suits a phone. If KEYSTEAD_SCREENSHOTS names a folder, it leaves pictures there.
func (p person) look(name string) {
	p.Helper()
	folder := os.Getenv("KEYSTEAD_SCREENSHOTS")
	shoot := func(width, scheme string) {
		if folder != "" {
			must(p.T, p.Is(fmt.Sprintf("document.documentElement.style.colorScheme = %q", scheme), scheme))
			p.Screenshot(filepath.Join(folder, name+"-"+string(p.Kind)+"-"+width+"-"+scheme+".png"))
		}
	}
	p.Resize(380, 760)
	shoot("narrow", "dark")
	p.holds(`[...document.querySelectorAll("html, main, dialog, .record")].every(e => e.scrollWidth <= e.clientWidth)`)
	p.until("the controls of "+name, func() error { return p.Is(unfitForAThumb, "") })
	p.Resize(1200, 760)
	shoot("wide", "dark")
	shoot("wide", "light")
}
