package fleet

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"keystead.example/keystead/lab/checker"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

func readManifest(path string) (manifest, error) {
	var m manifest
	data, err := os.ReadFile(path)
	if err != nil {
		return m, err
	}
	var raw struct{ Workload json.RawMessage }
	if err := errors.Join(json.Unmarshal(data, &m), json.Unmarshal(data, &raw)); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	const maxMachines = 100_000
	if m.Version != 1 || m.Index < 0 || m.Index >= m.Machines || m.Machines > maxMachines {
		return m, fmt.Errorf("%s is damaged, or from another version of the lab", path)
	}
	if m.Workload, err = workload.Parse(raw.Workload); err != nil {
		return m, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func (m manifest) sameRun(o manifest) bool {
	a, _ := json.Marshal(m.Workload) // it was decoded from JSON
	b, _ := json.Marshal(o.Workload)
	return bytes.Equal(a, b) && reflect.DeepEqual(m.layout(), o.layout()) && m.Start.Equal(o.Start)
}

// layout has no addresses, which judging does not need.
func (m manifest) layout() Layout {
	return Layout{Hosts: make([]string, m.Machines), ServerHosts: m.ServerHosts, MailboxHosts: m.MailboxHosts, WholeVaults: m.WholeVaults, Port: 1}
}

func readManifests(dir string) ([]manifest, error) {
	var shares []manifest
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.Name() != manifestFile {
			return err
		}
		m, err := readManifest(path)
		switch {
		case err != nil:
			return err
		case len(shares) > 0 && !m.sameRun(shares[0]):
			return fmt.Errorf("%s is of another run than share %d", path, shares[0].Index)
		case slices.ContainsFunc(shares, func(o manifest) bool { return o.Index == m.Index }):
			return fmt.Errorf("%s is a second copy of share %d", path, m.Index)
		}
		shares = append(shares, m)
		return nil
	})
	if err == nil && len(shares) == 0 {
		err = fmt.Errorf("no share's records under %s", dir)
	}
	return shares, err
}

// Merge judges the records of all shares under dir, at any depth, once their times are corrected by each
// machine's measured clock. Tolerance bounds the error that is left between two machines; zero takes the
// measurement's own bound. A share that is missing counts as a crash unless one of the faults destroyed its machine.
func Merge(dir string, faults []Outside, tolerance time.Duration) (*report.Report, error) {
	run, err := readRun(dir, faults, tolerance)
	if err != nil {
		return nil, err
	}
	verdict, err := checker.Check(run.files)
	if err != nil {
		return nil, err
	}
	r := &report.Report{
		Report: verdict, Liars: report.Explain(verdict.Liars, run.files),
		Generator: judgeLoad(run.shares), Work: run.work(verdict.Devices), Workload: run.shares[0].Workload,
		Light: judgeLight(run.shares), Time: judgeTime(run.shares), EachServer: run.serverUses(run.plan.Servers),
	}
	if run.shares[0].Machines > 1 {
		r.Clocks = &report.Clocks{SpreadMS: run.clocks.Spread().Seconds() * 1000, ToleranceMS: run.tolerance.Seconds() * 1000}
	}
	for _, m := range run.shares {
		if m.Index > 0 && run.clocks[m.Index] == nil {
			r.Gaps = append(r.Gaps, fmt.Sprintf("machine %d never reached machine 0, so its clock is not corrected", m.Index))
		}
	}
	return r, nil
}

// recorded is all that a run left, on one clock.
type recorded struct {
	plan      *placement
	shares    []manifest
	files     []*record.File
	clocks    record.Clocks
	tolerance time.Duration
}

func readRun(dir string, faults []Outside, tolerance time.Duration) (run recorded, err error) {
	if run.shares, err = readManifests(dir); err != nil {
		return run, err
	}
	if run.plan, err = newPlacement(run.shares[0].Workload, run.shares[0].layout()); err != nil {
		return run, err
	}
	if run.files, err = record.ReadDir(dir); err != nil {
		return run, err
	}
	run.clocks = record.Align(run.files)
	if run.shares[0].Machines > 1 {
		run.tolerance = cmp.Or(tolerance, run.clocks.Tolerance())
	}
	world, err := run.describe(faults)
	run.files = append(run.files, world)
	return run, err
}

