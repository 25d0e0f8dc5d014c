package firefox

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"keystead.example/keystead/lab/rig"
)

// patience bounds each wait. Nothing waits that long unless the test is failing.
const patience = 60 * time.Second

// Object is a JSON object.
type Object = map[string]any

// Browser is a running Firefox, and the tab that it shows.
type Browser struct {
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

// Until repeats try until it succeeds, and fails with its last error.
func Until(t *testing.T, try func() error) {
	t.Helper()
	end := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(end) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Start sends all of the browser's requests, its own too, to a proxy on loopback. Only those for loopback itself go straight there.
func Start(t *testing.T, env []string, proxy *net.TCPAddr, preferences Object) *Browser {
	return StartIn(t, t.TempDir(), env, proxy, preferences)
}

// StartIn is Start with a profile that has been prepared.
func StartIn(t *testing.T, profile string, env []string, proxy *net.TCPAddr, preferences Object) *Browser {
	all := Object{
		"network.proxy.type": 1, "network.proxy.failover_direct": false, "network.proxy.allow_bypass": false,
		"network.proxy.http": proxy.IP, "network.proxy.http_port": proxy.Port,
		"network.proxy.ssl": proxy.IP, "network.proxy.ssl_port": proxy.Port,
		"network.dns.disabled": true, "network.trr.mode": 5, "network.connectivity-service.enabled": false,

		"dom.security.https_first": false, "security.insecure_field_warning.contextual.enabled": false, "signon.rememberSignons": false,
	}
	maps.Copy(all, preferences)
	var prefs strings.Builder
	for name, value := range all {
		encoded, err := json.Marshal(value)
		must(t, err)
		fmt.Fprintf(&prefs, "user_pref(%q, %s);\n", name, encoded)
	}
	must(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(prefs.String()), 0o600))

	cmd := rig.Command(context.Background(), "firefox-esr", "--headless", "--profile", profile, "--remote-debugging-port", "0", "--remote-allow-system-access")
	cmd.Env = env
	stderr, err := cmd.StderrPipe()
	must(t, err)
	process, err := rig.Start(cmd)
	must(t, err)
	t.Cleanup(process.KillAll)
	var address string
	for lines, found := bufio.NewScanner(stderr), false; !found; _, address, found = strings.Cut(lines.Text(), "WebDriver BiDi listening on ") {
		if !lines.Scan() {
			t.Fatal("Firefox ended as it started")
		}
	}
	go func() { _, _ = io.Copy(io.Discard, stderr) }()

	conn, _, err := websocket.Dial(t.Context(), address+"/session", nil)
	must(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	f := &Browser{T: t, conn: conn}
	must(t, f.Call("session.new", Object{"capabilities": Object{}}, nil))
	return f
}

// Call sends one BiDi command, and decodes its result.
func (f *Browser) Call(method string, params Object, result any) error {
	ctx, cancel := context.WithTimeout(f.Context(), patience)
	defer cancel()
	f.calls++
	must(f.T, wsjson.Write(ctx, f.conn, Object{"id": f.calls, "method": method, "params": params}))
	reply := struct {
		Error, Message string
		Result         any
	}{Result: result}
	// No event is subscribed to, so the next message is the reply.
	if err := wsjson.Read(ctx, f.conn, &reply); err != nil {
		f.Fatalf("no answer to %s %v: %v", method, params, err)
	}
	if reply.Error != "" {
		return fmt.Errorf("%s: %s: %s", method, reply.Error, reply.Message)
	}
	return nil
}

// Open shows an address in a new tab, and returns that.
func (f *Browser) Open(url string) string {
	f.Helper()
	f.Visit(url)
	Until(f.T, func() error { return f.Is("location.href + ' ' + document.readyState", url+" complete") })
	return f.tab
}

// Visit is Open without the wait, for an address that leads to another.
func (f *Browser) Visit(url string) string {
	f.Helper()
	var created struct{ Context string }
	must(f.T, f.Call("browsingContext.create", Object{"type": "tab"}, &created))
	f.tab = created.Context
	must(f.T, f.Call("browsingContext.navigate", Object{"context": f.tab, "url": url, "wait": "none"}, nil))
	return f.tab
}

// Show brings a tab to the front.
func (f *Browser) Show(tab string) {
	f.tab = tab
	must(f.T, f.Call("browsingContext.activate", Object{"context": tab}, nil))
}

// Text runs a function in the page, and returns the string that it gives.
func (f *Browser) Text(function string, args ...Object) (string, error) {
	var out struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	params := Object{"target": Object{"context": f.tab}, "functionDeclaration": function, "arguments": append([]Object{}, args...), "awaitPromise": true}
	if err := f.Call("script.callFunction", params, &out); err != nil {
		return "", err
	} else if out.ExceptionDetails != nil {
		return "", errors.New(out.ExceptionDetails.Text)
	}
	return out.Result.Value, nil
}

// Is fails unless an expression has one of the values.
func (f *Browser) Is(expression string, want ...string) error {
	got, err := f.Text("async () => String(await (" + expression + "))")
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
func (f *Browser) locate(name string) (x, y int, err error) {
	var page struct{ Result node }
	err = f.Call("script.evaluate", Object{
		"target": Object{"context": f.tab}, "expression": "document.documentElement", "awaitPromise": false,
		"serializationOptions": Object{"maxDomDepth": nil, "includeShadowTree": "all"},
	}, &page)
	found := page.Result.find(name)
	if found == nil {
		return 0, 0, errors.Join(err, fmt.Errorf("the page has no %q", name))
	}
	if x, y, err = f.middle(middleOf, Object{"sharedId": found.SharedID}); err != nil {
		err = fmt.Errorf("%q: %w", name, err)
	}
	return x, y, err
}

// middleOf is a script that says where to click an element, and throws if something else is there.
const middleOf = `e => {
	const box = e.getBoundingClientRect(), x = Math.round(box.x + box.width / 2), y = Math.round(box.y + box.height / 2);
	if (!e.contains(e.getRootNode().elementFromPoint(x, y))) throw new Error("it is hidden");
	return x + " " + y;
}`

func (f *Browser) middle(function string, args ...Object) (x, y int, err error) {
	place, err := f.Text(function, args...)
	if err == nil {
		_, err = fmt.Sscan(place, &x, &y)
	}
	return x, y, err
}

// Shows fails unless an element with this ID, class or text is in view.
func (f *Browser) Shows(name string) error {
	_, _, err := f.locate(name)
	return err
}

// Click uses the mouse, since the extension ignores a script's events.
func (f *Browser) Click(name string) error {
	x, y, err := f.locate(name)
	if err != nil {
		return err
	}
	return f.clickAt(x, y)
}

// ClickOn scrolls to the element that an expression gives, and clicks it with the mouse.
func (f *Browser) ClickOn(expression string) error {
	x, y, err := f.middle(`() => { const e = ` + expression + `; e.scrollIntoView({block: "nearest"}); return (` + middleOf + `)(e) }`)
	if err != nil {
		return err
	}
	return f.clickAt(x, y)
}

// Choose gives a file to the file input that an expression gives.
func (f *Browser) Choose(expression, file string) error {
	var input struct{ Result struct{ SharedID string } }
	if err := f.Call("script.evaluate", Object{"target": Object{"context": f.tab}, "expression": expression, "awaitPromise": false}, &input); err != nil {
		return err
	}
	return f.Call("input.setFiles", Object{"context": f.tab, "element": Object{"sharedId": input.Result.SharedID}, "files": []string{file}}, nil)
}

// FrameTitles returns the title of each frame in the tab, whatever its origin. That of one which runs no script is empty.
func (f *Browser) FrameTitles() (titles []string) {
	f.Helper()
	var tree struct {
		Contexts []struct{ Children []struct{ Context string } }
	}
	must(f.T, f.Call("browsingContext.getTree", Object{"root": f.tab}, &tree))
	defer func(tab string) { f.tab = tab }(f.tab)
	for _, frame := range tree.Contexts[0].Children {
		f.tab = frame.Context
		title, _ := f.Text("() => document.title")
		titles = append(titles, title)
	}
	return titles
}

// Resize sets the size of the tab.
func (f *Browser) Resize(width, height int) {
	f.Helper()
	must(f.T, f.Call("browsingContext.setViewport", Object{"context": f.tab, "viewport": Object{"width": width, "height": height}}, nil))
}

// Screenshot saves what the tab shows, as a PNG file.
func (f *Browser) Screenshot(file string) {
	f.Helper()
	var shot struct{ Data []byte }
	must(f.T, f.Call("browsingContext.captureScreenshot", Object{"context": f.tab}, &shot))
	must(f.T, os.WriteFile(file, shot.Data, 0o600))
}

// Keys that Type takes among its text.
const (
	Tab   = "\uE004"
	Enter = "\uE006"
)

// Type presses a key for each character.
func (f *Browser) Type(text string) {
	f.Helper()
	var keys []Object
	for _, r := range text {
		keys = append(keys, Object{"type": "keyDown", "value": string(r)}, Object{"type": "keyUp", "value": string(r)})
	}
	must(f.T, f.Call("input.performActions", Object{"context": f.tab, "actions": []Object{{"type": "key", "id": "keyboard", "actions": keys}}}, nil))
}

func (f *Browser) clickAt(x, y int) error {
	moves := []Object{{"type": "pointerMove", "x": x, "y": y}, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}}
	return f.Call("input.performActions", Object{"context": f.tab, "actions": []Object{{"type": "pointer", "id": "mouse", "actions": moves}}}, nil)
}

// ClickUntil clicks until it has had its effect. The extension draws its buttons before they work or have found their place.
func (f *Browser) ClickUntil(name string, done func() error) {
	f.Helper()
	var last time.Time
	var clickErr error
	Until(f.T, func() error {
		err := done()
		if err != nil && time.Since(last) > 500*time.Millisecond {
			if clickErr = f.Click(name); clickErr == nil {
				last = time.Now()
			}
		}
		if err != nil {
			return errors.Join(err, clickErr)
		}
		return nil
	})
}
