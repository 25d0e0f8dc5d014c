package promises

import (
	"fmt"
	"slices"
	"time"
)

// try waits for devices to agree, now that their edits have ended, and reads each.
func (w *world) try(t trial, devices ...*device) {
	t.Start, t.Vault = w.now(), devices[0].vault
	for _, d := range devices {
		t.Devices = append(t.Devices, d.name)
	}
	watch(devices, agree)
	inParallel(devices, func(d *device) { d.do(call{Op: opExport}, "export", "-", "--format", "json") })
	t.End = w.now()
	w.record(func(h *history) { h.Trials = append(h.Trials, t) })
}

// runDaemons gives devices that had none an unlocked daemon.
func runDaemons(devices ...*device) {
	for _, d := range devices {
		d.mode = unlocked
		d.startDaemon()
	}
}

// saveEach has devices save a new record each, at once.
func saveEach(devices ...*device) {
	inParallel(devices, func(d *device) { d.save() })
}

// await asks a device for its status until it shows an alarm of a kind, or until a time.
func (d *device) await(kind string, until time.Duration) {
	watch([]*device{d}, func(s []status) bool {
		return d.w.now() > until || slices.ContainsFunc(s[0].Alarms, func(f finding) bool { return f.Kind == kind })
	})
}

func (w *world) copiesScripts() {
	inParallel([]int{10, 1200}, func(edits int) {
		inParallel([]int{2, 0}, func(relays int) {
			inParallel([]string{"quiet", "once", "busy"}, func(after string) { w.copiesScript(edits, relays, after) })
		})
	})
}

// copiesScript starts an old copy of a device's disk while the device runs on. After that the two are quiet,
// edit once each, or are busy for some seconds: fresh edits can bring about an agreement that would not have come.
func (w *world) copiesScript(edits, relays int, after string) {
	list, _ := w.ownServers(relays, 3)
	a, b := &device{name: "a"}, &device{name: "b"}
	w.pair(fmt.Sprintf("copies-%d-edits-%d-relays-%s", edits, relays, after), list, []*device{a, b})
	twin := w.spare(b.vault, "twin")
	w.copyFolder(b.disk, twin.disk)
	runDaemons(a, b)
	for i := range edits {
		if i%10 == 0 {
			saveEach(b)
		} else {
			b.set(opUpdate, hottest)
		}
	}
	watch([]*device{a, b}, agree)
	if edits > checkpointEdits {
		a.awaitErasure()
	}
	w.inflict(fault{Harm: cloneDevice, Vault: b.vault, Target: b.name, Detail: twin.name}, func() {
		saveEach(twin)
		runDaemons(twin)
	})
	// The two copies are one paired device, so only a's disk can make their edits synced.
	probe := func() {
		for _, d := range []*device{b, twin} {
			(&vault{name: a.vault, devices: []*device{a, d}}).probe(d)
		}
	}
	switch after {
	case "once":
		watch([]*device{twin}, func(s []status) bool { return len(s[0].mailboxes()) > 0 })
		saveEach(b, twin)
	case "busy":
		for i := range 6 {
			saveEach(b, twin)
			pause(w.ctx, 500*time.Millisecond)
			if i%2 == 1 {
				probe()
			}
		}
		// With the peer stopped, each copy hears only the other.
		a.suffer(stopDaemon, func() {
			a.daemon.stop()
			saveEach(b, twin)
			pause(w.ctx, time.Second)
			(&vault{name: a.vault, devices: []*device{a, b}}).probe(b) // which resumes the peer
		})
		saveEach(b, twin)
	}
	deadline := w.now() + convergeLimit
	alarms := map[*device]string{a: "equivocation", b: "restored", twin: "restored"}
	for d, kind := range alarms {
		w.probes.Go(func() { d.await(kind, deadline) })
	}
	// Heads can agree before a folder has noticed its copy. Until it knows what that is, each sign makes it restored.
	watch([]*device{b, twin}, func(s []status) bool { return w.now() > deadline || s[0].knowsOfCopy() && s[1].knowsOfCopy() })
	w.try(trial{Check: promiseCopies}, a, b, twin)
	probe()
	a.await(alarms[a], deadline)
	a.proveAlarms()
}

