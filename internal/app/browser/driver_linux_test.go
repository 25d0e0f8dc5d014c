package browser_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// patience bounds each wait. Nothing waits that long unless the test is failing.
const patience = 60 * time.Second

// extensionOrigin is fixed by a preference. Firefox would otherwise draw it at random.
const extensionOrigin = "11111111-2222-4333-8444-555555555555"

type object = map[string]any

// firefox drives a headless Firefox by WebDriver BiDi.
type firefox struct {
	*testing.T
	conn  *websocket.Conn
	calls int
	tab   string
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// until repeats try until it succeeds, and fails with its last error.
func until(t *testing.T, try func() error) {
	t.Helper()
	end := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(end) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// background starts a program, which is killed with its children when the test ends.
func background(t *testing.T, cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
	})
}

// startFirefox sends all of the browser's requests, its own too, to a proxy on loopback.
func startFirefox(t *testing.T, env []string, profile string, proxy *net.TCPAddr, extension string) *firefox {
	var prefs strings.Builder
	for name, value := range (object{
		"extensions.webextensions.uuids": `{"keepassxc-browser@keepassxc.org":"` + extensionOrigin + `"}`,

		"network.proxy.type": 1, "network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.proxy.http": proxy.IP, "network.proxy.http_port": proxy.Port,
		"network.proxy.ssl": proxy.IP, "network.proxy.ssl_port": proxy.Port,
		"network.dns.disabled": true, "network.trr.mode": 5, "network.connectivity-service.enabled": false,

		"dom.security.https_first": false, "security.insecure_field_warning.contextual.enabled": false, "signon.rememberSignons": false,
	}) {
		encoded, err := json.Marshal(value)
		must(t, err)
		fmt.Fprintf(&prefs, "user_pref(%q, %s);\n", name, encoded)
	}
	must(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(prefs.String()), 0o600))

	cmd := exec.Command("firefox-esr", "--headless", "--profile", profile, "--remote-debugging-port", "0", "--remote-allow-system-access")
	cmd.Env = env
	stderr, err := cmd.StderrPipe()
	must(t, err)
	background(t, cmd)
	var address string
	for lines, found := bufio.NewScanner(stderr), false; !found; _, address, found = strings.Cut(lines.Text(), "WebDriver BiDi listening on ") {
		if !lines.Scan() {
			t.Fatal("Firefox ended as it started")
		}
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()

	conn, _, err := websocket.Dial(t.Context(), address+"/session", nil) //nolint:bodyclose // the library closes it
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	f := &firefox{T: t, conn: conn}
	must(t, f.call("session.new", object{"capabilities": object{}}, nil))
	must(t, f.call("webExtension.install", object{"extensionData": object{"type": "path", "path": extension}}, nil))
	return f
}

func (f *firefox) call(method string, params object, result any) error {
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	f.calls++
	must(f.T, wsjson.Write(ctx, f.conn, object{"id": f.calls, "method": method, "params": params}))
	reply := struct {
		Error, Message string
		Result         any
	}{Result: result}
	must(f.T, wsjson.Read(ctx, f.conn, &reply)) // No event is subscribed to, so the next message is the reply.
	if reply.Error != "" {
		return fmt.Errorf("%s: %s: %s", method, reply.Error, reply.Message)
	}
	return nil
}

// open shows an address in a new tab, and returns that.
func (f *firefox) open(url string) string {
	f.Helper()
	var created struct{ Context string }
	must(f.T, f.call("browsingContext.create", object{"type": "tab"}, &created))
	f.tab = created.Context
	must(f.T, f.call("browsingContext.navigate", object{"context": f.tab, "url": url, "wait": "none"}, nil))
	until(f.T, func() error { return f.is("location.href + ' ' + document.readyState", url+" complete") })
	return f.tab
}

func (f *firefox) show(tab string) {
	f.tab = tab
	must(f.T, f.call("browsingContext.activate", object{"context": tab}, nil))
}

