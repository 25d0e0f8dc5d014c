package browser

import (
	"encoding/json"
	"fmt"
	"testing"

	"keystead.example/keystead/lab/webdriver"
)

// tabs is as much of a browser as every engine's driver can give.
type tabs interface {
	Open(url string) (tab string)
	Show(tab string)
	Text(function string, args ...webdriver.Object) (string, error)
}

// owner uses the web app by scripts in its page. The page's own tests use the mouse, and cover its other screens.
type owner struct {
	*testing.T
	tabs
}

// until runs the body of a function until it does not throw, and returns its result as text.
func (o owner) until(body string) (result string) {
	o.Helper()
	webdriver.Until(o.T, func() (err error) {
		if result, err = o.try(body); err != nil {
			shown, _ := o.Text("() => document.body.innerText")
			err = fmt.Errorf("%s: %w; the page says:\n%s", body, err, shown)
		}
		return err
	})
	return result
}

func (o owner) try(body string) (string, error) {
	return o.Text("async () => String(await (async () => {" + body + "})())")
}

func (o owner) holds(condition string) {
	o.Helper()
	o.until("if (!(" + condition + `)) throw new Error("not so")`)
}

func (o owner) sees(text string) {
	o.Helper()
	o.holds(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// element is an expression for the first element whose text begins so. An open dialog covers the rest.
func element(selector, text string) string {
	return fmt.Sprintf(`[...([...document.querySelectorAll("dialog")].pop() ?? document).querySelectorAll(%q)].find(e => !e.ariaBusy && e.textContent.startsWith(%q))`, selector, text)
}

func (o owner) click(texts ...string) {
	o.Helper()
	for _, text := range texts {
		o.until(element("button", text) + ".click()")
	}
}

// fill takes labels and their values in turn.
func (o owner) fill(pairs ...string) {
	o.Helper()
	for i := 0; i < len(pairs); i += 2 {
		o.until(fmt.Sprintf("%s.control.value = %q", element("label", pairs[i]), pairs[i+1]))
	}
}

func (o owner) choose(label string, contents []byte) {
	o.Helper()
	o.until(fmt.Sprintf(`const files = new DataTransfer();
		files.items.add(new File([Uint8Array.from(atob(%s), c => c.charCodeAt(0))], "file"));
		%s.control.files = files.files`, must(json.Marshal(contents)), element("label", label)))
}

func (o owner) unlock() {
	o.Helper()
	o.fill("This device's passphrase", string(passphrase))
	o.click("Unlock")
	o.sees("Records")
}

// reload returns once the earlier page has gone.
func (o owner) reload() {
	o.Helper()
	o.leaveBy("location.reload()")
}

func (o owner) leaveBy(script string) {
	o.Helper()
	o.until("window.earlier = true; setTimeout(() => " + script + ")")
	o.holds("!window.earlier")
}

// calling is an expression for one of the page's calls.
func calling(action string, input any) string {
	return fmt.Sprintf(`(await (await import("./api.js")).call(%q, %s))`, action, must(json.Marshal(input)))
}

type object = map[string]any

func recordAt(path string) string { return calling("record", object{"path": path}) }

// trySave sets a record's password as the editor does.
func (o owner) trySave(path, password string) error {
	_, err := o.try(fmt.Sprintf(`const { call } = await import("./api.js"), path = %q;
		const { id = "", version = "" } = await call("record", { path }).catch(() => ({}));
		await call("save", { path, id, base: version, seen: {}, unset: [], set: { password: %q } })`, path, password))
	return err
}

func (o owner) save(path, password string) {
	o.Helper()
	if err := o.trySave(path, password); err != nil {
		o.Fatal(err)
	}
}

func (o owner) reads(path, password string) {
	o.Helper()
	o.holds(fmt.Sprintf(`await (await import("./api.js")).call("reveal", { path: %q, field: "password", record: %s.id }) === %q`, path, recordAt(path), password))
}