// awaitErasure waits until a device has erased some history, and records its status for checkCheckpoints.
func (d *device) awaitErasure() {
	for end := d.w.now() + convergeLimit; d.w.now() < end && pause(d.w.ctx, time.Second); {
		if hasErased(d.do(call{Op: opExpect}, "status", "--json").Stdout) {
			break
		}
	}
	d.do(call{Op: opOther, Key: erasureProbe}, "status", "--json")
}

// deeperCase is one way for all the mailboxes in use to fail a vault.
type deeperCase struct {
	name    string
	lies    []string // dealt out among the mailboxes
	writers int      // with one, the other device has no sign that it lacks anything
	late    bool     // the daemons start only once the lies have
}

func (w *world) deeperScripts() {
	inParallel([]deeperCase{
		{"withhold", []string{"withhold"}, 2, false},
		{"stale", []string{"stale"}, 2, false},
		{"withhold-one-writer", []string{"withhold"}, 1, false},
		{"stale-one-writer", []string{"stale"}, 1, false},
		{"mixed-late-start", []string{"withhold", "stale"}, 2, true},
	}, w.deeperScript)
}

// lead is the time that a vault has to settle on a turned mailbox before it lies.
const lead = 12 * time.Second

// deeperScript kills every relay, and turns those of six mailboxes that the vault has chosen.
// They are replaced while no daemon runs, so that no broken connection sends the vault elsewhere.
func (w *world) deeperScript(c deeperCase) {
	const relays = 2
	list, servers := w.ownServers(relays, 6)
	devices := []*device{{name: "a"}, {name: "b"}}
	w.pair("deeper-"+c.name, list, devices)
	saveEach(devices...)
	syncEach(devices[0], devices[1], devices[0], devices[1])
	used := devices[0].status().mailboxes()
	t := trial{Check: promiseDeeper, Lies: map[string]string{}, LiesFrom: w.now() + lead}
	for _, s := range servers {
		if slices.Contains(used, s.Addr) {
			t.Lies[s.Addr] = c.lies[len(t.Lies)%len(c.lies)]
			s.turn(t.LiesFrom, t.Lies[s.Addr])
		}
	}
	if !c.late {
		runDaemons(devices...)
	}
	for w.now() < t.LiesFrom && pause(w.ctx, min(time.Second, t.LiesFrom-w.now())) {
		syncEach(devices...)
	}
	w.killServers(servers[:relays])
	if c.late {
		runDaemons(devices...)
	}
	pause(w.ctx, time.Second)
	saveEach(devices[:c.writers]...)
	w.try(t, devices...)
	pause(w.ctx, liarsReport)
}

// liarsReport is long enough for a liar to report what it has done.
const liarsReport = 2 * time.Second

// liesScripts gives each lie a vault of its own, since a vault leaves a mailbox after some of them.
func (w *world) liesScripts() {
	inParallel([]string{"tamper", "forge", "replay", "reorder", "withhold", "stale", "split_view", "slow"}, w.lieScript)
}

// lieScript has two daemons edit through one honest mailbox and one that starts to lie. A third
// device sleeps until the end, since edits are left in a mailbox only for a device that is away.
func (w *world) lieScript(behaviour string) {
	list, servers := w.ownServers(0, 2)
	a, b, c, liar := &device{name: "a"}, &device{name: "b"}, &device{name: "c"}, servers[0]
	w.pair("lies-"+behaviour, list, []*device{a, b, c})
	t := trial{Check: promiseLies, Lies: map[string]string{liar.Addr: behaviour}, LiesFrom: w.now() + lead}
	liar.turn(t.LiesFrom, behaviour)
	runDaemons(a, b)
	for w.now() < t.LiesFrom+lead && pause(w.ctx, time.Second) {
		saveEach(a, b)
		a.set(opUpdate, hottest)
		b.get(call{Op: opRead, Key: hottest})
	}
	w.try(t, a, b, c)
	if behaviour == "split_view" {
		a.await("server-fault", w.now()+convergeLimit)
		a.proveAlarms()
	}
	pause(w.ctx, liarsReport)
}
