package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

func between(r *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(r.Int64N(int64(high-low)))
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// inflict records a fault for as long as do takes.
func (w *world) inflict(f fault, do func()) {
	f.Start = w.now()
	do()
	f.End = w.now()
	w.record(func(h *history) { h.Faults = append(h.Faults, f) })
}

func (d *device) suffer(kind harm, do func()) {
	d.w.inflict(fault{Harm: kind, Vault: d.vault, Target: d.name}, do)
}

// torment harms one device after another until ctx ends, with probes in between.
func (v *vault) torment(ctx context.Context, r *rand.Rand) {
	for pause(ctx, between(r, 300*time.Millisecond, 1500*time.Millisecond)) {
		d, length := pick(r, v.devices), between(r, 200*time.Millisecond, 4*time.Second)
		kinds := []harm{killCommands, killCommands, stopCommands, stopDevice}
		if d.mode != noDaemon {
			kinds = []harm{killCommands, stopCommands, stopDevice, stopDaemon, killDaemon, killDaemon, killDaemon}
		}
		kind, prober := pick(r, kinds), pick(r, v.devices)
		if r.IntN(3) == 0 && v.probed && !v.gone[prober] {
			v.probe(prober)
		}
		d.suffer(kind, func() { d.strike(ctx, kind, length) })
	}
}

func (d *device) strike(ctx context.Context, kind harm, length time.Duration) {
	switch kind {
	case killDaemon:
		d.daemon.kill()
		pause(ctx, length)
		d.startDaemon()
	case killCommands:
		// The gaps vary, so that commands die at every stage of their work.
		for end := time.Now().Add(length); time.Now().Before(end) && pause(ctx, rand.N(250*time.Millisecond)); {
			for _, p := range d.running() {
				p.kill()
			}
		}
	case stopDevice:
		defer d.freeze()()
		pause(ctx, length)
	default:
		victims := d.running()
		if kind == stopDaemon {
			victims = []*process{d.daemon}
		}
		for _, p := range victims {
			p.stop()
			defer p.resume()
		}
		pause(ctx, length)
	}
}

// probe freezes a device's peers, asks it what is synced, and looks at their disks.
func (v *vault) probe(d *device) {
	w, id := d.w, int(d.w.serial.Add(1))
	peers := slices.DeleteFunc(slices.Clone(v.devices), func(p *device) bool { return p == d })
	var copies []*device
	var thaws []func()
	for _, p := range peers {
		thaws = append(thaws, p.freeze())
	}
	v.mu.Lock()
	files := slices.Clone(v.files[d][max(0, len(v.files[d])-1):])
	v.mu.Unlock()
	d.do(call{Op: opStatus, Probe: id}, "status", "--json")
	for i, p := range peers {
		c := w.spare(v.name, "copy of "+p.name)
		w.copyFolder(p.disk, c.disk)
		thaws[i]()
		c.offline, copies = true, append(copies, c)
	}
	w.probes.Go(func() {
		for _, c := range copies {
			c.do(call{Op: opCopy, Probe: id}, "ls", "--json")
			files = slices.DeleteFunc(files, func(key string) bool { return c.get(call{Op: opCopy, Probe: id, Key: key}).Exit == 0 })
			w.ok(os.RemoveAll(c.disk))
		}
	})
}

// restore copies a device's folder, or its whole disk, lets it work on, and puts the copy back.
func (d *device) restore(wholeDisk bool, meanwhile func()) {
	what, saved := d.folder(), d.disk+"-saved"
	if wholeDisk {
		what = d.disk
	}
	d.suffer(restoreDisk, func() {
		thaw := d.freeze()
		d.w.copyFolder(what, saved)
		thaw()
		meanwhile()
		d.suffer(killDaemon, func() {
			d.gate.Lock()
			defer d.gate.Unlock()
			for _, p := range append(d.running(), d.daemon) {
				p.kill()
			}
			d.w.copyFolder(saved, what)
			d.life++
			d.startDaemon()
		})
	})
}

// fill leaves no room on a device's small disk for a while.
func (d *device) fill(length time.Duration) {
	d.suffer(fillDisk, func() {
		ballast := filepath.Join(d.disk, "ballast")
		if err := os.WriteFile(ballast, make([]byte, smallDisk), 0o600); !errors.Is(err, syscall.ENOSPC) {
			d.w.ok(fmt.Errorf("the disk did not fill: %w", err))
		}
		pause(d.w.ctx, length)
		d.w.ok(os.Remove(ballast))
	})
}

func (d *device) remove(other *device) {
	d.w.inflict(fault{Harm: removeDevice, Vault: d.vault, Target: other.name, Detail: d.name}, func() {
		d.must(call{}, "devices", "remove", other.name, "--yes", "--no-sync") // The script says who hears of it, and when.
	})
}

// remove has one device remove another, which is away and goes on saving.
func (v *vault) remove(by, d *device) {
	d.suffer(stopDevice, func() {
		defer d.freeze()()
		by.remove(d)
	})
	v.gone[d] = true
	d.set(opSave, "once/after-removal")
}