// describe makes the part of the record that follows from the plan, and so needs no machine to survive.
func (r recorded) describe(faults []Outside) (*record.File, error) {
	p, file := r.plan, &record.File{Machine: -1}
	add := func(at time.Duration, n record.Node, body record.Body) {
		file.Events = append(file.Events, record.Event{At: at, Node: n, Body: body})
	}
	const setUp = -24 * time.Hour
	const fresh = 5 * time.Minute // for how long a peer's word counts as current
	add(setUp, record.Nobody, &record.Run{
		Name: p.Name, Duration: p.Duration.D(), Settle: workload.Settle,
		Tolerance: r.tolerance, Spread: r.clocks.Spread(), Fresh: fresh,
	})
	for i, d := range p.Devices {
		node, machine := record.DeviceNode(i), p.devices[i].machine
		add(setUp, node, &record.Device{
			Vault: d.Vault, Machine: machine, Late: d.Sponsor >= 0, Brief: p.brief(node), Direct: each(d.Direct, record.DeviceNode),
		})
		describeJumps(node, d.Jumps, r.clocks[machine], add)
	}
	for i, s := range p.Servers {
		add(setUp, record.ServerNode(i), &record.Server{Role: string(s.Role), Machine: p.servers[i].machine})
		clock := r.clocks[p.servers[i].machine]
		describeJumps(record.ServerNode(i), s.Jumps, clock, add)
		for _, lie := range s.Lies {
			add(clock.Correct(lie.From), record.ServerNode(i), &record.Lie{Behaviour: lie.Behaviour, Until: clock.Correct(lie.Until)})
		}
	}
	for _, e := range p.Events {
		if e.Do == workload.AdvanceClock {
			add(e.At.D(), record.Nobody, &record.Fault{Kind: record.AdvanceClock, By: e.By.D()})
		}
	}
	return file, r.describeMachines(faults, p.End(), add)
}

func (r recorded) describeMachines(faults []Outside, end time.Duration, add func(time.Duration, record.Node, record.Body)) error {
	run := r.shares[0]
	accounted, resumed := make([]bool, run.Machines), make([][]time.Duration, run.Machines)
	for _, m := range r.shares {
		accounted[m.Index], resumed[m.Index] = true, each(m.Resumed, r.clocks[m.Index].Correct)
	}
	for i, f := range faults {
		at, event, err := f.event(run.Start)
		if err != nil {
			return fmt.Errorf("fault %d: %w", i, err)
		}
		if event.Kind == record.Offline {
			event.Side = i + 1
		}
		for _, event.Machine = range f.Machines {
			if event.Machine < 0 || event.Machine >= run.Machines {
				return fmt.Errorf("a fault names machine %d, and the run had %d", event.Machine, run.Machines)
			}
			switch event.Kind {
			case record.Destroy:
				accounted[event.Machine], event.Until = true, end
			case record.Kill: // lasts until the share says that it ran again
				again := append(slices.Clone(resumed[event.Machine]), max(end, at)+time.Hour)
				event.Until = again[slices.IndexFunc(again, func(t time.Duration) bool { return t > at })]
			}
			add(at, record.Nobody, new(event))
		}
	}
	for m, ok := range accounted {
		if !ok {
			add(0, record.Nobody, &record.MachineFault{Machine: m, Kind: record.Destroy, Until: end})
			add(0, record.Nobody, &record.Exit{Reason: fmt.Sprintf("share %d left no record, and no fault destroyed its machine", m)})
		}
	}
	return nil
}

func describeJumps(n record.Node, jumps []workload.Jump, clock record.Offsets, add func(time.Duration, record.Node, record.Body)) {
	for _, j := range jumps {
		if !j.Everyone {
			add(clock.Correct(j.At), n, &record.Fault{Kind: record.SkewClock, By: j.By})
		}
	}
}
