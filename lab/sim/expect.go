package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// expect checks one fact on each of some devices.
func (l *line) expect() error {
	devices, name := l.someDevices(), l.word()
	fact := facts[name]
	if devices == nil || fact == nil && name != "agree" {
		env.Fail("script", "unknown device or fact")
	}
	return each(l, devices, func(d *device, l *line) error {
		if !d.running() {
			env.Fail("script", "%s is not running", d.Name)
		}
		if name == "agree" {
			return l.agree(d, devices[0])
		}
		got := fact(d, l)
		if want := strings.Join(l.words, " "); got != want {
			return fmt.Errorf("%s has %s", d.Name, got)
		}
		return nil
	})
}

// A fact reads its arguments and answers in words, which must be the rest of the line.
var facts = map[string]func(*device, *line) string{
	"value": func(d *device, l *line) string {
		path, field := splitField(l.word())
		return d.values(path, field)
	},
	"record": func(d *device, l *line) string { return d.values(l.word(), "") },
	"history": func(d *device, l *line) string {
		var values []string
		history, _ := env.Must(d.Core.Replica.Records()).History(l.word())
		for _, v := range history {
			if d.w.model.Values[v.Value] != nil {
				values = append(values, v.Value)
			}
		}
		return model.List(values)
	},
	"held": func(d *device, _ *line) string {
		var values []string
		for _, v := range env.Must(d.Core.Replica.Records()).Held() {
			if d.w.model.Values[v.Value] != nil {
				values = append(values, v.Value)
			}
		}
		return model.List(values)
	},
	"held-purges": func(d *device, _ *line) string {
		var paths []string
		for _, v := range env.Must(d.Core.Replica.Records()).Held() {
			if v.Field == records.FieldPurge {
				paths = append(paths, v.Path)
			}
		}
		return model.List(paths)
	},
	"records": func(d *device, _ *line) string {
		state, err := d.Core.Replica.Records()
		if err != nil {
			return "none"
		}
		count, _, _ := state.Counts()
		return fmt.Sprint(count)
	},
	"conflicts":  func(d *device, _ *line) string { return fmt.Sprint(d.Core.Status().Conflicts) },
	"warns":      func(d *device, _ *line) string { return yes(model.Warns(d.Core)) },
	"local-only": func(d *device, _ *line) string { return fmt.Sprint(d.Core.Replica.Acks.LocalOnly()) },
	"missing":    func(d *device, _ *line) string { return fmt.Sprint(d.Core.Replica.Newcomers.Missing()) },
	"to-come":    func(d *device, _ *line) string { return fmt.Sprint(d.Core.Status().MissingChunks) },
	"joined":     func(d *device, _ *line) string { return yes(d.Core.Joined()) },
	"restored":   func(d *device, _ *line) string { return yes(d.Core.Status().Restored) },
	"erased":     func(d *device, _ *line) string { return yes(!d.Disk.Erased.Empty()) },
	"holes":      func(d *device, _ *line) string { return fmt.Sprint(d.Disk.Holes.Count()) },
	"attic":      func(d *device, _ *line) string { return yes(len(d.Disk.Attic) > 0) },
	"snapshots":  func(d *device, _ *line) string { return fmt.Sprint(d.Disk.Checkpoints.Count()) },
	// How many it holds, whole or as links.
	"checkpoints": func(d *device, _ *line) string {
		held := slices.Collect(d.w.model.In(d.Disk.Holds))
		return fmt.Sprint(len(slices.DeleteFunc(held, func(r *model.Revision) bool { return r.Kind != format.Checkpoint })))
	},
	"unopened": func(d *device, _ *line) string {
		return yes(slices.ContainsFunc(d.Core.Lacks(), func(l status.Lack) bool { return l.Reason == status.Unopened }))
	},
	"doubts": func(d *device, _ *line) string {
		return model.List(lists.Map(d.doubts(), func(l status.Lack) string { return string(l.Reason) }))
	},
	"left": func(d *device, _ *line) string {
		left := d.inquiry.Verdict().Left
		return yes(left != nil && left.Enough())
	},
	"left-files": func(d *device, _ *line) string {
		v := d.inquiry.Verdict()
		return yes(v.Left != nil && v.Left.Enough() && !v.FilesWait)
	},
	"left-days": func(d *device, _ *line) string {
		return fmt.Sprint((d.inquiry.Verdict().LeftUntil - d.Core.Replica.Now()) / (24 * time.Hour).Milliseconds())
	},
	"suppliers": func(d *device, _ *line) string {
		var names []string
		for _, id := range d.Core.Scheduler.Suppliers() {
			names = append(names, baseName(d.Core.Replica.Roster().Get(id).Name))
		}
		return model.List(names)
	},
	"fooled":    func(d *device, _ *line) string { return yes(d.Fooled) },
	"done":      func(d *device, _ *line) string { return yes(d.Core.Scheduler.Idle()) },
	"paired":    func(d *device, _ *line) string { return d.members(membership.Paired) },
	"suspended": func(d *device, _ *line) string { return d.members(membership.Suspended) },
	"route":     func(d *device, l *line) string { return d.view(l).Route },
	"current":   func(d *device, l *line) string { return yes(d.view(l).Current) },
	"skewed":    func(d *device, l *line) string { return yes(d.view(l).Skew != 0) },
	"unapproved": func(d *device, _ *line) string {
		var names []string
		for _, m := range d.Core.Replica.Strangers.Unapproved() {
			names = append(names, baseName(m.Name))
		}
		return model.List(names)
	},
	// What another device handed over, as AUTHOR:EDITS:HELD.
	"brought": func(d *device, l *line) string {
		var counts []string
		brought, _ := d.Core.Replica.Carried.HandedOver(d.view(l).ID)
		for _, b := range brought {
			counts = append(counts, fmt.Sprintf("%s:%d:%d", baseName(b.Name), b.Edits, b.Held))
		}
		return model.List(counts)
	},
	"pending": func(d *device, l *line) string {
		var names []string
		for _, id := range d.view(l).Pending {
			names = append(names, l.model.Name(id))
		}
		return model.List(names)
	},
	"uses": func(d *device, l *line) string {
		servers := l.someServers()
		routes := slices.DeleteFunc(d.wanted(), func(r *route) bool { return !slices.Contains(servers, r.server) })
		if len(routes) > 0 && !slices.ContainsFunc(routes, func(r *route) bool { return !d.Core.Scheduler.OnStandby(r.path) }) {
			return "standby"
		}
		return yes(len(routes) > 0)
	},
	"finding": func(d *device, l *line) string { return yes(d.raised(findings.Kind(l.word()), l.word(), false)) },
	"unacknowledged": func(d *device, l *line) string {
		kind := findings.Kind(l.word())
		for _, f := range d.Core.Replica.Findings.Newest() {
			if f.Kind == kind && !f.Resolved && !f.Acknowledged {
				return yes(true)
			}
		}
		return yes(false)
	},
	// The kinds of warning and alarm that stand.
	"alarms": func(d *device, _ *line) string {
		var kinds []string
		for _, f := range d.Core.Replica.Findings.Newest() {
			if f.Kind.Severity() > findings.Info && !f.Resolved {
				kinds = append(kinds, string(f.Kind))
			}
		}
		return model.List(kinds)
	},
}

