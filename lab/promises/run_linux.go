package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/lab/workload"
)

const (
	rounds     = 2
	outage     = 8 * time.Second   // every server is dead for the end of the first round
	calmLimit  = 2 * convergeLimit // how long a vault is watched for agreement
	smallDisk  = 64 << 20
	passphrase = "correct horse battery staple 1927"
)

// scripts run after the load, or alone. Each has servers of its own, and is named after the check that it feeds.
var scripts = map[string]func(*world){
	promiseCopies:     (*world).copiesScripts,
	promiseDeeper:     (*world).deeperScripts,
	promiseLies:       (*world).liesScripts,
	promiseRefused:    (*world).refusedScripts,
	promiseContested:  (*world).contestedScripts,
	promiseBundles:    (*world).bundlesScript,
	promiseFailedSave: (*world).failedSaveScript,
	promiseSlow:       (*world).slowScripts,
	promiseRejoin:     (*world).rejoinScripts,
	promiseRenew:      (*world).renewScripts,
	promiseOld:        (*world).oldScripts,
	promisePurge:      (*world).purgeScripts,
	promisePush:       (*world).pushScripts,
	promiseLists:      (*world).listsScripts,
	promiseChurn:      (*world).churnScripts,
	promiseApart:      (*world).apartScripts,
}

var errFinished = errors.New("finished")

func run(ctx context.Context, o options, progress io.Writer) (*history, error) {
	for _, name := range o.only {
		if scripts[name] == nil {
			return nil, fmt.Errorf("no script is called %q: try %v", name, slices.Sorted(maps.Keys(scripts)))
		}
	}
	dir, err := os.MkdirTemp("", "promises")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := gatherPrograms(ctx, o.bin, dir); err != nil {
		return nil, err
	}
	w := &world{dir: dir, began: time.Now(), loopback: fmt.Sprintf("127.77.%d.%d", rand.N(256), 1+rand.N(254))}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	w.history = history{
		Version: recordVersion, Seed: o.seed, Only: o.only, Secrets: []string{marker, passphrase},
		Vaults: map[string][]string{}, Logs: map[string]string{}, Files: map[string]bool{},
	}
	w.ok(os.WriteFile(w.passphraseFile(), []byte(passphrase), 0o600))
	small, unmount, err := w.mountSmallDisk()
	if err != nil {
		fmt.Fprintln(progress, "warning: no disk will be filled: mounting a small one:", err)
	}
	defer unmount()
	w.running.Go(w.watchMachine)
	names := slices.Compact(slices.Sorted(slices.Values(o.only)))
	if len(names) == 0 {
		w.play(o.round, small, progress)
		names = slices.Sorted(maps.Keys(scripts))
	}
	fmt.Fprintf(progress, "%3.0fs scripts: %v\n", w.now().Seconds(), names)
	inParallel(names, func(name string) { scripts[name](w) })
	w.probes.Wait()
	w.fail(errFinished)
	w.running.Wait()
	if err := context.Cause(w.ctx); !errors.Is(err, errFinished) {
		return &w.history, err
	}
	return &w.history, w.searchDisks()
}

