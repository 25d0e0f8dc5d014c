package browser

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"keystead.example/keystead/lab/webdriver"
)

// fillableDisk runs in the device's worker. Once the page says "full", a commit is cut short, and then no transaction begins,
// as in Chromium on a full disk.
const fillableDisk = `
{
	let state = "";
	const disk = new BroadcastChannel("disk"), { put } = IDBObjectStore.prototype, { transaction } = IDBDatabase.prototype;
	disk.onmessage = ({ data }) => disk.postMessage((state = data));
	IDBObjectStore.prototype.put = function (...args) {
		if (state === "full") (state = "failed"), queueMicrotask(() => this.transaction.abort());
		return put.apply(this, args);
	};
	IDBDatabase.prototype.transaction = function (...args) {
		if (state === "failed") throw new DOMException("", "QuotaExceededError");
		return transaction.apply(this, args);
	};
}`

func (s *story) outlastAFullDisk() {
	tell := func(state string) {
		s.until(fmt.Sprintf(`window.disk ??= new BroadcastChannel("disk"); disk.postMessage(%q); await new Promise((heard) => (disk.onmessage = heard))`, state))
	}
	tell("full")
	if s.trySave("Crowded", "Crowded") == nil {
		s.Fatal("a save was confirmed on a full disk")
	}
	s.sees("The vault is not open")
	tell("free")
	s.unlock() // Nobody has pressed "Open it".
	s.reads("Second", "Second")
}

// answerAstray is a maintenance page.
func (s *story) answerAstray(w http.ResponseWriter, r *http.Request) {
	_, _ = io.WriteString(w, "<!doctype html>Back soon")
	if r.URL.Path == "/host.json" {
		s.stray.Add(1)
	}
}

// outlastAStrayAnswer starts the app three times, since a start uses what an earlier one has stored.
func (s *story) outlastAStrayAnswer() {
	s.stray.Store(1)
	for start := range int32(3) {
		s.reload()
		s.sees("Unlock your vault")
		webdriver.Until(s.T, func() error {
			if s.stray.Load() < 2+start {
				return errors.New("the app has not asked for host.json")
			}
			return nil
		})
	}
	s.stray.Store(0)
	s.unlock()
}

// takeOverFromAFrozenTab has the first tab hear nothing from others, as a frozen one does, and then try to save.
func (s *story) takeOverFromAFrozenTab() {
	second := s.Open(s.address)
	s.sees("open in another tab")
	s.until(`BroadcastChannel.prototype.postMessage = () => {}`)
	s.click("Open it")
	s.unlock()
	s.save("Taken", "Taken")
	s.Show(s.tab)
	if s.trySave("Stale", "Stale") == nil {
		s.Error("both tabs save")
	}
	s.Show(second)
	s.until(`setTimeout(() => location.href = "about:blank")`)
	s.Show(s.tab)
	s.click("Open it")
	s.unlock()
	s.reads("Taken", "Taken")
}

// keepAGeneratedPassword has the page end with its editor open, and then saves another.
func (s *story) keepAGeneratedPassword() {
	generate := func(name string) string {
		s.click("Records", "New")
		s.fill("Name", name)
		s.click("Generate")
		s.holds(element("label", "Password") + ".control.value")
		return s.until("return " + element("label", "Password") + ".control.value")
	}
	made := generate("Shop")
	s.leaveBy(`(import("./controls.js").then((c) => (c.closeDialogs(), location.reload())))`) // A phone would not ask first.
	s.unlock()
	s.reads("generated/Shop", made)

	made = generate("Club")
	s.click("Save")
	s.sees("Created")
	s.reads("Club", made)
	if r := s.until("return await " + `(await import("./api.js")).call("record", { path: "generated/Club" }).then((r) => r.trashed, (e) => e.code)`); r != "true" && r != "not-found" {
		s.Errorf("the draft of a saved password stays: %s", r)
	}
}

func (s *story) coverWhenHidden() {
	const hide = `Object.defineProperty(document, "hidden", { value: true, configurable: true }); document.dispatchEvent(new Event("visibilitychange"));
		delete document.hidden; document.dispatchEvent(new Event("visibilitychange"));`
	s.click("Show")
	s.holds(`document.querySelector(".revealed")`)
	if s.until(hide+`return !!document.querySelector(".revealed")`) != "false" {
		s.Error("a password stays revealed on a hidden page")
	}
	s.click("Lock")
	s.fill("This device's passphrase", "half of it")
	if left := s.until(hide + `return document.querySelector("input").value`); left != "" {
		s.Errorf("a hidden page keeps the passphrase %q", left)
	}
	s.unlock()
}
