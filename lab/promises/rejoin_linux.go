package promises

import "fmt"

func (w *world) rejoinScripts() {
	inParallel([]func(){
		func() { w.rejoinScript(false) }, func() { w.rejoinScript(true) },
		w.suspendedScript, w.takeBackScript,
	}, func(script func()) { script() })
}

// loseMail empties mailboxes, so that edits are left only on devices.
func loseMail(servers []*server) {
	for _, s := range servers {
		if s.role == "mailbox" {
			s.crash(wipeServer, s.wipe)
		}
	}
}

// rejoinScript pairs a removed device again. It has the only copy within reach of c's synced edit, and a
// later edit of its own. With purge, a checkpoint has been written on each side meanwhile.
func (w *world) rejoinScript(purge bool) {
	a, b, c, _, servers := w.ownVault(fmt.Sprint("rejoin-purge-", purge), 1)
	scratch := []*call{a.set(opScratch, "x"), a.set(opScratch, "y")}
	shared := a.set(opUpdate, hottest)
	inStep(a, b, c)
	theirs := c.save()
	if purge {
		c.purge(scratch[0])
	}
	inStep(c, b)
	c.require(showing(promiseRejoin, `"local_only": 0,`), "status", "--json")
	loseMail(servers)
	a.remove(b)
	a.save()
	if purge {
		a.purge(scratch[1])
	}
	own := b.save()
	b.set(opUpdate, hottest)
	b.pairAgain(a)
	inStep(a, b)
	for _, d := range []*device{a, b} {
		d.has(promiseRejoin, theirs)
		d.lacks(promiseRejoin, own)
		d.require(expectation{Promise: promiseRejoin, Exits: []int{exitNotCurrent}, Shows: []string{shared.Value}, Warns: []string{"held"}}, "get", hottest)
		d.require(showing(promiseRejoin, own.Value), "held", "--json", "--reveal")
		d.expect(promiseRejoin, []int{exitNotCurrent}, nil, "status", "--check")
	}
	a.must(call{}, "held", "accept", "--all", "--yes")
	w.finish(promiseRejoin, a, b, c)
}

// finish starts daemons on devices that have none, and requires that they agree on every edit, with none held.
func (w *world) finish(promise string, devices ...*device) {
	for _, d := range devices {
		if d.mode == noDaemon {
			runDaemons(d)
		}
	}
	w.try(trial{Check: promise}, devices...)
	for _, d := range devices {
		d.require(showing(promise, "[]"), "held", "--json")
	}
	stopDaemons(devices...)
}

// pairedByTheRemoved makes a vault in which a and c are paired, and d has been paired by a device that a had removed.
func (w *world) pairedByTheRemoved(name string, relays int) (a, c, d *device) {
	a, b, c, _, _ := w.ownVault(name, relays)
	inStep(a, b, c)
	a.remove(b)
	d = w.spare(a.vault, "d")
	d.pairAgain(b)
	return a, c, d
}

// suspendedScript pairs again a device that was paired by one that had been removed. Its edits are held until they are accepted.
func (w *world) suspendedScript() {
	a, c, d := w.pairedByTheRemoved("rejoin-suspended", 1)
	own := d.save()
	inStep(a, c)
	d.pairAgain(a)
	a.lacks(promiseRejoin, own)
	a.must(call{}, "held", "accept", "--device", d.name)
	a.has(promiseRejoin, own)
	w.finish(promiseRejoin, a, c, d)
}

// takeBackScript recovers from a backup as if every device were lost. One then turns up with newer edits.
func (w *world) takeBackScript() {
	a, b, c, paperKey, servers := w.ownVault("rejoin-recovered", 1)
	saveEach(a, b, c)
	inStep(a, b, c)
	backup := w.newFile("backup")
	a.must(call{}, "backup", backup)
	saveEach(a, b, c)
	inStep(a, b, c)
	loseMail(servers)
	fresh := w.spare(a.vault, "fresh")
	for _, d := range []*device{a, b, c} {
		w.inflict(fault{Harm: removeDevice, Vault: d.vault, Target: d.name, Detail: fresh.name}, func() {})
	}
	fresh.must(call{Stdin: paperKey}, "recover", "--name", fresh.name, "--backup", backup, "--any-signer")
	later := fresh.save()
	inStep(fresh, c)
	c.lacks(promiseRejoin, later)
	b.pairAgain(fresh)
	fresh.must(call{}, "held", "accept", "--all", "--yes")
	w.finish(promiseRejoin, fresh, b)
}

func (w *world) renewScripts() {
	inParallel([]bool{true, false}, func(daemons bool) {
		inParallel([]func(bool){w.moveScript, w.renewScript}, func(script func(bool)) { script(daemons) })
	})
}

// moveScript follows the guide's steps for moving to a new machine. It records no
// fault but the last step's removal, so any alarm before that counts as false.
func (w *world) moveScript(daemons bool) {
	a, b, c, _, _ := w.ownVault(fmt.Sprint("move-daemons-", daemons), 1)
	if daemons {
		runDaemons(a, c)
	}
	saveEach(a, b, c)
	inStep(a, b, c)
	b.save()
	moved := w.spare(b.vault, "moved")
	w.copyFolder(b.disk, moved.disk)
	moved.must(call{}, "renew", "--keep-old", "--name", moved.name)
	syncEach(moved)
	saveEach(b, moved)
	inStep(b, a, moved, c)
	moved.remove(b)
	w.finish(promiseRenew, a, c, moved)
}

// renewScript has a restored disk sign a second history, and renews it.
func (w *world) renewScript(daemons bool) {
	a, b, c, _, _ := w.ownVault(fmt.Sprint("renew-daemons-", daemons), 1)
	if daemons {
		runDaemons(a, c)
	}
	b.restore(true, func() {
		b.save()
		inStep(b, a, c)
	})
	b.save()
	inStep(b, a, c)
	for _, d := range []*device{a, c} {
		d.soon(expectation{Promise: promiseRenew, Exits: []int{exitAlarm}, Shows: []string{`"equivocation"`}},
			convergeLimit, "forks", "--json")
	}
	b.save()
	b.must(call{}, "renew", "--yes")
	saveEach(a, b, c)
	w.finish(promiseRenew, a, b, c)
	for _, d := range []*device{a, b, c} {
		d.require(showing(promiseRenew, `"alarms": [],`), "status", "--json")
	}
}