func (w *world) play(round time.Duration, small string, progress io.Writer) {
	var servers []*server
	var entries []entry
	for _, role := range []string{"relay", "relay", "mailbox", "mailbox", "mailbox"} {
		s := w.newServer(role)
		servers, entries = append(servers, s), append(entries, s.entry)
	}
	honest := w.writeList("honest", entries[:2], entries[2:])
	// The liars go on through the calms: one honest relay and mailbox must do.
	// The lies that convict a mailbox come last, since the vault then leaves it.
	from, each, shuffled := w.now()+round/3, round/5, func(lies ...string) []string {
		w.random().Shuffle(len(lies), func(i, j int) { lies[i], lies[j] = lies[j], lies[i] })
		return lies
	}
	lying := w.writeList("lying", []entry{
		entries[0],
		w.newLiar(workload.Relays, from, each, shuffled("tamper", "forge", "replay", "reorder", "withhold", "stale", "split_view", "slow")...),
	}, []entry{
		entries[2],
		w.newLiar(workload.Mailboxes, from, each, append(shuffled("tamper", "withhold", "reorder", "slow"), shuffled("forge", "replay", "stale")...)...),
		w.newLiar(workload.Mailboxes, from, each, "split_view"),
	})
	vaults := w.vaults(round, small)
	inParallel(vaults, func(v *vault) {
		list := honest
		if v.name == "lied-to" {
			list = lying
		}
		w.pair(v.name, list, v.devices)
	})
	for i := range rounds {
		fmt.Fprintf(progress, "%3.0fs round %d of %d\n", w.now().Seconds(), i+1, rounds)
		w.storm(i, round, vaults, servers)
		calm := span{Start: w.now()}
		inParallel(vaults, (*vault).settle)
		calm.End = w.now()
		w.record(func(h *history) { h.Calms = append(h.Calms, calm) })
	}
	fmt.Fprintf(progress, "%3.0fs reading every device\n", w.now().Seconds())
	for _, script := range []func(string){
		w.divergeScript, w.restoreScript, w.removalScript, w.crossedPurgesScript, w.recoveryScript,
		w.cloneScript, w.cloneScript, w.cloneScript, w.cloneScript, // its outcome varies from vault to vault
	} {
		w.probes.Go(func() { script(honest) })
	}
	inParallel(vaults, (*vault).audit)
	w.probes.Wait()
}

// vaults describes the traffic, and the fault that is particular to each vault.
func (w *world) vaults(round time.Duration, small string) []*vault {
	const ms = time.Millisecond
	desk := func(name string, clients int, think time.Duration) *device {
		return &device{name: name, mode: unlocked, clients: clients, think: think}
	}
	nas := func() *device { return &device{name: "nas", mode: locked, clients: 1, think: 700 * ms} }
	phone := func(name string) *device { return &device{name: name, clients: 2, think: 1500 * ms} }
	restored := func(name string, wholeDisk bool) *vault {
		v := &vault{name: name, purges: wholeDisk, devices: []*device{desk("laptop", 2, 400*ms), desk("desk", 1, 400*ms), nas()}}
		v.special = func(_ *rand.Rand, i int) {
			if d := v.devices[0]; i == rounds-1 {
				v.probed = false
				d.restore(wholeDisk, func() {
					d.set(opSave, "once/before-restore")
					pause(w.ctx, round/8)
				})
			}
		}
		return v
	}
	removal := &vault{name: "removal", purges: true, devices: []*device{desk("laptop", 2, 400*ms), desk("stolen", 2, 200*ms), desk("desk", 1, 400*ms), nas()}}
	removal.special = func(_ *rand.Rand, i int) {
		if i == rounds-1 {
			removal.remove(removal.devices[0], removal.devices[1])
		}
	}
	full := &vault{name: "full-disk", devices: []*device{desk("laptop", 2, 300*ms), desk("cramped", 2, 200*ms)}}
	if full.devices[1].disk = small; small != "" {
		full.special = func(r *rand.Rand, _ int) { full.devices[1].fill(between(r, round/8, round/4)) }
	}
	vaults := []*vault{
		{name: "busy", devices: []*device{desk("laptop", 4, 60*ms), desk("desk", 2, 100*ms), phone("phone"), nas()}},
		{name: "no-daemon", purges: true, devices: []*device{phone("phone"), phone("tablet")}},
		{name: "lied-to", purges: true, devices: []*device{desk("laptop", 2, 300*ms), desk("desk", 1, 300*ms), phone("phone"), nas()}},
		restored("old-folder", false), restored("old-disk", true), removal, full,
	}
	for _, v := range vaults {
		v.probed, v.gone, v.files = true, map[*device]bool{}, map[*device][]string{}
		for _, d := range v.devices {
			w.record(func(h *history) { h.Vaults[v.name] = append(h.Vaults[v.name], d.name) })
		}
	}
	return vaults
}

