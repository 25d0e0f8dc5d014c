package browser

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/person"
	"keystead.example/keystead/lab/webdriver"
)

// These take minutes, or give only figures, so each runs only with its flag. journal/the-web-app.md has their results.
var (
	kills   = flag.Int("kills", 0, "kill each browser so many times while the web app saves")
	measure = flag.Bool("measure", false, "time the web app with 3,000 records; give -parallel 1")
	singly  = flag.Int("singly", 300, "with -measure, how many records are saved one by one, and not imported")
	slow    = flag.Bool("slow", false, "with -measure, let the browser run a quarter of the time")
)

// saver saves numbered records for ever, and counts those that are confirmed.
const saver = `const { call } = await import("./api.js");
	window.confirmed = %d;
	(async () => {
		for (;;) {
			const path = String(confirmed + 1);
			await call("save", { path, id: "", base: "", seen: {}, unset: [], set: { password: path } }).catch(e => { if (e.code !== "exists") throw e });
			confirmed++;
		}
	})()`

func TestKillsLoseNoConfirmedSave(t *testing.T) {
	if *kills == 0 {
		t.Skip("it needs -kills")
	}
	inEachEngine(t, func(s *story) {
		b, ok := s.tabs.(*webdriver.Browser)
		if !ok {
			s.Skip("WebKit's driver keeps no profile")
		}
		s.pair()
		s.laptop.Disconnect() // so that it can give nothing back
		confirmed, random := 0, rand.New(rand.NewPCG(1, 2))
		for range *kills {
			before := confirmed
			s.until(fmt.Sprintf(saver, before))
			s.holds(fmt.Sprint("confirmed > ", before))
			time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			confirmed = must(strconv.Atoi(s.until("return confirmed")))
			b = b.Crash()
			s.tabs = b
			s.Open(s.address)
			s.unlock()
			for n := before + 1; n <= confirmed; n++ {
				s.reads(strconv.Itoa(n), strconv.Itoa(n))
			}
			s.holds(calling("overview", object{}) + ".alarms.length === 0")
		}
		s.laptop.Connect()
		for n := range confirmed {
			awaitRecord(s.T, s.laptop, strconv.Itoa(n+1))
		}
		s.Logf("%d kills, and all %d confirmed saves are on the laptop", *kills, confirmed)
	})
}

// probe has the worker tell whoever asks when its script ran, when Go began and had initialised, and the size of Go's memory.
const probe = `
{
	const run = Go.prototype.run, asks = new BroadcastChannel("probe"), times = [Date.now()];
	Go.prototype.run = function (instance) {
		asks.onmessage = ({ data }) => asks.postMessage("worker at " + times.map(t => Math.round(t - data)).join(", ") + " ms; " + (instance.exports.mem.buffer.byteLength >> 20) + " MiB");
		times.push(Date.now());
		const ended = run.call(this, instance);
		times.push(Date.now());
		return ended;
	};
}`

func (s *story) probed() string {
	return s.until(`const asks = new BroadcastChannel("probe"); asks.postMessage(performance.timeOrigin); return (await new Promise(told => asks.onmessage = told)).data`)
}

// startAndRead starts the app, unlocks it, and reads a password. It returns the milliseconds since the page began to load.
func (s *story) startAndRead(action, secret string) string {
	s.reload()
	return s.until(fmt.Sprintf(`const { call } = await import("./api.js"), now = () => Math.round(performance.now());
		while (!document.querySelector("input[type=password]")) await new Promise(again => setTimeout(again, 5));
		const opened = now();
		await call(%q, %q, { signal: new AbortController().signal });
		while (!document.querySelector(".shell")) await new Promise(again => setTimeout(again, 5));
		await call("browse", { words: "First Bank" });
		await call("reveal", { path: "First Bank", field: "password", record: %s.id });
		return "open at " + opened + " ms, a password at " + now() + ";"`, action, secret, recordAt("First Bank")))
}

func TestMeasureTheWebApp(t *testing.T) {
	if !*measure {
		t.Skip("it needs -measure")
	}
	inEachEngine(t, func(s *story) {
		var logins []keystead.Entry
		for _, login := range person.Many(3000, person.New(1).Add) {
			logins = append(logins, keystead.Entry{Path: login.Path, Fields: login.Set})
		}
		must(s.laptop.Import(logins[*singly:], false))
		for _, login := range logins[:*singly] {
			must(s.laptop.Put(keystead.Change{Path: login.Path, Set: login.Fields}))
		}
		s.set(s.laptop, "First Bank", "first")
		s.holds(`(await navigator.serviceWorker.getRegistration())?.active?.state === "activated"`)
		s.reload()
		s.appendToLoader(probe)
		s.sees("Welcome")
		s.until(`document.dispatchEvent(new Event("visibilitychange")); ` + element("button", "Restart") + ".disabled")
		s.leaveBy(element("button", "Restart") + ".click()")
		s.sees("Welcome")
		if b, ok := s.tabs.(*webdriver.Browser); *slow && ok {
			b.Slow()
		} else if *slow {
			s.Skip("WebKit is not slowed")
		}
		began := time.Now()
		s.join("phone", s.paste)
		s.Log("pairing:", time.Since(began).Round(time.Millisecond), s.probed())
		key := s.until(fmt.Sprintf(`return (await import("./api.js")).call("new-unlock-key", {}, { passphrase: %q })`, passphrase))
		for range 3 {
			s.Log("by key:", s.startAndRead("unlock-by-key", key), s.probed())
		}
		for range 3 {
			s.Log("by passphrase:", s.startAndRead("unlock", string(passphrase)), s.probed())
		}
	})
}