// text runs a function in the page, and returns the string that it gives.
func (f *firefox) text(function string, args ...object) (string, error) {
	var out struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	params := object{"target": object{"context": f.tab}, "functionDeclaration": function, "arguments": append([]object{}, args...), "awaitPromise": true}
	if err := f.call("script.callFunction", params, &out); err != nil {
		return "", err
	} else if out.ExceptionDetails != nil {
		return "", errors.New(out.ExceptionDetails.Text)
	}
	return out.Result.Value, nil
}

// is fails unless an expression has one of the values.
func (f *firefox) is(expression string, want ...string) error {
	got, err := f.text("async () => String(await (" + expression + "))")
	if err == nil && !slices.Contains(want, got) {
		err = fmt.Errorf("%s is %q, want %q", expression, got, want)
	}
	return err
}

// node is part of a page, as BiDi describes it.
type node struct {
	SharedID string
	Value    struct {
		Attributes struct{ ID, Class string }
		NodeValue  string
		Children   []node
		ShadowRoot *node
	}
}

// find returns the first element that has a name as its ID, as a class or in its own text.
func (n *node) find(name string) *node {
	v := n.Value
	if v.Attributes.ID == name || slices.Contains(strings.Fields(v.Attributes.Class), name) ||
		strings.Contains(name, " ") && slices.ContainsFunc(v.Children, func(c node) bool { return strings.Contains(c.Value.NodeValue, name) }) {
		return n
	}
	if v.ShadowRoot != nil {
		v.Children = append(v.Children, *v.ShadowRoot)
	}
	for _, child := range v.Children {
		if found := child.find(name); found != nil {
			return found
		}
	}
	return nil
}

// locate returns the middle of a visible element. It asks the browser for the tree, since the extension's shadow roots are closed to scripts.
func (f *firefox) locate(name string) (x, y int, err error) {
	var page struct{ Result node }
	err = f.call("script.evaluate", object{
		"target": object{"context": f.tab}, "expression": "document.documentElement", "awaitPromise": false,
		"serializationOptions": object{"maxDomDepth": nil, "includeShadowTree": "all"},
	}, &page)
	found := page.Result.find(name)
	if found == nil {
		return 0, 0, errors.Join(err, fmt.Errorf("the page has no %q", name))
	}
	middle, err := f.text(`e => {
		const box = e.getBoundingClientRect(), x = Math.round(box.x + box.width / 2), y = Math.round(box.y + box.height / 2);
		if (!e.contains(e.getRootNode().elementFromPoint(x, y))) throw new Error("it is hidden");
		return x + " " + y;
	}`, object{"sharedId": found.SharedID})
	if err != nil {
		return 0, 0, fmt.Errorf("%q: %w", name, err)
	}
	_, err = fmt.Sscan(middle, &x, &y)
	return x, y, err
}

func (f *firefox) shows(name string) error {
	_, _, err := f.locate(name)
	return err
}

// click uses the mouse, since the extension ignores a script's events.
func (f *firefox) click(name string) error {
	x, y, err := f.locate(name)
	if err != nil {
		return err
	}
	moves := []object{{"type": "pointerMove", "x": x, "y": y}, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}}
	return f.call("input.performActions", object{"context": f.tab, "actions": []object{{"type": "pointer", "id": "mouse", "actions": moves}}}, nil)
}

// clickUntil clicks until it has had its effect. The extension draws its buttons before they work or have found their place.
func (f *firefox) clickUntil(name string, done func() error) {
	f.Helper()
	var last time.Time
	var clickErr error
	until(f.T, func() error {
		err := done()
		if err != nil && time.Since(last) > 500*time.Millisecond {
			if clickErr = f.click(name); clickErr == nil {
				last = time.Now()
			}
		}
		if err != nil {
			return errors.Join(err, clickErr)
		}
		return nil
	})
}