// storm is one round of load and faults. The first ends in an outage of every
// honest server that outlasts the load, so that no fresh edit helps the recovery.
func (w *world) storm(i int, length time.Duration, vaults []*vault, servers []*server) {
	var load, faults sync.WaitGroup
	whole, cancel := context.WithTimeout(w.ctx, length)
	defer cancel()
	half, cancel := context.WithTimeout(whole, length/2)
	defer cancel()
	serving, cancel := context.WithTimeout(whole, length-outage*time.Duration(1-i))
	defer cancel()
	for _, v := range vaults {
		for _, d := range v.devices {
			for range d.clients {
				r := w.random()
				load.Go(func() { v.client(whole, d, r) })
			}
		}
		early, own, late := w.random(), w.random(), w.random()
		faults.Go(func() {
			if v.torment(half, early); v.special != nil {
				v.special(own, i)
			}
			v.torment(whole, late)
		})
	}
	losses := [rounds][]harm{{2: rewindServer, 3: wipeServer, 4: ""}, {3: rewindServer, 4: wipeServer}}
	for n, s := range servers {
		r := w.random()
		faults.Go(func() {
			if s.torment(serving, r, losses[i][n]); i == 0 {
				s.crash(killServer, load.Wait)
			}
		})
	}
	load.Wait()
	faults.Wait()
}

func (v *vault) members() []*device {
	return slices.DeleteFunc(slices.Clone(v.devices), func(d *device) bool { return v.gone[d] })
}

// settle watches a vault until it agrees. Devices with no daemon sync as their owners would.
func (v *vault) settle() {
	members := v.members()
	due := members[0].w.now() + convergeLimit/3
	watch(members, func(statuses []status) bool {
		if statuses[0].MissingChunks > 0 && members[0].w.now() > due {
			v.removeLostFiles(members)
			due = forever
		}
		return agree(statuses)
	})
}

// removeLostFiles does as the guide says with the attachments of a removed or restored device that never came.
// The time counts against the vault, and checkSaved allows the loss only of one that was never shown as synced.
// A file that any member has whole is not lost, and must cross.
func (v *vault) removeLostFiles(members []*device) {
	by := members[0]
	for d, keys := range v.files {
		if !v.gone[d] && d.life == 0 {
			continue
		}
		for _, key := range keys {
			has := func(other *device) bool { return other.get(call{Op: opRead, Key: key}).Exit == 0 }
			if strings.Contains(by.get(call{Op: opRead, Key: key}).Stderr, "has not reached") && !slices.ContainsFunc(members[1:], has) {
				by.do(call{Op: opDelete, Key: key}, "attachment", "rm", strings.TrimSuffix(key, fileSuffix), "file")
			}
		}
	}
}

// watch asks devices for their statuses until these are as wanted, or for too long.
func watch(members []*device, wanted func([]status) bool) {
	ctx, cancel := context.WithTimeout(members[0].w.ctx, calmLimit)
	defer cancel()
	for statuses := make([]status, len(members)); !wanted(statuses) && pause(ctx, 200*time.Millisecond); {
		inParallel(members, func(d *device) { statuses[slices.Index(members, d)] = d.status() })
	}
}

// audit reads all that every device holds.
func (v *vault) audit() {
	for _, d := range v.devices {
		d.do(call{Op: opExport}, "export", "-", "--format", "json")
		d.do(call{Op: opHeld}, "held", "--json", "--reveal")
		d.proveAlarms()
	}
	if v.name == "busy" {
		v.devices[0].do(call{Op: opOther, Key: erasureProbe}, "status", "--json")
	}
}

func inParallel[T any](all []T, do func(T)) {
	var group sync.WaitGroup
	for _, one := range all {
		group.Go(func() { do(one) })
	}
	group.Wait()
}
