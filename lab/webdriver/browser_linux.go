package webdriver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"keystead.example/keystead/lab/rig"
)

// Object is a JSON object.
type Object = map[string]any

// Browser is a running browser, and the tab that it shows.
type Browser struct {
	*testing.T
	Kind  Kind
	conn  *websocket.Conn
	calls int
	tab   string

	process *rig.Process
	again   func() *Browser
}

// Call sends one BiDi command, and decodes its result.
func (b *Browser) Call(method string, params Object, result any) error {
	ctx, cancel := context.WithTimeout(b.Context(), Patience)
	defer cancel()
	b.calls++
	must(b.T, wsjson.Write(ctx, b.conn, Object{"id": b.calls, "method": method, "params": params}))
	reply := struct {
		Error, Message string
		Result         any
	}{Result: result}
	// No event is subscribed to, so the next message is the reply.
	if err := wsjson.Read(ctx, b.conn, &reply); err != nil {
		b.Fatalf("no answer to %s %v: %v", method, params, err)
	}
	if reply.Error != "" {
		return fmt.Errorf("%s: %s: %s", method, reply.Error, reply.Message)
	}
	return nil
}

// DevTools sends a command of Chromium's own protocol to the tab.
func (b *Browser) DevTools(method string, params Object, result any) {
	b.Helper()
	var tab struct{ Session string }
	must(b.T, b.Call("goog:cdp.getSession", Object{"context": b.tab}, &tab))
	must(b.T, b.Call("goog:cdp.sendCommand", Object{"method": method, "params": params, "session": tab.Session}, &struct{ Result any }{result}))
}

// Open shows an address in a new tab, and returns that.
func (b *Browser) Open(url string) string {
	b.Helper()
	b.Visit(url)
	Until(b.T, func() error { return b.Is("location.href + ' ' + document.readyState", url+" complete") })
	return b.tab
}

// Visit is Open without the wait, for an address that leads to another.
func (b *Browser) Visit(url string) string {
	b.Helper()
	var created struct{ Context string }
	must(b.T, b.Call("browsingContext.create", Object{"type": "tab"}, &created))
	b.tab = created.Context
	must(b.T, b.Call("browsingContext.navigate", Object{"context": b.tab, "url": url, "wait": "none"}, nil))
	return b.tab
}

// Show brings a tab to the front.
func (b *Browser) Show(tab string) {
	b.tab = tab
	must(b.T, b.Call("browsingContext.activate", Object{"context": tab}, nil))
}

// Text runs a function in the page, and returns the string that it gives.
func (b *Browser) Text(function string, args ...Object) (string, error) {
	var out struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	params := Object{"target": Object{"context": b.tab}, "functionDeclaration": function, "arguments": append([]Object{}, args...), "awaitPromise": true}
	if err := b.Call("script.callFunction", params, &out); err != nil {
		return "", err
	} else if out.ExceptionDetails != nil {
		return "", errors.New(out.ExceptionDetails.Text)
	}
	return out.Result.Value, nil
}

