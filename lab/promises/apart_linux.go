package promises

import "fmt"

func (w *world) apartScripts() {
	scripts := []func(){
		func() { w.missedRenewalsScript(1, 0) }, func() { w.missedRenewalsScript(0, 3) }, w.suspendedByMailScript,
	}
	for _, relays := range []int{1, 0} {
		scripts = append(scripts, func() { w.loneCopiesScript(relays) }, func() { w.missedRecoveryScript(relays) })
	}
	for liar := range 3 {
		scripts = append(scripts, func() { w.hiddenRecoveryScript(liar) })
	}
	inParallel(scripts, func(script func()) { script() })
}

// missedRenewalsScript has a device sleep while its only peer renews more often than one message has room to prove.
func (w *world) missedRenewalsScript(relays, mailboxes int) {
	const renewals = 40
	list, _ := w.ownServers(relays, mailboxes)
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair(fmt.Sprintf("missed-renewals-%d-relays", relays), list, []*device{a, b})
	runDaemons(a)
	for range renewals {
		a.save()
		a.must(call{}, "renew", "--yes")
	}
	b.save()
	w.finish(promiseApart, a, b)
}

// loneCopiesScript runs a folder and its copy while their only peer is away.
// Each must get the other's edit, and neither may take that for synced.
func (w *world) loneCopiesScript(relays int) {
	list, _ := w.ownServers(relays, 3)
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair(fmt.Sprintf("lone-copies-%d-relays", relays), list, []*device{a, b})
	twin := w.spare(b.vault, "twin")
	w.copyFolder(b.disk, twin.disk)
	var ours, theirs *call
	w.inflict(fault{Harm: cloneDevice, Vault: b.vault, Target: b.name, Detail: twin.name}, func() {
		runDaemons(b, twin)
		ours, theirs = b.save(), twin.save()
	})
	lacks := map[*device]*call{b: theirs, twin: ours}
	inParallel([]*device{b, twin}, func(d *device) {
		d.gets(promiseApart, lacks[d])
		unsynced := showing(promiseApart, `"local_only"`)
		unsynced.Exits, unsynced.Omits = []int{0, exitAlarm}, []string{`"local_only": 0,`}
		d.require(unsynced, "status", "--json")
	})
	w.finish(promiseApart, a, b, twin)
}

// missedRecoveryScript restores a disk to before its peer's recovery, of which the mailboxes have nothing left.
func (w *world) missedRecoveryScript(relays int) {
	list, servers := w.ownServers(relays, 3)
	a, b := &device{name: "a"}, &device{name: "b"}
	paperKey := w.pair(fmt.Sprintf("missed-recovery-%d-relays", relays), list, []*device{a, b})
	b.restore(true, func() {
		a.must(call{Stdin: paperKey}, "recover", "--name", a.name, "--keep-others")
		a.save()
		inStep(a, b)
		loseMail(servers)
	})
	b.save()
	w.finish(promiseApart, a, b)
}

// suspendedByMailScript has a removed device pair another, which is never online together with a paired one.
func (w *world) suspendedByMailScript() {
	a, _, d := w.pairedByTheRemoved("suspended-by-mail", 0)
	own := d.save()
	// The removal of its sponsor ends d's membership too, so its alarm has a cause and `sync` may refuse.
	w.inflict(fault{Harm: removeDevice, Vault: d.vault, Target: d.name, Detail: a.name}, func() {})
	inStep(d, a)
	told := showing(promiseApart, `"standing": "suspended"`)
	told.Exits = []int{0, exitAlarm}
	d.require(told, "status", "--json")
	a.lacks(promiseApart, own)
}

// hiddenRecoveryScript recovers from a backup while one of three mailboxes withholds, and there is no relay.
// The devices that this removes must hear of it.
func (w *world) hiddenRecoveryScript(liar int) {
	a, b, c, paperKey, servers := w.ownVault(fmt.Sprint("hidden-recovery-", liar), 0)
	inStep(a, b, c)
	backup := w.newFile("backup")
	a.must(call{}, "backup", backup)
	servers[liar].turn(w.now(), "withhold")
	runDaemons(a, b)
	fresh := w.spare(a.vault, "fresh")
	for _, d := range []*device{a, b, c} {
		w.inflict(fault{Harm: removeDevice, Vault: d.vault, Target: d.name, Detail: fresh.name}, func() {})
	}
	fresh.must(call{Stdin: paperKey}, "recover", "--name", fresh.name, "--backup", backup, "--any-signer")
	runDaemons(fresh)
	removed := expectation{Promise: promiseApart, Exits: []int{exitAlarm}, Shows: []string{`"kind": "removed"`}}
	inParallel([]*device{a, b}, func(d *device) { d.soon(removed, convergeLimit, "forks", "--json") })
	stopDaemons(a, b, fresh)
}
