package promises

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// has expects a device to show an edit.
func (d *device) has(promise string, edit *call) {
	d.expect(promise, []int{0}, []string{edit.Value}, "get", edit.Key)
}

// lacks expects a device to have no record at an edit's path.
func (d *device) lacks(promise string, edit *call) {
	d.expect(promise, []int{exitNotFound}, nil, "get", edit.Key)
}

func (d *device) writeBundle(flags ...string) (file string) {
	file = d.w.newFile("bundle")
	d.must(call{}, append([]string{"bundle", "write", file}, flags...)...)
	return file
}

func (w *world) refusedScripts() { inParallel([]bool{true, false}, w.refusedScript) }

// refusedScript has a removed device that has not heard of it save, and send its edits by bundle and
// through the servers. The third device has heard by then, or takes the edits and must give them up.
func (w *world) refusedScript(heard bool) {
	list, _ := w.ownServers(1, 3)
	a, b, c := &device{name: "a"}, &device{name: "b"}, &device{name: "c"}
	w.pair(fmt.Sprint("refused-heard-", heard), list, []*device{a, b, c})
	earlier := b.set(opUpdate, hottest)
	syncEach(b, a, c, b, a, c)
	if a.remove(b); heard {
		syncEach(a, c, a)
	}
	later := b.set(opSave, "later")
	b.set(opUpdate, hottest)
	bundle := b.writeBundle("--all")
	if !heard {
		syncEach(b, c)
		c.has(promiseRefused, later) // or the case is void
	}
	a.expect(promiseRefused, []int{1}, nil, "bundle", "read", bundle)
	a.lacks(promiseRefused, later)
	syncEach(b, a, c, b, a, c)
	ours := a.set(opSave, "ours")
	syncEach(a, c, b, a, c, b)
	for _, d := range []*device{a, c} {
		d.lacks(promiseRefused, later)
		d.has(promiseRefused, earlier)
		d.has(promiseRefused, ours)
	}
	b.lacks(promiseRefused, ours)
	b.expect(promiseRefused, []int{exitAlarm}, []string{`"kind": "removed"`}, "forks", "--json")
}

func (w *world) contestedScripts() { inParallel([]bool{true, false}, w.contestedScript) }

// contestedScript has two devices remove each other unawares, and the owner recover on the third.
// Either daemons start after the removals, or the devices take turns to sync.
func (w *world) contestedScript(daemons bool) {
	list, _ := w.ownServers(1, 3)
	a, b, c := &device{name: "a"}, &device{name: "b"}, &device{name: "c"}
	paperKey := w.pair(fmt.Sprint("contested-daemons-", daemons), list, []*device{a, b, c})
	saved := a.set(opSave, "saved")
	syncEach(a, b, c, a, b, c)
	a.remove(b)
	b.remove(a)
	raise := func(kind string, devices ...*device) {
		deadline := w.now() + convergeLimit
		inParallel(devices, func(d *device) {
			if daemons {
				d.await(kind, deadline)
			}
			d.expect(promiseContested, []int{exitAlarm}, []string{fmt.Sprintf(`"kind": %q`, kind)}, "forks", "--json")
			d.has(promiseContested, saved)
		})
	}
	if daemons {
		runDaemons(a, b, c)
	} else {
		syncEach(a, b, c, a, b, c)
	}
	raise("contested", a, b, c)
	c.must(call{Stdin: paperKey}, "recover", "--name", "owner")
	after := c.set(opSave, "after")
	syncEach(c, a, b, c, a, b)
	c.expect(promiseContested, []int{0, exitAlarm}, []string{`"standing": "paired"`}, "status", "--json")
	c.has(promiseContested, saved)
	c.has(promiseContested, after)
	raise("removed", a, b)
	a.lacks(promiseContested, after)
	b.lacks(promiseContested, after)
}

// bundlesScript syncs two devices that have no network, by files alone.
func (w *world) bundlesScript() {
	list, _ := w.ownServers(1, 1)
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair("bundles", list, []*device{a, b})
	a.offline, b.offline = true, true
	step := func(d *device, exit int, args ...string) { d.expect(promiseBundles, []int{exit}, nil, args...) }
	head := func(d *device) string {
		s, _ := d.do(call{Op: opStatus}, "status", "--json").status()
		return fmt.Sprintf("%q", s.Head)
	}
	ours, theirs := a.set(opUpdate, hottest), b.set(opSave, "theirs")
	first := a.writeBundle()
	step(a, exitLocalOnly, "status", "--check")

	data, err := os.ReadFile(first)
	if !w.ok(err) {
		return
	}
	flipped, before := slices.Clone(data), head(b)
	flipped[len(data)/2] ^= 1
	for _, altered := range [][]byte{flipped, data[:len(data)/2]} {
		w.ok(os.WriteFile(first+"-altered", altered, 0o600))
		step(b, 1, "bundle", "read", first+"-altered")
		b.expect(promiseBundles, []int{0}, []string{before}, "status", "--json")
	}

	for _, hop := range [][2]*device{{a, b}, {b, a}} {
		step(hop[1], 0, "bundle", "read", hop[0].writeBundle())
		hop[1].expect(promiseBundles, []int{0}, []string{`"diverged"`}, "forks", "--json")
		hop[1].has(promiseBundles, ours)
		hop[1].has(promiseBundles, theirs)
	}
	step(b, exitLocalOnly, "status", "--check") // a has its edit, but has not said so

	newer := a.set(opUpdate, hottest)
	step(b, 0, "bundle", "read", a.writeBundle())
	step(a, 0, "bundle", "read", b.writeBundle())
	step(b, 0, "bundle", "read", first)
	for _, d := range []*device{a, b} {
		d.has(promiseBundles, newer)
		d.expect(promiseBundles, []int{0}, []string{head(a)}, "status", "--check", "--json")
	}
}

// failedSaveScript syncs straight after an attachment has not fitted, while the peer and all servers are up.
func (w *world) failedSaveScript() {
	disk, unmount, err := w.mountSmallDisk()
	defer unmount()
	if err != nil {
		return // the run has warned, and the check has no cases
	}
	list, _ := w.ownServers(2, 3)
	a, b := &device{name: "a", mode: unlocked}, &device{name: "b", mode: unlocked, disk: disk}
	w.pair("failed-save", list, []*device{a, b})
	defer b.daemon.kill()
	b.set(opSave, "record")
	for range 3 {
		pause(w.ctx, time.Second)
		watch([]*device{a, b}, agree)
		b.pipe(call{Op: opExpect, Want: &expectation{Promise: promiseFailedSave, Exits: []int{1}}},
			make([]byte, smallDisk+1), io.Discard, "attach", "record", "-", "--name", "file")
		next := b.save()
		b.expect(promiseFailedSave, []int{0}, nil, "sync")
		a.has(promiseFailedSave, next)
		b.expect(promiseFailedSave, []int{exitNotFound}, nil, "attachment", "get", "record", "file", "-")
	}
}