// Is fails unless an expression has one of the values.
func (b *Browser) Is(expression string, want ...string) error {
	got, err := b.Text("async () => String(await (" + expression + "))")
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
func (b *Browser) locate(name string) (x, y int, err error) {
	var page struct{ Result node }
	err = b.Call("script.evaluate", Object{
		"target": Object{"context": b.tab}, "expression": "document.documentElement", "awaitPromise": false,
		"serializationOptions": Object{"maxDomDepth": nil, "includeShadowTree": "all"},
	}, &page)
	found := page.Result.find(name)
	if found == nil {
		return 0, 0, errors.Join(err, fmt.Errorf("the page has no %q", name))
	}
	if x, y, err = b.middle(middleOf, Object{"sharedId": found.SharedID}); err != nil {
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

func (b *Browser) middle(function string, args ...Object) (x, y int, err error) {
	place, err := b.Text(function, args...)
	if err == nil {
		_, err = fmt.Sscan(place, &x, &y)
	}
	return x, y, err
}

// Shows fails unless an element with this ID, class or text is in view.
func (b *Browser) Shows(name string) error {
	_, _, err := b.locate(name)
	return err
}

// Click uses the mouse, since the extension ignores a script's events.
func (b *Browser) Click(name string) error {
	x, y, err := b.locate(name)
	if err != nil {
		return err
	}
	return b.clickAt(x, y)
}

// ClickOn scrolls to the element that an expression gives, and clicks it with the mouse.
func (b *Browser) ClickOn(expression string) error {
	x, y, err := b.middle(`() => { const e = ` + expression + `; e.scrollIntoView({block: "nearest"}); return (` + middleOf + `)(e) }`)
	if err != nil {
		return err
	}
	return b.clickAt(x, y)
}

// Choose gives a file to the file input that an expression gives.
func (b *Browser) Choose(expression, file string) error {
	var input struct{ Result struct{ SharedID string } }
	if err := b.Call("script.evaluate", Object{"target": Object{"context": b.tab}, "expression": expression, "awaitPromise": false}, &input); err != nil {
		return err
	}
	return b.Call("input.setFiles", Object{"context": b.tab, "element": Object{"sharedId": input.Result.SharedID}, "files": []string{file}}, nil)
}

// FrameTitles returns the title of each frame in the tab, whatever its origin. That of one which runs no script is empty.
func (b *Browser) FrameTitles() (titles []string) {
	b.Helper()
	var tree struct {
		Contexts []struct{ Children []struct{ Context string } }
	}
	must(b.T, b.Call("browsingContext.getTree", Object{"root": b.tab}, &tree))
	defer func(tab string) { b.tab = tab }(b.tab)
	for _, frame := range tree.Contexts[0].Children {
		b.tab = frame.Context
		title, _ := b.Text("() => document.title")
		titles = append(titles, title)
	}
	return titles
}

// Resize sets the size of the tab.
func (b *Browser) Resize(width, height int) {
	b.Helper()
	must(b.T, b.Call("browsingContext.setViewport", Object{"context": b.tab, "viewport": Object{"width": width, "height": height}}, nil))
}

// Screenshot saves what the tab shows, as a PNG file.
func (b *Browser) Screenshot(file string) {
	b.Helper()
	var shot struct{ Data []byte }
	must(b.T, b.Call("browsingContext.captureScreenshot", Object{"context": b.tab}, &shot))
	must(b.T, os.WriteFile(file, shot.Data, 0o600))
}

// Keys that Type takes among its text.
const (
	Tab       = "\uE004"
	Enter     = "\uE006"
	Backspace = "\uE003"
)

// Type presses a key for each character.
func (b *Browser) Type(text string) {
	b.Helper()
	keys := []Object{}
	for _, r := range text {
		keys = append(keys, Object{"type": "keyDown", "value": string(r)}, Object{"type": "keyUp", "value": string(r)})
	}
	b.press(keys)
}

// TypeWithControl presses a key for each character, each with the Control key held.
func (b *Browser) TypeWithControl(text string) {
	b.Helper()
	const control = "\uE009"
	for _, r := range text {
		b.press([]Object{
			{"type": "keyDown", "value": control}, {"type": "keyDown", "value": string(r)},
			{"type": "keyUp", "value": string(r)}, {"type": "keyUp", "value": control},
		})
	}
}

func (b *Browser) press(keys []Object) {
	b.Helper()
	must(b.T, b.Call("input.performActions", Object{"context": b.tab, "actions": []Object{{"type": "key", "id": "keyboard", "actions": keys}}}, nil))
}

func (b *Browser) clickAt(x, y int) error {
	moves := []Object{{"type": "pointerMove", "x": x, "y": y}, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}}
	return b.Call("input.performActions", Object{"context": b.tab, "actions": []Object{{"type": "pointer", "id": "mouse", "actions": moves}}}, nil)
}

// ClickUntil clicks until it has had its effect. The extension draws its buttons before they work or have found their place.
func (b *Browser) ClickUntil(name string, done func() error) {
	b.Helper()
	var last time.Time
	var clickErr error
	Until(b.T, func() error {
		err := done()
		if err != nil && time.Since(last) > 500*time.Millisecond {
			if clickErr = b.Click(name); clickErr == nil {
				last = time.Now()
			}
		}
		if err != nil {
			return errors.Join(err, clickErr)
		}
		return nil
	})
}
