package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// churn is a vault whose devices keep changing their identities, while the others write and servers fail.
type churn struct {
	w        *world
	r        *rand.Rand
	paperKey string
	devices  []*device
}

func (w *world) churnScripts() { inParallel([]int{0, 1, 2}, w.churnScript) }

// churnScript takes each step once, in the seed's order, with no pause for agreement in between.
func (w *world) churnScript(relays int) {
	a, b, c, paperKey, servers := w.ownVault(fmt.Sprintf("churn-%d-relays", relays), relays)
	v := &churn{w: w, r: w.randomFor(a.vault), paperKey: paperKey, devices: []*device{a, b, c}}
	runDaemons(a, b, c)
	ctx, heal := context.WithCancel(w.ctx)
	var faults sync.WaitGroup
	// One mailbox is spared, since pairing needs a server that is up.
	for i, s := range servers[:len(servers)-1] {
		r := w.randomFor(fmt.Sprint(a.vault, i))
		faults.Go(func() { s.torment(ctx, r, map[string]harm{"mailbox": wipeServer}[s.role]) })
	}
	steps := []func(d, peer *device){v.renew, v.recover, v.rejoin, v.purge, v.crash}
	steps = slices.Concat(steps, steps)
	v.r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		v.take(step)
	}
	heal()
	faults.Wait()
	w.finish(promiseChurn, a, b, c)
}

// take has one device take a step while the other two write.
func (v *churn) take(step func(d, peer *device)) {
	v.r.Shuffle(len(v.devices), func(i, j int) { v.devices[i], v.devices[j] = v.devices[j], v.devices[i] })
	ctx, done := context.WithCancel(v.w.ctx)
	var load sync.WaitGroup
	for _, d := range v.devices[1:] {
		load.Go(func() {
			for pause(ctx, 150*time.Millisecond) {
				d.save()
				d.set(opUpdate, "hot/"+d.name)
				d.status()
			}
		})
	}
	d := v.devices[0]
	d.save()
	step(d, v.devices[1])
	d.save()
	pause(ctx, between(v.r, 0, 2*time.Second))
	done()
	load.Wait()
}

func (v *churn) renew(d, _ *device) { d.must(call{}, "renew", "--yes") }

func (v *churn) recover(d, _ *device) {
	d.must(call{Stdin: v.paperKey}, "recover", "--name", d.name, "--keep-others")
	d.must(call{}, "unlock")
}

// rejoin removes a device that is away and has saved, and pairs it again. The vault agrees first, since
// removing an identity that has just been replaced is another matter: it suspends the new one.
func (v *churn) rejoin(d, peer *device) {
	peer.gets(promiseChurn, d.save())
	stopDaemons(d)
	d.save()
	peer.remove(d)
	d.pairAgain(peer)
	runDaemons(d)
	peer.must(call{}, "held", "accept", "--all", "--yes")
}

func (v *churn) purge(d, _ *device) {
	d.purge(d.set(opScratch, fmt.Sprint("scratch/", v.w.serial.Add(1))))
}

func (v *churn) crash(d, _ *device) {
	d.suffer(killDaemon, func() { d.strike(v.w.ctx, killDaemon, between(v.r, 0, 3*time.Second)) })
}
