package promises

import (
	"fmt"
	"time"
)

// require runs a command that must meet an expectation.
func (d *device) require(want expectation, args ...string) *call {
	return d.do(call{Op: opExpect, Want: &want}, args...)
}

// soon repeats a command until it meets an expectation, which it must within a time from now.
func (d *device) soon(want expectation, within time.Duration, args ...string) {
	want.Within = span{d.w.now(), d.w.now() + within}
	// Going on past the limit shows whether it was late or never.
	for end := want.Within.End + convergeLimit/2; d.w.now() < end; {
		if want.met(d.do(call{Op: opPoll}, args...)) || !pause(d.w.ctx, 500*time.Millisecond) {
			break
		}
	}
	d.require(want, args...)
}

// gets expects a device to show an edit within the time that devices have to agree.
func (d *device) gets(promise string, edit *call) {
	d.soon(showing(promise, edit.Value), convergeLimit, "get", edit.Key)
}

// showing expects success, with these texts in the output.
func showing(promise string, texts ...string) expectation {
	return expectation{Promise: promise, Exits: []int{0}, Shows: texts}
}

// observe records what a script saw for itself, beside what a promise requires.
func (w *world) observe(promise, what string, got, want any) {
	o := observation{promise, what, fmt.Sprint(got), fmt.Sprint(want)}
	w.record(func(h *history) { h.Seen = append(h.Seen, o) })
}

// save writes a record that is new.
func (d *device) save() *call { return d.set(opSave, fmt.Sprint("once/", d.w.serial.Add(1))) }

func (d *device) purge(edit *call) {
	d.do(call{Op: opDelete, Key: edit.Key}, "purge", edit.Key, "--yes")
}

// stopDaemons ends the daemons of devices, which from then on sync only by command.
func stopDaemons(devices ...*device) {
	for _, d := range devices {
		d.suffer(killDaemon, d.daemon.kill)
		d.mode = noDaemon
	}
}

// inStep has devices with no daemon sync in turn, often enough for each to hear from all the others.
func inStep(devices ...*device) {
	for range 3 {
		syncEach(devices...)
	}
}

// ownVault pairs three devices, with no daemons, on servers of their own.
func (w *world) ownVault(name string, relays int) (a, b, c *device, paperKey string, servers []*server) {
	list, servers := w.ownServers(relays, 3)
	a, b, c = &device{name: "a"}, &device{name: "b"}, &device{name: "c"}
	return a, b, c, w.pair(name, list, []*device{a, b, c}), servers
}

// pairAgain has a folder that was paired before join once more.
func (d *device) pairAgain(sponsor *device) {
	list := d.w.newFile("list")
	d.w.write(list, sponsor.must(call{}, "servers").Stdout)
	d.suffer(pairAgain, func() {
		sponsor.invite(func(code string) { d.must(call{Stdin: code}, "join", "--name", d.name, "--servers", list) })
	})
}
