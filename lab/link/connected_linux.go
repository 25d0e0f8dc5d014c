package link

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"keystead.example/keystead/lab/link/probe"
	"keystead.example/keystead/lab/uplink"
)

// connected leaves the laptop and the phone running, and in step.
func (w *world) connected() (*fleet, [2]*device) {
	f, first := w.household(2)
	w.shape(0)
	ends := [2]*device{first, f.online(phone)}
	ends[phone].do("sync")
	return f, ends
}

func (w *world) failing() {
	f, ends := w.connected()
	var ways [2][]sample
	for i := range w.count {
		from := 1 - i%2
		w.sleep(w.length + time.Duration(w.random.Float64()*1.5*float64(w.length)))
		c := w.owner.NewPassword()
		ends[1-from].expect(c)
		began, mend := f.fail(i/2, ends[phone], from == phone, func() time.Time { return ends[from].put(0, c).Start })
		ways[from] = append(ways[from], sample{from: began, to: ends[1-from].reply("await-password").End})
		ends[from].do("synced")
		mend()
	}
	w.report(w.fault+", a save on the phone", ways[phone])
	if len(ways[laptop]) > 0 {
		w.report(w.fault+", a save on the laptop", ways[laptop])
		w.report(w.fault+", both", slices.Concat(ways[:]...))
	}
}

// fail causes the fault and saves. It returns the time from which the edit could travel, and what undoes the fault.
func (f *fleet) fail(turn int, thePhone *device, phoneSaves bool, save func() time.Time) (began time.Time, mend func()) {
	const relaysReturn, tunnel, nap = 25 * time.Second, 20 * time.Second, 100 * time.Second
	relays := f.relays
	if f.fault == "relay-dies" || f.fault == "relay-silent" {
		relays = relays[turn%len(relays):][:1]
	}
	off := func(off bool) { f.wire.Change(func(s *uplink.Shape) { s.Off = off }) }
	mend = func() {}
	switch f.fault {
	case "relay-dies", "relays-die":
		for _, port := range relays {
			f.servers[port].Kill()
		}
		mend = func() {
			for _, port := range relays {
				f.serve(port)
			}
			f.sleep(relaysReturn)
		}
	case "relay-silent", "relays-silent":
		f.wire.Change(func(s *uplink.Shape) { s.Silent = relays })
		mend = func() { f.shape(0); f.sleep(relaysReturn) }
	case "udp-blocked":
		f.wire.Change(func(s *uplink.Shape) { s.NoUDP = true })
		mend = func() { f.shape(0) }
	case "new-address", "told":
		if check(f.wire.NewAddress(f.ctx)); f.fault == "told" {
			thePhone.do("network-changed")
		}
	case "nat":
		f.wire.ForgetFlows()
	case "tunnel":
		off(true)
		f.sleep(tunnel / 10)
		save()
		f.sleep(tunnel * 9 / 10)
		off(false)
		return time.Now(), mend
	case "sleep", "sleep-nat":
		off(true)
		if thePhone.Pause(); !phoneSaves {
			save()
		}
		if f.sleep(nap); f.fault == "sleep-nat" {
			f.wire.ForgetFlows()
		}
		off(false)
		began = time.Now()
		if check(thePhone.Signal(syscall.SIGCONT)); phoneSaves {
			save()
		}
		return began, mend
	}
	return save(), mend
}

func (w *world) idle() {
	// A phone's radio stays on for about this long after a packet. A burst is packets with no gap of a second.
	const radioTail, burst = 10 * time.Second, time.Second
	_, ends := w.connected()
	if w.sleep(settle); w.state != "peer-online" {
		ends[laptop].end()
	}
	if w.state == "pending" {
		ends[phone].put(0, w.owner.NewPassword())
	}
	w.sleep(min(2*time.Minute, w.length))
	for range w.count {
		began, before := time.Now(), ends[phone].usage()
		w.sleep(w.length)
		packets, after := w.wire.Between(began, time.Now()), ends[phone].usage()
		wakes, on := packets.Radio(radioTail)
		bursts, _ := packets.Radio(burst)
		hours := w.length.Hours()
		fmt.Fprintf(w.out, "an hour, from %v: %.0f kB, %.0f bursts, %.0f wakes of the radio, on for %.0f s, processor %.2f s, %d MiB\n", w.length,
			float64(packets.Bytes(uplink.Up)+packets.Bytes(uplink.Down))/1000/hours, float64(bursts)/hours, float64(wakes)/hours,
			on.Seconds()/hours, (after.cpu-before.cpu).Seconds()/hours, after.peakMiB)
	}
}

// listing uses no network, and is here for its realistic records and its small program.
func (w *world) listing() {
	f, login := w.found(), w.owner.Add()
	d := f.online(laptop)
	d.put(0, login)
	d.call(probe.Request{Op: "make-key", Path: w.path("key")})
	f.lives("a listing", func() sample {
		r := d.do("list")
		if r.Count != w.records+1 {
			check(fmt.Errorf("%d records were listed", r.Count))
		}
		return sample{from: r.Start, to: r.End}
	})
	d.end()
	var peak uint64
	f.lives("a process that fills in a login", func() sample {
		began, d := time.Now(), f.launch(laptop)
		defer d.Kill()
		r := d.call(probe.Request{Op: "fill", Path: w.path("key"), Text: login.Set["url"]})
		if r.Count == 0 {
			check(fmt.Errorf("no login was found for %s", login.Set["url"]))
		}
		u := d.usage()
		peak = max(peak, u.peakMiB)
		return sample{from: began, to: r.End, cpu: u.cpu}
	})
	fmt.Fprintln(w.out, "its memory:", peak, "MiB")
}
