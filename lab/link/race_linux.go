package link

import (
	"fmt"
	"time"

	"keystead.example/keystead/lab/link/probe"
	"keystead.example/keystead/lab/person"
)

// system is Keystead or its peer, on a laptop and a phone. Between calls the phone is not running, unless it has been told to stay.
type system interface {
	// firstSync gives a new phone the whole vault.
	firstSync() sample
	// miss makes edits on the laptop, each by itself or all as one import, and gives it time to send them.
	miss(n int, imported bool)
	// wake starts the phone, and ends when it has all on disk.
	wake() sample
	stay()
	// sendFile returns a wait that ends when the other side has the file.
	sendFile(from int, size int) (wait func() time.Time)
	sendPassword() sample
	// verify fails unless the phone has every password.
	verify()
}

func (w *world) system() system {
	if w.peer != "" {
		return newGit(w)
	}
	f := w.found()
	return &ours{fleet: f, laptop: f.online(laptop)}
}

// settle is long enough for a device to have done all that it does by itself after a change.
const settle = 3 * time.Second

// first gives Keystead a new vault for each sample, so that no earlier phone is an absent device.
func (w *world) first() {
	var samples []sample
	s := w.system()
	for range w.count {
		w.sleep(settle)
		w.shape(0)
		samples = append(samples, s.firstSync())
		w.unshape()
		s.verify()
		if o, ok := s.(*ours); ok {
			o.end()
			s = w.afresh().system()
		}
	}
	w.report("first sync", samples)
}

func (w *world) starts(s system, job string, count, edits, kbit int, imported bool) {
	var samples []sample
	for range count {
		s.miss(edits, imported)
		w.shape(kbit)
		samples = append(samples, s.wake())
	}
	if w.unshape(); count > 0 {
		s.verify()
		w.report(job, samples)
	}
}

func (w *world) start() {
	s := w.system()
	s.firstSync()
	w.starts(s, "1 missed", w.count, 1, 0, false)
	w.starts(s, fmt.Sprint(w.many, " missed"), w.few, w.many, 0, false)
}

func (w *world) bulk() {
	s := w.system()
	s.firstSync()
	w.starts(s, fmt.Sprint(w.many, " records at ", w.kbit, " kbit/s"), w.count, w.many, w.kbit, true)
}

func (w *world) files() {
	s := w.system()
	s.firstSync()
	w.shape(w.kbit)
	s.stay()
	var behind, down, up []sample
	for range w.count {
		w.sleep(2 * settle)
		began := time.Now()
		wait := s.sendFile(laptop, w.many*2/3)
		w.sleep(time.Until(began.Add(5 * time.Second)))
		behind = append(behind, s.sendPassword())
		down = append(down, sample{from: began, to: wait()})
		w.sleep(2 * settle)
		began = time.Now()
		up = append(up, sample{from: began, to: s.sendFile(phone, w.many)()})
	}
	w.unshape()
	s.verify()
	line := func(bytes int) string {
		return fmt.Sprintf(" (the line needs %.1f s)", float64(bytes)*8/1000/float64(w.kbit)*1500/1448)
	}
	w.report("a password behind a file", behind)
	w.report("a file down"+line(w.many*2/3), down)
	w.report("a file up"+line(w.many), up)
}

// ours is Keystead as a system.
type ours struct {
	*fleet
	laptop, phone *device // nil while not running
	head          string
	files         int
}

func (o *ours) firstSync() sample {
	s := o.pair(o.laptop, phone)
	o.visit(phone)
	return s
}

func (o *ours) rest(d **device) {
	if *d != nil {
		(*d).do("sync")
		(*d).end()
		*d = nil
	}
}

func (o *ours) miss(n int, imported bool) {
	if imported {
		o.rest(&o.laptop)
		o.importAll(person.Many(n, o.owner.Add))
	}
	if o.laptop == nil {
		o.laptop = o.online(laptop)
	}
	if !imported {
		o.laptop.put(2*time.Millisecond, person.Many(n, o.owner.Edit)...)
	}
	if o.sleep(settle); n > 1 {
		o.sleep(settle)
	}
	if o.head = o.laptop.do("head").Text; o.authorOff {
		o.rest(&o.laptop)
	}
}

func (o *ours) wake() sample {
	s := sample{from: time.Now()}
	o.phone = o.launch(phone)
	s.to = o.phone.call(probe.Request{Op: "wake", Text: o.head}).End
	s.cpu = o.phone.usage().cpu
	o.rest(&o.phone)
	return s
}

func (o *ours) stay() {
	o.phone = o.online(phone)
	o.phone.do("sync")
}

func (o *ours) sendFile(from, size int) func() time.Time {
	ends, paths := [...]*device{o.laptop, o.phone}, o.owner.Paths()
	o.files++
	path := paths[len(paths)-o.files%len(paths)-1]
	ends[1-from].send(probe.Request{Op: "await-file", Path: path})
	ends[from].call(probe.Request{Op: "attach", Path: path, Size: int64(size)})
	return func() time.Time { return ends[1-from].reply("await-file").End }
}

func (o *ours) sendPassword() sample {
	c := o.owner.NewPassword()
	o.phone.expect(c)
	return sample{from: o.laptop.put(0, c).Start, to: o.phone.reply("await-password").End}
}

func (o *ours) verify() {
	o.rest(&o.phone)
	o.fleet.verify(phone)
}

func (o *ours) end() {
	o.laptop.Kill()
	for _, server := range o.servers {
		server.Kill()
	}
}
