package link

import (
	"fmt"
	"time"

	"keystead.example/keystead/lab/link/probe"
	"keystead.example/keystead/lab/person"
)

// household pairs n devices, and leaves only the laptop running. Each of the others has heard of all.
func (w *world) household(n int) (*fleet, *device) {
	f := w.found()
	first := f.online(laptop)
	for i := 1; i < max(n, 2); i++ {
		f.pair(first, i)
	}
	for range 2 {
		for i := 1; i < max(n, 2); i++ {
			f.visit(i)
		}
	}
	return f, first
}

// life is one short run of the phone's app: it opens, perhaps saves, syncs and ends. Hashing the passphrase is left out.
func (f *fleet) life(save bool) sample {
	f.sleep(2 * time.Second)
	s, d := sample{from: time.Now()}, f.launch(phone)
	d.do("open")
	if save {
		before := d.usage().cpu
		unlock := d.do("unlock")
		s.cpu, s.from = before-d.usage().cpu, s.from.Add(unlock.End.Sub(unlock.Start)) // Nothing has been sent yet.
	}
	if f.profile {
		d.call(probe.Request{Op: "profile", Path: f.path("wake-", time.Now().UnixMilli(), ".pprof")})
	}
	if save {
		d.put(0, f.owner.NewPassword())
	}
	if d.do("sync"); f.profile {
		d.do("profile")
	}
	s.cpu += d.end().cpu
	s.to = time.Now()
	return s
}

func (f *fleet) lives(job string, live func() sample) {
	samples := make([]sample, f.count)
	for i := range samples {
		samples[i] = live()
	}
	f.report(job, samples)
}

// longRest lets the laptop leave all that it has for absent devices.
const longRest = 15 * time.Second

func (w *world) drawer() {
	f, first := w.household(w.devices)
	done := 0
	for _, missed := range w.missed {
		w.unshape()
		first.put(0, person.Many(max(missed-done, 0), w.owner.NewPassword)...)
		done = max(done, missed)
		d := f.online(phone)
		d.call(probe.Request{Op: "await-head", Text: first.do("head").Text})
		w.sleep(longRest)
		d.do("sync")
		d.end()
		w.shape(8000)
		f.life(false)
		f.lives(fmt.Sprint(done, " missed, an empty wake"), func() sample { return f.life(false) })
		f.lives(fmt.Sprint(done, " missed, a wake that saves"), func() sample { return f.life(true) })
		f.lives(fmt.Sprint(done, " missed, a wake that fetches one"), func() sample {
			first.put(0, w.owner.NewPassword())
			return f.life(false)
		})
	}
	// The phone saves last. An absent device must then get everything from the mailboxes alone.
	first.do("sync")
	first.end()
	w.report("a wake that saves, with the laptop off", []sample{f.life(true)})
	for i := 2; i < min(w.devices, 4); i++ {
		f.visit(i)
		f.verify(i)
		fmt.Fprintln(w.out, "device", i, "came back, and has every password")
	}
}

func (w *world) asleep() {
	n := w.devices
	if w.since == "pairing" {
		n--
	}
	f, first := w.household(n)
	switch w.since {
	case "purge":
		first.call(probe.Request{Op: "purge", Path: w.owner.Forget()})
	case "pairing":
		f.pair(first, max(n, 2))
	}
	w.sleep(w.length)
	f.visit(phone)
	w.shape(8000)
	f.life(false)
	f.life(false)
	f.lives(fmt.Sprint("an empty wake, with ", w.devices-2, " of ", w.devices, " asleep"), func() sample { return f.life(false) })
	f.verify(phone)
}