func yes(b bool) string { return map[bool]string{true: "yes", false: "no"}[b] }

// values lists what the owner wrote that a record shows.
func (d *device) values(path, field string) string {
	state, err := d.Core.Replica.Records()
	if errors.Is(err, replica.ErrJoining) {
		return "none"
	}
	return model.List(slices.DeleteFunc(model.Shown(env.Must(state, err), path, field), func(v string) bool { return v == "" || d.w.model.Values[v] == nil }))
}

func (d *device) members(standing membership.Standing) string {
	var names []string
	for _, m := range d.Core.Replica.Roster().Members {
		if m.Standing() == standing && !m.Paper {
			names = append(names, baseName(m.Name))
		}
	}
	return model.List(names)
}

// baseName returns a member's name without the number of a renewal.
func baseName(name string) string {
	base, _, _ := strings.Cut(name, "-")
	return base
}

// view returns what the device knows of the one that the line names next.
func (d *device) view(l *line) status.DeviceStatus {
	other := l.device(l.word())
	for _, s := range d.Core.Status().Devices {
		if other != nil && s.ID == other.ID {
			return s
		}
	}
	env.Fail("script", "%s does not know that device", d.Name)
	return status.DeviceStatus{}
}

// raised reports whether the device has a finding about a subject, or with "" about any.
func (d *device) raised(kind findings.Kind, subject string, resolvedToo bool) bool {
	return slices.ContainsFunc(d.Core.Replica.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == kind && (resolvedToo || !f.Resolved) && (subject == "" || slices.Contains(d.w.subjects(f), subject))
	})
}
