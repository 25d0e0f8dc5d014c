package promises

import "fmt"

func (w *world) oldScripts() {
	inParallel([]string{"disk", "backup"}, func(kind string) {
		inParallel([]int{1, 0}, func(relays int) { w.oldScript(kind, relays) })
	})
}

// oldScript brings back a device's disk, or a backup, from before several checkpoints, purges and a change
// of keys. The mailboxes have nothing of that time left. It edits before it has heard of any of this.
func (w *world) oldScript(kind string, relays int) {
	const purges = 4
	a, b, c, paperKey, servers := w.ownVault(fmt.Sprintf("old-%s-%d-relays", kind, relays), relays)
	var scratch []*call
	for i := range purges {
		scratch = append(scratch, b.set(opScratch, fmt.Sprint("scratch/", i)))
	}
	b.set(opUpdate, hottest)
	inStep(b, a, c)
	backup := w.newFile("backup")
	b.must(call{}, "backup", backup)
	age := func() {
		a.remove(c)
		runDaemons(a, b)
		for i, purged := range scratch {
			for range 10 {
				saveEach(a, b)
				b.set(opUpdate, hottest)
			}
			watch([]*device{a, b}, agree)
			[]*device{a, b}[i%2].purge(purged)
		}
		w.try(trial{Check: promiseOld}, a, b)
		stopDaemons(a, b)
		loseMail(servers)
	}
	old, all := b, []*device{a, b}
	if kind == "disk" {
		b.restore(true, age)
	} else {
		age()
		old = w.spare(a.vault, "fresh")
		old.must(call{Stdin: paperKey}, "recover", "--name", old.name, "--backup", backup, "--any-signer", "--keep", a.name, "--keep", b.name)
		all = append(all, old)
	}
	old.save()
	w.finish(promiseOld, all...)
	for _, d := range all {
		for _, purged := range scratch {
			d.expect(promiseOld, []int{exitNotFound}, nil, "history", purged.Key)
		}
	}
	if kind == "disk" {
		a.expect(promiseOld, []int{exitAlarm}, []string{`"equivocation"`, `"has_proof": true`}, "forks", "--json")
		a.proveAlarms()
	}
}

func (w *world) purgeScripts() { inParallel([]int{1, 0}, w.purgeScript) }

// purgeScript purges a record with an attachment while c is away and edits. The purger is killed at once.
// One device then makes the purge final, and another undoes it.
func (w *world) purgeScript(relays int) {
	a, b, c, paperKey, _ := w.ownVault(fmt.Sprintf("purge-%d-relays", relays), relays)
	record := a.set(opScratch, "purged")
	file := a.attach(record.Key, 300<<10, w.randomFor(a.vault))
	inStep(a, b, c)
	runDaemons(a, b)
	a.must(call{}, "purge", record.Key, "--yes")
	a.suffer(killDaemon, func() { a.strike(w.ctx, killDaemon, 0) })
	away := c.save()
	runDaemons(c)
	for _, d := range []*device{a, b, c} {
		d.soon(expectation{Promise: promisePurge, Exits: []int{exitNotFound}}, convergeLimit, "history", record.Key)
		d.gets(promisePurge, away)
	}
	// Each device erases once the others use the checkpoint, and only then has an attic.
	for _, d := range []*device{b, c} {
		d.soon(showing(promisePurge, `"erased_days": 30`), convergeLimit, "status", "--json")
	}
	undo := func(d *device, exits ...int) {
		want := expectation{Promise: promisePurge, Exits: exits}
		d.do(call{Op: opExpect, Stdin: paperKey, Want: &want}, "undo", "--paper", record.Key, "--yes")
	}
	b.must(call{}, "purge", "--now", "--yes")
	undo(b, 1, exitNotFound)
	b.lacks(promisePurge, record)
	undo(c, 0)
	w.finish(promisePurge, a, b, c)
	want := showing(promisePurge)
	got := b.get(call{Op: opRead, Key: file.Key, Want: &want})
	w.observe(promisePurge, a.vault+": the attachment that came back", got.Value, file.Value)
}
