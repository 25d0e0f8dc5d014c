package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
	return bytes.Equal(a, b) && m.Machines == o.Machines && m.ServerHosts == o.ServerHosts && m.Start.Equal(o.Start)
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

// Merge judges the records of all shares under dir, at any depth. Tolerance
// bounds the difference between two machines' clocks. A share that is missing
// counts as a crash unless one of the faults destroyed its machine.
func Merge(dir string, faults []Outside, tolerance time.Duration) (*report.Report, error) {
	shares, files, err := readRun(dir, faults, tolerance)
	if err != nil {
		return nil, err
	}
	verdict, err := checker.Check(files)
	if err != nil {
		return nil, err
	}
	return &report.Report{Report: verdict, Liars: report.Explain(verdict.Liars, files), Generator: judgeLoad(shares), Workload: shares[0].Workload}, nil
}

func readRun(dir string, faults []Outside, tolerance time.Duration) ([]manifest, []*record.File, error) {
	shares, err := readManifests(dir)
	if err != nil {
		return nil, nil, err
	}
	world, err := describe(shares, faults, tolerance)
	if err != nil {
		return nil, nil, err
	}
	files, err := record.ReadDir(dir)
	return shares, append(files, world), err
}

// describe makes the part of the record that follows from the plan, and so needs no machine to survive.
func describe(shares []manifest, faults []Outside, tolerance time.Duration) (*record.File, error) {
	run := shares[0]
	p, err := newPlacement(run.Workload, Layout{Hosts: make([]string, run.Machines), ServerHosts: run.ServerHosts, Port: 1})
	if err != nil {
		return nil, err
	}
	file := &record.File{Machine: -1}
	add := func(at time.Duration, n record.Node, body record.Body) {
		file.Events = append(file.Events, record.Event{At: at, Node: n, Body: body})
	}
	if p.alone() {
		tolerance = 0
	}
	const setUp = -24 * time.Hour
	const fresh = 5 * time.Minute // for how long a peer's word counts as current
	add(setUp, record.Nobody, &record.Run{Name: p.Name, Duration: p.Duration.D(), Settle: workload.Settle, Tolerance: tolerance, Fresh: fresh})
	for i, d := range p.Devices {
		add(setUp, record.DeviceNode(i), &record.Device{Vault: d.Vault, Machine: p.devices[i].machine, Late: d.Sponsor >= 0})
		describeJumps(record.DeviceNode(i), d.Jumps, add)
	}
	for i, s := range p.Servers {
		add(setUp, record.ServerNode(i), &record.Server{Role: string(s.Role), Machine: p.servers[i].machine})
		describeJumps(record.ServerNode(i), s.Jumps, add)
		for _, lie := range s.Lies {
			add(lie.From, record.ServerNode(i), &record.Lie{Behaviour: lie.Behaviour, Until: lie.Until})
		}
	}
	for _, e := range p.Events {
		if e.Do == workload.AdvanceClock {
			add(e.At.D(), record.Nobody, &record.Fault{Kind: record.AdvanceClock, By: e.By.D()})
		}
	}
	return file, describeMachines(shares, faults, p.End(), add)
}

func describeMachines(shares []manifest, faults []Outside, end time.Duration, add func(time.Duration, record.Node, record.Body)) error {
	run := shares[0]
	accounted, resumed := make([]bool, run.Machines), make([][]time.Duration, run.Machines)
	for _, m := range shares {
		accounted[m.Index], resumed[m.Index] = true, m.Resumed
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

func describeJumps(n record.Node, jumps []workload.Jump, add func(time.Duration, record.Node, record.Body)) {
	for _, j := range jumps {
		if !j.Everyone {
			add(j.At, n, &record.Fault{Kind: record.SkewClock, By: j.By})
		}
	}
}
