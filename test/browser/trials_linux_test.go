package browser

import (
	"bytes"
	"flag"
	"fmt"
	"io"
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
	away    = flag.Duration("away", 0, "with -measure, the round trip from the browser to its servers")
)

// carry copies one direction of a connection, with half of the round trip's delay.
func carry(to io.Writer, from io.Reader) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 1024)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, 32<<10); ; {
			n, err := from.Read(buffer)
			if underWay <- (packet{bytes.Clone(buffer[:n]), time.Now().Add(*away / 2)}); err != nil {
				return
			}
		}
	}()
	for p := range underWay {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // The other direction notices the end.
	}
}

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
		s.pair()
		s.laptop.Disconnect() // so that it can give nothing back
		confirmed, random := 0, rand.New(rand.NewPCG(1, 2))
		for range *kills {
			before := confirmed
			s.until(fmt.Sprintf(saver, before))
			s.holds(fmt.Sprint("confirmed > ", before))
			time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			confirmed = must(strconv.Atoi(s.until("return confirmed")))
			if b, ok := s.tabs.(*webdriver.Browser); ok {
				s.tabs = b.Crash()
			}
			s.Open(s.address) // which kills a plain WebKit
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
	return s.unlockAndRead(action, secret)
}

func (s *story) unlockAndRead(action, secret string) string {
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
		if plain, ok := s.tabs.(*webdriver.PlainWebKit); ok {
			s.measureMemory(plain)
			return
		}
		s.awaitOfflineCopy()
		s.reload()
		s.appendToLoader(probe)
		s.sees("Welcome")
		s.until(`document.dispatchEvent(new Event("visibilitychange")); ` + element("button", "Restart") + ".disabled")
		s.leaveBy(element("button", "Restart") + ".click()")
		s.sees("Welcome")
		if *slow {
			s.tabs.(*webdriver.Browser).Slow()
		}
		began := time.Now()
		s.join("phone", s.paste)
		s.Log("pairing:", time.Since(began).Round(time.Millisecond), s.probed())
		key := s.newUnlockKey()
		for range 5 {
			s.Log("by key:", s.startAndRead("unlock-by-key", key), s.probed())
		}
		for range 3 {
			s.Log("by passphrase:", s.startAndRead("unlock", string(passphrase)), s.probed())
		}
		for n := 0; n < 5 && *away > 0; n++ {
			s.Log("a missed edit:", s.fetchMissed(fmt.Sprint("missed ", n)), "ms")
		}
	})
}

func (s *story) newUnlockKey() string {
	return s.until(fmt.Sprintf(`return (await import("./api.js")).call("new-unlock-key", {}, { passphrase: %q })`, passphrase))
}

// fetchMissed has the laptop leave an edit in the mailbox and go. It returns the milliseconds from the return of the phone's network until the page has it.
func (s *story) fetchMissed(path string) string {
	s.network.cut()
	s.laptop.Connect()
	s.set(s.laptop, path, "missed")
	leave(s.T, s.laptop)
	s.laptop.Disconnect()
	time.Sleep(5 * time.Second) // The phone's quick retries are over then.
	s.network.mend(s.T)
	return s.until(fmt.Sprintf(`const { call } = await import("./api.js"), began = performance.now();
		dispatchEvent(new Event("online"));
		while (!(await call("record", { path: %q }).catch(() => {}))) await new Promise(again => setTimeout(again, 40));
		return Math.round(performance.now() - began)`, path))
}

// measureMemory starts the browser afresh for each figure, since it gives little back.
func (s *story) measureMemory(b *webdriver.PlainWebKit) {
	report := func(what string) {
		time.Sleep(5 * time.Second) // It goes on compiling.
		page, peak, all := b.Memory()
		s.Logf("%s: the page's process has %d MiB, and had %d; all have %d", what, page, peak, all)
	}
	s.join("phone", s.paste)
	report("paired")
	key := s.newUnlockKey()
	for range 3 {
		s.Open(s.address + "empty")
		s.holds("true")
		report("an empty page")
		s.Open(s.address)
		report("by key, " + s.unlockAndRead("unlock-by-key", key))
		s.Open(s.address)
		report("by passphrase, " + s.unlockAndRead("unlock", string(passphrase)))
	}
}
